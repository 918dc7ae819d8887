// Whole pieces in memory.
#pragma once

#include "graph/graph_partition.h"

namespace roundtrip {

struct PackedRows {
  Array<uint32_t> offsets;  // one per row and one more, counted in neighbors
  Buffer neighbors;         // in the VertexCodec of GraphLayout::vertex_count
};

struct GraphPiece {
  std::array<PackedRows, 2> rows;  // by Direction
  AccountList accounts;
};

// For the versions 1 and 2.
inline GraphPiece read_graph_piece(BlobSource& blobs, VertexCodec codec, const BlobRef& blob) {
  PieceReader reader(blobs, blob);
  GraphPiece piece{.accounts = read_account_frames(reader.get_frames(), reader.get_row_count())};
  for (const Direction direction : kDirections) {
    PackedRows& rows = piece.rows[direction];
    rows.offsets = reader.read_offsets(direction, codec);
    while (rows.neighbors.size() < size_t{rows.offsets.back()} * codec.get_width())
      rows.neighbors.append(reader.read_neighbor_frame());
  }
  return piece;
}

inline void write_graph_piece(const GraphLayout& layout, uint32_t piece_index, const GraphPiece& piece,
                              BlobWriter& blob) {
  const VertexCodec codec(layout.vertex_count());
  const auto read_row = [&](Direction direction, uint32_t row, Array<Vertex>& neighbors) {
    const PackedRows& rows = piece.rows[direction];
    for (size_t i = rows.offsets[row]; i < rows.offsets[row + 1]; ++i)
      neighbors.push_back(codec.load_vertex(rows.neighbors.data(), i));
  };
  write_piece(layout, piece_index % layout.partition_count(), piece.accounts, read_row, blob);
}

inline PieceLoop make_serial_loop(size_t piece_count) {
  return [piece_count](const auto& visit) {
    for (size_t piece = 0; piece < piece_count; ++piece) visit(piece);
  };
}

}  // namespace roundtrip
