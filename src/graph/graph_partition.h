// One partition of the ranked graph, as the search reads it: the rows of all its pieces (graph/graph_piece.h)
// in one table per direction. Immutable once loaded, and shared by a node's threads.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "graph/graph_piece.h"
#include "graph/row_table.h"
#include "graph/transfers/transfer_table.h"

namespace roundtrip {

class CutIndex;

struct GraphPartition {
  struct Piece {
    uint32_t first_account = 0;
    uint32_t account_count = 0;
    // By Direction. A RowTable cannot tell vertex 0 from padding.
    std::array<Array<uint32_t>, 2> rows_with_vertex_zero;
  };

  // What the search builds from the rows when it first needs it.
  struct Derived {
    std::mutex mutex;
    std::shared_ptr<const CutIndex> cut_index;
  };

  GraphLayout layout;
  uint32_t index = 0;
  std::vector<Piece> pieces;     // element j is piece index + j * partition_count
  std::array<RowTable, 2> rows;  // by Direction
  AccountList accounts;          // of all pieces, so that they fill huge pages
  // By piece. A time-ordered job has these instead of `rows`.
  std::vector<TransferTable> transfers;
  std::unique_ptr<Derived> derived = std::make_unique<Derived>();
  // If not null, this is the subgraph that `whole` induces, and has no rows or accounts of its own. See
  // search/phases/induced_graph.h.
  const GraphPartition* whole = nullptr;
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
