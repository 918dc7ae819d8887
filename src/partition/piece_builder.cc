#include "partition/piece_builder.h"

#include <numeric>

#include "base/sort.h"

namespace roundtrip {
namespace {

void sort_rows(PackedRows& rows, VertexCodec codec) {
  Array<Vertex> neighbors;
  for (size_t row = 0; row + 1 < rows.offsets.size(); ++row) {
    const size_t degree = rows.offsets[row + 1] - rows.offsets[row];
    if (degree < 2) continue;
    uint8_t* packed = rows.neighbors.data() + size_t{rows.offsets[row]} * codec.get_width();
    neighbors.resize(degree);
    Vertex* unpacked = neighbors.data();
    for (size_t i = 0; i < degree; ++i) unpacked[i] = codec.load_vertex(packed, i);
    sort_keys(neighbors);
    // The last store overwrites the start of the next row.
    const auto next_bytes = load_unaligned<uint32_t>(packed + degree * codec.get_width());
    for (size_t i = degree; i-- > 0;) packed = codec.store_vertex(packed, unpacked[i]);
    store_unaligned(packed, next_bytes);
  }
}

}  // namespace

PieceBuilder::PieceBuilder(uint32_t row_count, VertexCodec codec)
    : codec_(codec), arrival_indexes_(row_count) {
  for (PackedRows& rows : piece_.rows) rows.offsets.assign(size_t{row_count} + 1, 0);
}

void PieceBuilder::add_vertex(uint32_t row, std::array<uint32_t, 2> degrees, AccountView account) {
  for (const Direction direction : kDirections) piece_.rows[direction].offsets[row] = degrees[direction];
  arrival_indexes_[row] = static_cast<uint32_t>(arrived_accounts_.size());
  arrived_accounts_.push_back(account);
}

void PieceBuilder::allocate_rows() {
  check_invariant(arrived_accounts_.size() == arrival_indexes_.size(), "every row of a piece has one vertex");
  for (const uint32_t index : arrival_indexes_) piece_.accounts.push_back(arrived_accounts_[index]);
  arrived_accounts_ = {};
  arrival_indexes_ = {};
  for (PackedRows& rows : piece_.rows) {
    std::inclusive_scan(rows.offsets.begin(), rows.offsets.end(), rows.offsets.begin());
    rows.neighbors.resize(size_t{rows.offsets.back()} * codec_.get_width());
  }
}

GraphPiece PieceBuilder::finish() {
  for (PackedRows& rows : piece_.rows) {
    check_invariant(rows.offsets[0] == 0 && std::ranges::is_sorted(rows.offsets), "every row is full");
    sort_rows(rows, codec_);
  }
  return std::move(piece_);
}

}  // namespace roundtrip
