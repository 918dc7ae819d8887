// The two ways in which a slice finds the edges from a side's outermost layer to its meeting vertices.
//
// Top-down reads the row of every vertex of the layer, in every slice. Bottom-up reads the opposite rows of
// the slice's own meeting vertices, so all slices together read each row of the graph once; it wins when the
// layer covers much of the graph and the slices are many. The constants are nanoseconds; only their ratios
// matter.
#pragma once

#include "graph/graph.pb.h"
#include "search/search_limits.h"

namespace roundtrip {

class LastHopCost {
 public:
  LastHopCost(const GraphLayout& layout, const SearchLimits& limits)
      : vertex_count_(static_cast<double>(layout.vertex_count())),
        edge_count_(static_cast<double>(layout.edge_count())),
        candidate_bytes_max_(kCandidateMemoryShare * static_cast<double>(limits.slice_state_bytes_max)) {}

  // With fewer slices, the opposite rows of one slice's meeting vertices do not fit its memory.
  double get_bottom_up_slice_count_min() const {
    return edge_count_ * kCandidateBytes / candidate_bytes_max_;
  }

  // `layer_size` counts the edges into the outermost layer. Each cost is that of one of `slice_count` slices.
  static double get_top_down_cost(double layer_size) { return layer_size * kRowReadCost; }
  double get_bottom_up_cost(double layer_size, double slice_count) const {
    return layer_size * kStreamedEdgeCost + vertex_count_ * kClassTestCost +
           (vertex_count_ * kRowReadCost + edge_count_ * kCandidateCost) / slice_count;
  }
  bool prefers_bottom_up(double layer_size, double slice_count) const {
    return slice_count >= 0.99 * get_bottom_up_slice_count_min() &&
           get_bottom_up_cost(layer_size, slice_count) < get_top_down_cost(layer_size);
  }
  double get_cost(double layer_size, double slice_count) const {
    return prefers_bottom_up(layer_size, slice_count) ? get_bottom_up_cost(layer_size, slice_count)
                                                      : get_top_down_cost(layer_size);
  }

 private:
  static constexpr double kRowReadCost = 120;
  static constexpr double kStreamedEdgeCost = 8;
  static constexpr double kCandidateCost = 6;
  static constexpr double kClassTestCost = 0.5;
  static constexpr double kCandidateBytes = 12;  // a key, and its bits in a filter
  static constexpr double kCandidateMemoryShare = 0.55;

  double vertex_count_;
  double edge_count_;
  double candidate_bytes_max_;
};

}  // namespace roundtrip
