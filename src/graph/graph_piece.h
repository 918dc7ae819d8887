// The ranked graph, as it is stored. Vertex v is entry v / piece_count of piece v % piece_count, and
// piece i belongs to partition i % partition_count; hence v is in partition v % partition_count. Ranks follow
// degree, so this spreads hubs evenly. A piece is one blob, which one worker builds.
#pragma once

#include <array>
#include <vector>

#include "base/divider.h"
#include "graph/account.h"
#include "graph/direction.h"
#include "graph/frame_stream.h"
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

// Writes a piece as one blob: the accounts, then the rows of each direction.
class PieceWriter {
 public:
  PieceWriter(BlobWriter& blob, const AccountList& accounts, std::array<uint64_t, 2> neighbor_bytes);
  // The result takes the neighbors.
  ArrayWriter start_rows(Direction direction, const Array<uint32_t>& offsets);

 private:
  FrameWriter frames_;
  std::array<uint64_t, 2> neighbor_bytes_;  // by Direction
};

// Reads the parts of a piece in that order. Throws kCorrupt.
class PieceReader {
 public:
  PieceReader(BlobSource& blobs, const BlobRef& blob);
  AccountList read_accounts();
  Array<uint32_t> read_offsets(Direction direction, VertexCodec codec);
  // The next bytes of that direction's neighbors. They are padded, and valid until the next call.
  ByteSpan read_neighbor_frame() { return frames_.read_frame(); }

 private:
  FrameReader frames_;
  uint64_t vertex_count_ = 0;
  std::array<uint64_t, 2> neighbor_bytes_{};  // by Direction
};

void write_graph_piece(const GraphPiece& piece, BlobWriter& blob);
// Reads no edges.
AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob);

}  // namespace roundtrip
