#pragma once

#include "graph/graph_piece.h"

namespace roundtrip {

inline GraphPiece read_graph_piece(BlobSource& blobs, VertexCodec codec, const BlobRef& blob) {
  PieceReader reader(blobs, blob);
  GraphPiece piece{.accounts = reader.read_accounts()};
  for (const Direction direction : kDirections) {
    PackedRows& rows = piece.rows[direction];
    rows.offsets = reader.read_offsets(direction, codec);
    while (rows.neighbors.size() < size_t{rows.offsets.back()} * codec.get_width())
      rows.neighbors.append(reader.read_neighbor_frame());
  }
  return piece;
}

}  // namespace roundtrip
