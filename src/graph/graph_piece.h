// The ranked graph, as it is stored. Vertex v is entry v / piece_count of piece v % piece_count, and
// piece i belongs to partition i % partition_count; hence v is in partition v % partition_count. Ranks follow
// degree, so this spreads hubs evenly. A piece is one blob, which one task builds.
#pragma once

#include <array>
#include <optional>

#include "base/divider.h"
#include "graph/account.h"
#include "graph/direction.h"
#include "graph/frame_stream.h"
#include "graph/graph.pb.h"
#include "graph/value_group.h"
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
  static constexpr int kLatestVersion = 2;

  // An earlier `version` only serves to restore a lost piece. `edge_counts` is by Direction.
  PieceWriter(BlobWriter& blob, int version, const GraphLayout& layout, const AccountList& accounts,
              std::array<uint64_t, 2> edge_counts);

  // `offsets` has one element per row and one more, counted in neighbors.
  void start_rows(const Array<uint32_t>& offsets);
  // The blob does not depend on how the neighbors are divided among calls.
  void append_neighbors(std::span<const Vertex> neighbors);
  void finish_rows();

 private:
  void flush_group(bool has_neighbors);
  void flush_frame();

  FrameWriter frames_;
  int version_;
  uint32_t vertex_count_;  // of the graph
  std::optional<ArrayWriter> version1_neighbors_;
  ValueGroup group_;
  Vertex last_neighbor_ = 0;
  Buffer frame_;
};

// Reads the parts of a piece in that order. Throws kCorrupt.
class PieceReader {
 public:
  PieceReader(BlobSource& blobs, const BlobRef& blob);
  int get_version() const { return frames_.get_version(); }
  AccountList read_accounts();
  Array<uint32_t> read_offsets(Direction direction, VertexCodec codec);
  // The next bytes of that direction's neighbors, in `codec`. They are padded, and valid until the next call.
  ByteSpan read_neighbor_frame();

 private:
  Array<uint32_t> read_degrees_as_offsets();

  FrameReader frames_;
  uint64_t row_count_ = 0;
  std::array<uint64_t, 2> neighbor_bytes_{};  // by Direction
  uint32_t vertex_count_ = 0;                 // of the graph; from version 2 on
  Vertex last_neighbor_ = 0;
  Buffer neighbors_;
};

// Writes version 1.
void write_graph_piece(const GraphPiece& piece, BlobWriter& blob);
// Reads no edges.
AccountList read_graph_piece_accounts(BlobSource& blobs, const BlobRef& blob);

}  // namespace roundtrip
