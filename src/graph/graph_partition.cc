#include "graph/graph_partition.h"

#include <optional>

namespace roundtrip {
namespace {

// Moves one piece's rows of one direction into the table.
void store_rows(PieceReader& reader, std::span<const uint32_t> offsets, Direction direction,
                size_t piece_index, GraphPartition& partition) {
  const VertexCodec codec(partition.layout.vertex_count());
  const size_t width = codec.get_width();
  const size_t piece_count = partition.pieces.size();
  RowTable& table = partition.rows[direction];
  Buffer divided_row;
  ByteSpan frame;
  for (uint32_t row = 0; row + 1 < offsets.size(); ++row) {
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
    table.store_row(row * piece_count + piece_index, neighbors);
    if (size > 0 && codec.load_vertex(&neighbors[size - width]) == 0)
      partition.pieces[piece_index].rows_with_vertex_zero[direction].push_back(row);
  }
}

}  // namespace

GraphPartition load_graph_partition(const GraphLayout& layout, uint32_t index, BlobSource& blobs,
                                    std::span<const BlobRef> pieces, const PieceLoop& for_each_piece) {
  const VertexCodec codec(layout.vertex_count());
  GraphPartition partition{layout, index, std::vector<GraphPartition::Piece>(pieces.size())};
  std::vector<std::optional<PieceReader>> readers(pieces.size());
  std::vector<Array<uint32_t>> offsets(pieces.size());
  for_each_piece([&](size_t piece) {
    partition.pieces[piece].accounts = readers[piece].emplace(blobs, pieces[piece]).read_accounts();
    partition.pieces[piece].version = readers[piece]->get_version();
    offsets[piece] = readers[piece]->read_offsets(kForward, codec);
  });
  for (const Direction direction : kDirections) {
    partition.rows[direction] = RowTable(offsets, codec);
    for_each_piece([&](size_t piece) {
      store_rows(*readers[piece], std::exchange(offsets[piece], {}), direction, piece, partition);
      if (direction == kForward) offsets[piece] = readers[piece]->read_offsets(kBackward, codec);
    });
  }
  return partition;
}

void write_loaded_piece(const GraphPartition& partition, size_t piece_index, BlobWriter& blob) {
  const GraphPartition::Piece& piece = partition.pieces[piece_index];
  const VertexCodec codec(partition.layout.vertex_count());
  const auto visit_rows = [&](Direction direction, auto visit) {
    std::span<const uint32_t> zero_rows = piece.rows_with_vertex_zero[direction];
    for (uint32_t row = 0; row < piece.accounts.size(); ++row) {
      const bool has_zero = !zero_rows.empty() && zero_rows[0] == row;
      zero_rows = zero_rows.subspan(has_zero);
      const ByteSpan bytes =
          partition.rows[direction].get_row_above_zero(row * partition.pieces.size() + piece_index);
      visit(bytes.data(), bytes.size() / codec.get_width(), has_zero);
    }
  };
  std::array<Array<uint32_t>, 2> offsets;
  for (const Direction direction : kDirections) {
    offsets[direction].push_back(0);
    visit_rows(direction, [&](const uint8_t*, size_t count, bool has_zero) {
      offsets[direction].push_back(offsets[direction].back() + count + has_zero);
    });
  }
  PieceWriter writer(blob, piece.version, partition.layout, piece.accounts,
                     {offsets[kForward].back(), offsets[kBackward].back()});
  Array<Vertex> neighbors;
  for (const Direction direction : kDirections) {
    writer.start_rows(offsets[direction]);
    visit_rows(direction, [&](const uint8_t* row, size_t count, bool has_zero) {
      neighbors.assign(count + has_zero, 0);
      for (size_t i = 0; i < count; ++i) neighbors[i] = codec.load_vertex(row, i);
      writer.append_neighbors(neighbors);
    });
    writer.finish_rows();
  }
}

}  // namespace roundtrip
