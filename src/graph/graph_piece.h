// The ranked graph, as the search reads it. Vertex v is entry v / piece_count of piece v % piece_count, and
// piece i belongs to partition i % partition_count; hence v is in partition v % partition_count. Ranks follow
// degree, so this spreads hubs evenly. A piece is one blob, which one worker builds.
#pragma once

#include <array>
#include <vector>

#include "base/divider.h"
#include "graph/account.h"
#include "graph/direction.h"
#include "graph/graph.pb.h"
#include "graph/vertex.h"
#include "storage/blob_access.h"

namespace roundtrip {

// Each row holds distinct neighbors in descending order, so those ranked above a start vertex are a prefix.
// A self-loop appears in both rows of its vertex.
struct PackedRows {
  Array<uint32_t> offsets;  // one per row and one more, counted in neighbors
  Buffer neighbors;         // in the VertexCodec of GraphLayout::vertex_count
};

struct GraphPiece {
  std::array<PackedRows, 2> rows;  // by Direction
  AccountList accounts;
};

// A piece is stored as one blob.
void write_graph_piece(const GraphPiece& piece, BlobWriter& writer);
GraphPiece read_graph_piece(BlobSource& blobs, const BlobRef& blob);
// Reads no edges.
AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob);

// The pieces of one partition. Immutable once loaded, and shared by a node's threads.
struct GraphPartition {
  GraphLayout layout;
  uint32_t index = 0;
  std::vector<GraphPiece> pieces;  // element j is piece index + j * partition_count
};

}  // namespace roundtrip
