// Assembles one GraphPiece in place: first every vertex with its degrees, which fixes each row's position,
// and then the edges in any order.
//
// Out-edges arrive one by one, and storing each straight into its row would miss the cache twice. So they are
// appended to their bucket of 256 rows, tagged with the row's low byte, and finish distributes each bucket
// while it is in the cache.
#pragma once

#include "graph/graph_piece.h"

namespace roundtrip {

class PieceBuilder {
 public:
  // The memory that one vertex and its edges take while the piece is built, besides the account's text.
  static uint64_t estimate_vertex_bytes(uint64_t out_degree, uint64_t in_degree, VertexCodec codec);

  PieceBuilder(uint32_t row_count, VertexCodec codec);

  // `degrees` is by Direction.
  void add_vertex(uint32_t row, std::array<uint32_t, 2> degrees, AccountView account);
  // Call after the last add_vertex. The degrees of one direction must sum to less than 2^32.
  void allocate_rows();

  void add_out_edge(uint32_t row, Vertex target) {
    const size_t width = codec_.get_width();
    uint8_t* entry =
        piece_.rows[kForward].neighbors.data() + --bucket_offsets_[row / kBucketRowCount] * (width + 1);
    __builtin_prefetch(entry - kPrefetchDistanceBytes, 1);
    // Stores of the exact size need not wait for the cache line, as a merge with the later bytes would.
    const auto value = static_cast<uint32_t>(target << 8 | row % kBucketRowCount);
    if (width < 3) {
      std::memcpy(entry, &value, width + 1);
    } else {
      entry[width] = static_cast<uint8_t>(target >> 24);
      store_unaligned(entry, value);
    }
  }
  // `sources` holds `count` vertices in the piece's codec.
  void add_in_edges(uint32_t row, const uint8_t* sources, uint32_t count) {
    PackedRows& rows = piece_.rows[kBackward];
    const size_t width = codec_.get_width();
    std::memcpy(rows.neighbors.data() + (rows.offsets[row] -= count) * width, sources, count * width);
  }

  // Sorts the rows, which must be full.
  GraphPiece finish();

 private:
  static constexpr uint32_t kBucketRowCount = 256;
  static constexpr size_t kPrefetchDistanceBytes = 64;

  void finish_out_edges();
  void finish_in_edges();

  VertexCodec codec_;
  // Each offset, of a row or of a bucket, starts at the end and moves back as the neighbors are stored.
  GraphPiece piece_;
  Array<uint32_t> bucket_offsets_;
  AccountList arrived_accounts_;
  Array<uint32_t> arrival_indexes_;  // by row
};

}  // namespace roundtrip
