#include "graph/graph_partition.h"

#include <optional>

#include "graph/transposition.h"

namespace roundtrip {
namespace {

constexpr uint32_t kPrefetchRowCount = 12;
constexpr size_t kCacheLineBytes = 64;

// Calls `visit(key, neighbors)` with each of the rows that `reader` has next.
void read_rows(PieceReader& reader, std::span<const uint32_t> offsets, Direction direction,
               size_t piece_index, GraphPartition& partition, auto visit) {
  const VertexCodec codec(partition.layout.vertex_count());
  const size_t width = codec.get_width();
  const size_t piece_count = partition.pieces.size();
  Buffer divided_row;
  ByteSpan frame;
  for (uint32_t row = 0; row + 1 < offsets.size(); ++row) {
    if (row + kPrefetchRowCount + 1 < offsets.size()) {
      const uint8_t* later_row = partition.rows[direction]
                                     .get_row_bytes((row + kPrefetchRowCount) * piece_count + piece_index)
                                     .data();
      __builtin_prefetch(later_row, 1);
      __builtin_prefetch(later_row + kCacheLineBytes, 1);
    }
    const size_t size = (offsets[row + 1] - offsets[row]) * width;
    ByteSpan neighbors = frame.first(std::min(size, frame.size()));
    frame = frame.subspan(neighbors.size());
    if (neighbors.size() < size) [[unlikely]] {
      for (divided_row = Buffer(neighbors); divided_row.size() < size;
           frame = frame.subspan(neighbors.size())) {
        frame = reader.read_neighbor_frame();
        neighbors = frame.first(std::min(size - divided_row.size(), frame.size()));
        divided_row.append(neighbors);
      }
      neighbors = divided_row;
    }
    visit(row * piece_count + piece_index, neighbors);
    if (size > 0 && codec.load_vertex(&neighbors[size - width]) == 0)
      partition.pieces[piece_index].rows_with_vertex_zero[direction].push_back(row);
  }
}

// Reads no byte of the next row, which another thread may write.
template <size_t kWidth>
Vertex load_unpadded_vertex(const uint8_t* source) {
  Vertex vertex = 0;
  std::memcpy(&vertex, source, kWidth == 3 ? 2 : kWidth);
  return kWidth == 3 ? vertex | Vertex{source[2]} << 16 : vertex;
}

// Merges two descending rows from their ends. The padding of `padded_row` has room for `added`.
template <size_t kWidth>
void merge_row(std::span<uint8_t> padded_row, ByteSpan added) {
  uint8_t* const row = padded_row.data();
  size_t row_bytes = padded_row.size() - added.size();
  while (row_bytes > 0 && load_unpadded_vertex<kWidth>(row + row_bytes - kWidth) == 0) row_bytes -= kWidth;
  size_t added_bytes = added.size();
  while (row_bytes > 0 && added_bytes > 0) {
    const Vertex old_vertex = load_unpadded_vertex<kWidth>(row + row_bytes - kWidth);
    const Vertex added_vertex = load_vertex<kWidth>(&added[added_bytes - kWidth]);
    const Vertex lower_vertex = std::min(old_vertex, added_vertex);
    std::memcpy(row + row_bytes + added_bytes - kWidth, &lower_vertex, kWidth);
    const size_t step = -size_t{old_vertex < added_vertex} & kWidth;
    row_bytes -= step;
    added_bytes -= kWidth - step;
  }
  std::memcpy(row, added.data(), added_bytes);
}

void merge_cut_rows(PieceReader& reader, size_t piece_index, GraphPartition& partition) {
  RowTable& table = partition.rows[kForward];
  const Array<uint32_t> offsets = reader.read_cut_offsets();
  if (offsets.back() == 0) return;
  VertexCodec(partition.layout.vertex_count()).visit_width([&]<size_t kWidth> {
    read_rows(reader, offsets, kForward, piece_index, partition, [&](uint32_t key, ByteSpan targets) {
      if (!targets.empty()) merge_row<kWidth>(table.get_row_bytes(key), targets);
    });
  });
}

}  // namespace

GraphPartition load_graph_partition(const GraphLayout& layout, uint32_t index, BlobSource& blobs,
                                    std::span<const BlobRef> pieces, const PieceLoop& for_each_piece,
                                    uint64_t spare_bytes) {
  const VertexCodec codec(layout.vertex_count());
  GraphPartition partition{layout, index, std::vector<GraphPartition::Piece>(pieces.size())};
  std::vector<std::optional<PieceReader>> readers(pieces.size());
  std::vector<Array<uint32_t>> offsets(pieces.size());
  std::vector<AccountList> accounts(pieces.size());
  for_each_piece([&](size_t piece) {
    PieceReader& reader = readers[piece].emplace(blobs, pieces[piece]);
    if (reader.get_version() != get_piece_version(layout)) {
      throw Error(ErrorCode::kCorrupt, "piece {} has version {}; {} expected", pieces[piece].id(),
                  reader.get_version(), get_piece_version(layout));
    }
    accounts[piece] = reader.read_accounts();
    offsets[piece] = reader.read_offsets(kForward, codec);
  });
  for (size_t piece = 0; piece < pieces.size(); accounts[piece++] = {}) {
    partition.pieces[piece].first_account = partition.accounts.size();
    partition.pieces[piece].account_count = accounts[piece].size();
    for (size_t row = 0; row < accounts[piece].size(); ++row)
      partition.accounts.push_back(accounts[piece][row]);
  }
  const auto store_rows = [&](Direction direction, size_t piece) {
    read_rows(*readers[piece], std::exchange(offsets[piece], {}), direction, piece, partition,
              [&](uint32_t key, ByteSpan neighbors) { partition.rows[direction].store_row(key, neighbors); });
  };
  partition.rows[kForward] = RowTable(offsets, codec);
  for_each_piece([&](size_t piece) {
    if (!layout.omits_local_out_edges()) store_rows(kForward, piece);
    offsets[piece] = readers[piece]->read_offsets(kBackward, codec);
  });
  partition.rows[kBackward] = RowTable(offsets, codec);
  if (!layout.omits_local_out_edges()) {
    for_each_piece(std::bind_front(store_rows, kBackward));
    return partition;
  }
  TranspositionMemory memory(partition, spare_bytes);
  for_each_piece([&](size_t piece) {
    memory.prefault_part(piece, pieces.size());
    store_rows(kBackward, piece);
  });
  transpose_local_edges(partition, std::move(memory), for_each_piece);
  for_each_piece([&](size_t piece) { merge_cut_rows(*readers[piece], piece, partition); });
  return partition;
}

void append_loaded_row(const GraphPartition& partition, size_t piece_index, Direction direction, uint32_t row,
                       Array<Vertex>& neighbors) {
  const VertexCodec codec(partition.layout.vertex_count());
  const ByteSpan bytes =
      partition.rows[direction].get_row_above_zero(row * partition.pieces.size() + piece_index);
  for (size_t offset = 0; offset < bytes.size(); offset += codec.get_width())
    neighbors.push_back(codec.load_vertex(&bytes[offset]));
  if (std::ranges::binary_search(partition.pieces[piece_index].rows_with_vertex_zero[direction], row))
    neighbors.push_back(0);
}

void write_loaded_piece(const GraphPartition& partition, size_t piece_index, BlobWriter& blob) {
  const GraphPartition::Piece& piece = partition.pieces[piece_index];
  AccountList accounts;
  for (uint32_t row = 0; row < piece.account_count; ++row)
    accounts.push_back(partition.accounts[piece.first_account + row]);
  write_piece(partition.layout, partition.index, accounts,
              std::bind_front(append_loaded_row, std::cref(partition), piece_index), blob);
}

}  // namespace roundtrip
