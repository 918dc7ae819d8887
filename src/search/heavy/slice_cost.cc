#include "search/heavy/slice_cost.h"

#include <cmath>
#include <numeric>

#include "search/layered_graph.h"

namespace roundtrip {
namespace {

constexpr double kRowReadCost = 60;
constexpr double kInnerEdgeCost = 25;
constexpr double kOuterEdgeCost = 3;
constexpr double kLastEdgeCost = 5;
constexpr double kScannedEdgeCost = 3;
constexpr double kScannedVertexCost = 15;
constexpr double kSkippedRowCost = 8;
constexpr uint32_t kSkippedRowCountMax = 8;
constexpr double kMatchCost = 200;  // the rounds, the collector and the writer
// Between the costs of loopback and those of a virtual machine with one core.
constexpr double kRemoteByteCost = 6;
constexpr double kLocalByteCost = 0.3;
constexpr double kRemoteQueryCost = 1e5;
constexpr double kRowRequestBytes = 4;

// Two workers share a core, so slices should not exceed this share of the time slice, or kSliceCostMin.
constexpr double kTimeSliceShare = 0.6;
constexpr double kSliceCostMin = 3e8;
// Each nanosecond of excess is taken to leave this many cores idle.
constexpr double kWaitingCoreCount = 32;
// For sampling error and uneven slices: a top-down slice that overflows costs three runs.
constexpr double kLastEdgeBytes = 1.4 * sizeof(VertexKey);
constexpr double kQueryCountMargin = 1.25;

// The slices of one method cost divided_cost + slice count * repeated_cost.
struct Method {
  double divided_cost;
  double repeated_cost;
  double slice_count_min;
  uint32_t count_step;  // divides the slice count
};

class CostModel {
 public:
  CostModel(const GraphLayout& layout, const SliceMemory& memory, const std::array<SideSize, 2>& sides)
      : layout_(layout),
        memory_(memory),
        sides_(sides),
        vertex_count_(static_cast<double>(layout.vertex_count())),
        vertex_bytes_(VertexCodec(layout.vertex_count()).get_width()),
        byte_cost_(kLocalByteCost + kRemoteByteCost * (1 - 1.0 / layout.partition_count())) {
    for (const Direction direction : kDirections) {
      const SideSize& side = sides[direction];
      match_counts_[direction] = side.last_edge_count * get_coverage(get_opposite(direction));
      layer_cost_ += side.inner_edge_count * (kInnerEdgeCost + get_row_cost()) +
                     (side.inner_edge_count + side.outer_edge_count) * (kOuterEdgeCost + get_vertex_cost());
      // Each layer after the root's takes at least one query to every partition.
      layer_cost_ += (side.depth - 1) * (layout.partition_count() - 1) * kRemoteQueryCost;
      layer_bytes_ += side.inner_edge_count * sizeof(LayeredGraph::Node) +
                      (side.depth > 2 ? side.outer_edge_count * (vertex_bytes_ + 1) : 0);
    }
  }

  Method estimate_top_down() const {
    Method method{get_match_count() * kMatchCost, layer_cost_, 0, 1};
    for (const SideSize& side : sides_) {
      method.divided_cost += side.last_edge_count * (kLastEdgeCost + get_vertex_cost());
      method.repeated_cost += (side.inner_edge_count + side.outer_edge_count) * get_row_cost();
    }
    // The larger side keeps only the edges that hit the smaller one.
    const Direction smaller = get_smaller_side();
    const double edge_count = sides_[smaller].last_edge_count + match_counts_[get_opposite(smaller)];
    const double free_bytes = static_cast<double>(memory_.top_down_bytes_max) -
                              std::min(layer_bytes_, static_cast<double>(memory_.top_down_layer_bytes_max));
    method.slice_count_min = edge_count * kLastEdgeBytes / free_bytes;
    if (layer_bytes_ > static_cast<double>(memory_.top_down_layer_bytes_max))
      method.divided_cost += get_refetch_cost(memory_.round_bytes_min);
    return method;
  }

  Method estimate_scan() const {
    const double edge_count =
        static_cast<double>(layout_.edge_count()) * (1 + get_coverage(get_smaller_side()));
    const double query_cost = static_cast<double>(MeetingScan::get_query_bytes(layout_)) * byte_cost_;
    const double query_count = std::max(
        edge_count / MeetingScan::kScannedEdgeCountTarget,
        get_match_count() * (vertex_bytes_ + 1) / static_cast<double>(memory_.scan_answer_bytes_target));
    Method method{get_match_count() * (kMatchCost + get_vertex_cost()) + edge_count * kScannedEdgeCost +
                      vertex_count_ * kScannedVertexCost + query_count * query_cost / 2,
                  layer_cost_ + query_cost, 1, layout_.partition_count()};
    if (layer_bytes_ > static_cast<double>(memory_.scan_layer_bytes_max)) {
      // A slice that needs one query releases the bitmaps, which leaves its rounds more memory.
      method.slice_count_min = std::min(kQueryCountMargin * query_count, kSplitChildCountMax / 2);
      method.divided_cost += get_refetch_cost(memory_.state_bytes_max / 2);
    }
    return method;
  }

  // A scan reads every stride-th row of some pieces. With a stride of 1 it has no cache miss for a row.
  double get_stride_cost(uint32_t slice_count) const {
    const uint32_t stride = slice_count / std::gcd(slice_count, layout_.piece_count());
    return vertex_count_ * kSkippedRowCost * std::min(stride - 1, kSkippedRowCountMax);
  }

 private:
  // If the edges into the outermost layers do not fit, every round fetches them again.
  double get_refetch_cost(size_t round_bytes) const {
    return layer_cost_ * get_match_count() * kRoundBytesPerEdge / static_cast<double>(round_bytes);
  }
  double get_row_cost() const { return kRowReadCost + kRowRequestBytes * byte_cost_; }
  double get_vertex_cost() const { return vertex_bytes_ * byte_cost_; }
  double get_match_count() const { return match_counts_[kForward] + match_counts_[kBackward]; }
  Direction get_smaller_side() const {
    return sides_[kForward].last_edge_count < sides_[kBackward].last_edge_count ? kForward : kBackward;
  }
  // The share of all vertices that the side's last edges reach.
  double get_coverage(Direction direction) const {
    return -std::expm1(-sides_[direction].last_edge_count / vertex_count_);
  }

  const GraphLayout& layout_;
  const SliceMemory& memory_;
  const std::array<SideSize, 2>& sides_;
  double vertex_count_;
  double vertex_bytes_;
  double byte_cost_;
  std::array<double, 2> match_counts_{};
  double layer_cost_ = 1;
  double layer_bytes_ = 0;
};

}  // namespace

SlicePlan select_slice_plan(const GraphLayout& layout, const SliceMemory& memory,
                            const std::array<SideSize, 2>& sides, double time_slice_seconds) {
  const CostModel model(layout, memory, sides);
  const double slice_cost_target = std::max(kSliceCostMin, kTimeSliceShare * time_slice_seconds * 1e9);
  SlicePlan best_plan{static_cast<uint32_t>(kSplitChildCountMax), false};
  double best_cost = HUGE_VAL;
  for (const bool uses_scan : {false, true}) {
    if (uses_scan && !memory.can_scan) continue;
    const Method method = uses_scan ? model.estimate_scan() : model.estimate_top_down();
    for (uint32_t count = method.count_step; count <= kSplitChildCountMax; count += method.count_step) {
      const double divided_cost = method.divided_cost + (uses_scan ? model.get_stride_cost(count) : 0);
      const double slice_cost = divided_cost / count + method.repeated_cost;
      const double cost =
          count * slice_cost + kWaitingCoreCount * std::max(0.0, slice_cost - slice_cost_target);
      if (count < method.slice_count_min) continue;
      if (cost < best_cost) {
        best_plan = {count, uses_scan};
        best_cost = cost;
      }
      // More slices would repeat more work than they divide.
      if ((count + method.count_step) * method.repeated_cost > method.divided_cost) break;
    }
  }
  return best_plan;
}

}  // namespace roundtrip
