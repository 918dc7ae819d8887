// Chooses how the outermost layers of light start vertices cross the network. Their edges are most of the
// traffic, and serve only to find the few meeting vertices, so they need not all arrive as whole vertices:
//
// - As fingerprints. An edge whose fingerprint occurs on the other side is then read again, exactly.
// - In the last round, behind a Bloom filter of the other side. Every partition gets all of the filter, so
//   this suits few partitions.
//
// The choice affects only speed. See journal/search-data-flow.md.
#pragma once

#include "search/query/row_codec.h"
#include "search/query/vertex_filter.h"

namespace roundtrip {

// The expected edges of an outermost layer, and of the whole other side once that is complete.
struct LayerSizes {
  double edge_count;
  double other_edge_count;
};

struct LayerEncoding {
  bool has_fingerprints = false;
  VertexFilter::Shape filter_shape;  // of size 0 without a filter
  double bytes_per_edge = 0;         // in the answers
};

class LayerEncoder {
 public:
  LayerEncoder(VertexCodec codec, uint32_t partition_count)
      : vertex_bytes_(codec.get_width()), partition_count_(partition_count) {}

  // Sets the fingerprints' bit count to suit `layers`. `meeting_share` is the expected share of their edges
  // that end in a meeting vertex.
  void tune_fingerprints(std::span<const LayerSizes> layers, double meeting_share);
  // 0 if whole vertices are cheaper.
  unsigned get_fingerprint_bit_count() const { return fingerprint_bit_count_; }

  LayerEncoding get_plain_encoding() const { return {.bytes_per_edge = vertex_bytes_}; }
  // For a layer that is fetched before the other side is complete.
  LayerEncoding select_unfiltered_encoding(LayerSizes sizes) const;
  LayerEncoding select_last_encoding(LayerSizes sizes, bool other_has_fingerprints) const;

 private:
  double estimate_fingerprint_cost(LayerSizes sizes) const;

  double vertex_bytes_;
  uint32_t partition_count_;
  unsigned fingerprint_bit_count_ = 0;
  double collision_rate_ = 0;  // of two vertices' fingerprints
  double meeting_share_ = 0;
};

}  // namespace roundtrip
