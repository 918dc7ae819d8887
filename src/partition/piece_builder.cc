#include "partition/piece_builder.h"

#include <numeric>

#include "base/sort.h"

namespace roundtrip {
namespace {

// Stores `neighbors` in descending order, and changes no byte after them.
void store_sorted_row(std::span<Vertex> neighbors, uint8_t* target, VertexCodec codec) {
  if (neighbors.size() > 1) sort_keys(neighbors);
  const auto later_bytes = load_unaligned<uint32_t>(target + neighbors.size() * codec.get_width());
  for (size_t i = neighbors.size(); i-- > 0;) target = codec.store_vertex(target, neighbors[i]);
  store_unaligned(target, later_bytes);
}

}  // namespace

uint64_t PieceBuilder::estimate_vertex_bytes(uint64_t out_degree, uint64_t in_degree, VertexCodec codec) {
  // Two offsets, two account keys and an arrival index.
  constexpr uint64_t kFixedBytes = 28;
  // A bucket or a row is unpacked to be sorted. For shorter rows that takes at most a megabyte in all.
  constexpr uint64_t kLongRowDegree = 1024;
  const uint64_t degree_max = std::max(out_degree, in_degree);
  return kFixedBytes + out_degree * (codec.get_width() + 1) + in_degree * codec.get_width() +
         (degree_max >= kLongRowDegree ? degree_max * sizeof(Vertex) : 0);
}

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
  for (const Direction direction : kDirections) {
    PackedRows& rows = piece_.rows[direction];
    std::inclusive_scan(rows.offsets.begin(), rows.offsets.end(), rows.offsets.begin());
    rows.neighbors.resize(size_t{rows.offsets.back()} * (codec_.get_width() + (direction == kForward)));
  }
  const size_t row_count = piece_.accounts.size();
  for (size_t first_row = 0; first_row < row_count; first_row += kBucketRowCount) {
    bucket_offsets_.push_back(
        piece_.rows[kForward].offsets[std::min(first_row + kBucketRowCount, row_count) - 1]);
  }
}

// Untagged neighbors are smaller, so a bucket's rows never overwrite a later bucket.
void PieceBuilder::finish_out_edges() {
  PackedRows& rows = piece_.rows[kForward];
  const VertexCodec codec = codec_;
  const size_t width = codec.get_width();
  Array<Vertex> targets;
  uint32_t begin = 0;
  for (size_t bucket = 0; bucket < bucket_offsets_.size(); ++bucket) {
    check_invariant(bucket_offsets_[bucket] == begin, "every bucket is full");
    uint32_t* offsets = &rows.offsets[bucket * kBucketRowCount];
    const size_t row_count =
        std::min<size_t>(kBucketRowCount, piece_.accounts.size() - bucket * kBucketRowCount);
    const uint32_t end = offsets[row_count - 1];
    targets.resize(end - begin);
    for (size_t i = begin; i < end; ++i) {
      const uint8_t* entry = rows.neighbors.data() + i * (width + 1);
      targets[--offsets[entry[0]] - begin] = codec.load_vertex(entry + 1);
    }
    for (size_t row = 0; row < row_count; ++row) {
      const uint32_t row_end = row + 1 < row_count ? offsets[row + 1] : end;
      store_sorted_row({targets.data() + (offsets[row] - begin), row_end - offsets[row]},
                       rows.neighbors.data() + offsets[row] * width, codec);
    }
    begin = end;
  }
  rows.neighbors.resize(begin * width);
}

void PieceBuilder::finish_in_edges() {
  PackedRows& rows = piece_.rows[kBackward];
  const VertexCodec codec = codec_;
  check_invariant(rows.offsets[0] == 0 && std::ranges::is_sorted(rows.offsets), "every row is full");
  Array<Vertex> sources;
  for (size_t row = 0; row < piece_.accounts.size(); ++row) {
    uint8_t* packed = rows.neighbors.data() + size_t{rows.offsets[row]} * codec.get_width();
    sources.resize(rows.offsets[row + 1] - rows.offsets[row]);
    for (size_t i = 0; i < sources.size(); ++i) sources[i] = codec.load_vertex(packed, i);
    store_sorted_row(sources, packed, codec);
  }
}

GraphPiece PieceBuilder::finish() {
  finish_out_edges();
  finish_in_edges();
  return std::move(piece_);
}

}  // namespace roundtrip
