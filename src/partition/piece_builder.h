// Assembles one GraphPiece in place: first every vertex with its degrees, which fixes each row's position,
// and then the edges in any order.
#pragma once

#include "graph/graph_piece.h"

namespace roundtrip {

class PieceBuilder {
 public:
  // The bytes that building needs for each vertex, besides its account's text and its edges.
  static constexpr size_t kBytesPerVertex = 28;

  PieceBuilder(uint32_t row_count, VertexCodec codec);

  // `degrees` is by Direction.
  void add_vertex(uint32_t row, std::array<uint32_t, 2> degrees, AccountView account);
  // Call after the last add_vertex. The degrees of one direction must sum to less than 2^32.
  void allocate_rows();
  // Returns the address for `count` more neighbors of `row`. The bytes after them belong to other neighbors.
  uint8_t* claim_neighbors(Direction direction, uint32_t row, uint32_t count) {
    PackedRows& rows = piece_.rows[direction];
    return rows.neighbors.data() + size_t{rows.offsets[row] -= count} * codec_.get_width();
  }
  // Sorts the rows, which must be full.
  GraphPiece finish();

 private:
  VertexCodec codec_;
  // Each offset starts at the end of its row and moves back as the row fills.
  GraphPiece piece_;
  AccountList arrived_accounts_;
  Array<uint32_t> arrival_indexes_;  // by row
};

}  // namespace roundtrip
