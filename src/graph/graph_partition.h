// One partition of the ranked graph, as the search reads it: the rows of all its pieces (graph/graph_piece.h)
// in one table per direction. Immutable once loaded, and shared by a node's threads.
#pragma once

#include <functional>

#include "graph/graph_piece.h"
#include "graph/row_table.h"

namespace roundtrip {

struct GraphPartition {
  struct Piece {
    uint32_t first_account = 0;
    uint32_t account_count = 0;
    // By Direction. A RowTable cannot tell vertex 0 from padding.
    std::array<Array<uint32_t>, 2> rows_with_vertex_zero;
  };

  GraphLayout layout;
  uint32_t index = 0;
  std::vector<Piece> pieces;     // element j is piece index + j * partition_count
  std::array<RowTable, 2> rows;  // by Direction
  AccountList accounts;          // of all pieces, so that they fill huge pages
};

// Calls its argument with the index of each piece in the partition, on any threads, and returns when all
// calls have.
using PieceLoop = std::function<void(const std::function<void(size_t)>&)>;

// Needs little more memory than the result and `spare_bytes`, which save time up to two thirds of the
// result's size. Throws kCorrupt.
GraphPartition load_graph_partition(const GraphLayout& layout, uint32_t index, BlobSource& blobs,
                                    std::span<const BlobRef> pieces, const PieceLoop& for_each_piece,
                                    uint64_t spare_bytes = 0);

// Appends a row of pieces[piece_index], with vertex 0 if it has that.
void append_loaded_row(const GraphPartition& partition, size_t piece_index, Direction direction, uint32_t row,
                       Array<Vertex>& neighbors);

// Writes the same bytes from which pieces[piece_index] was loaded.
void write_loaded_piece(const GraphPartition& partition, size_t piece_index, BlobWriter& writer);

}  // namespace roundtrip
