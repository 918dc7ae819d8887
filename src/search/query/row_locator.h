#pragma once

#include "graph/graph_piece.h"
#include "search/query/row_kernels.h"

namespace roundtrip {

class RowLocator {
 public:
  explicit RowLocator(const GraphPartition& partition)
      : pieces_(partition.pieces.data()),
        piece_divider_(partition.layout.piece_count()),
        partition_divider_(partition.layout.partition_count()),
        vertex_width_(VertexCodec(partition.layout.vertex_count()).get_width()) {}

  // `vertex` must be in the partition.
  Row find_row(Vertex vertex, Direction direction) const {
    const PackedRows& rows =
        pieces_[partition_divider_.get_quotient(piece_divider_.get_remainder(vertex))].rows[direction];
    const uint32_t* offsets = &rows.offsets[piece_divider_.get_quotient(vertex)];
    return {rows.neighbors.data() + size_t{offsets[0]} * vertex_width_, offsets[1] - offsets[0]};
  }

 private:
  const GraphPiece* pieces_;
  Divider piece_divider_;
  Divider partition_divider_;
  uint32_t vertex_width_;
};

}  // namespace roundtrip
