// Predicts the next layers of light searches from the rounds so far, and decides which searches a round
// extends and how their rows are encoded. Its decisions affect only speed.
#pragma once

#include "graph/graph.pb.h"
#include "search/light/layer_encoding.h"
#include "search/light/light_search.h"
#include "search/search_limits.h"

namespace roundtrip {

// The memory of a row apart from its neighbors.
inline constexpr size_t kInnerRowBytes = 28;  // the vertex, its request and its Row
inline constexpr size_t kLastRowBytes = 14;   // the vertex and its request

class RoundPlanner {
 public:
  RoundPlanner(const GraphLayout& layout, const SearchLimits& limits);

  void record_inner_round(size_t row_count, uint64_t neighbor_count) {
    neighbors_per_row_ = static_cast<double>(neighbor_count) / static_cast<double>(row_count + 1);
  }
  // The edges of a search that has all its layers, and later those among them that end in a meeting vertex.
  void record_edges(uint64_t count) { edge_count_ += count; }
  void record_meeting_edges(uint64_t count) { meeting_edge_count_ += count; }

  double estimate_inner_row_bytes() const;
  // The largest LightSearch::get_completion_bytes after `round_count` more rounds, with a margin; at most the
  // limit for a light start.
  size_t estimate_completion_bytes(std::span<const LightSearch> searches, unsigned round_count) const;

  // Call it for the searches that begin the round before the last, or the last if there is no other.
  void tune_fingerprints(std::span<const LightSearch> searches, unsigned later_round_count);
  unsigned get_fingerprint_bit_count(unsigned later_round_count) const {
    return later_round_count <= 1 ? encoder_.get_fingerprint_bit_count() : 0;
  }

  // Returns the leading searches whose next layers are expected to fit their share of `free_bytes`, with the
  // side and the encoding of those layers; none if even the first one cannot.
  Array<LightSearch> plan_chunk(std::span<const LightSearch> searches, unsigned later_round_count,
                                size_t free_bytes) const;

 private:
  bool is_final_extension(const LightSearch& search) const;
  LayerSizes estimate_layer_sizes(const LightSearch& search, unsigned later_round_count) const;
  LayerEncoding select_encoding(const LightSearch& search, unsigned later_round_count) const;

  const GraphLayout& layout_;
  const SearchLimits& limits_;
  LayerEncoder encoder_;
  double neighbors_per_row_;  // in the latest round before a last one
  uint64_t edge_count_ = 0;
  uint64_t meeting_edge_count_ = 0;
};

}  // namespace roundtrip
