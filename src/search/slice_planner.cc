#include "search/slice_planner.h"

#include "base/hash.h"
#include "base/sort.h"
#include "search/last_hop_cost.h"
#include "search/layered_graph.h"
#include "search/row_stream.h"

namespace roundtrip {
namespace {

// In the nanoseconds of LastHopCost: the work for one match, and the work of a slice below which more slices
// no longer help to balance the load.
constexpr double kMatchCost = 300;
constexpr double kSliceCostMin = 4e8;
// What the slices of a start may repeat for the sake of balance, relative to the work that they divide.
constexpr double kOverheadRatioMax = 0.5;
// In a narrow slice nearly every match has a node of its own. The margin covers the nodes' links, sampling
// error and uneven slices: a slice that overflows costs three runs.
constexpr double kMatchBytes = 1.4 * (sizeof(Match) + sizeof(LayeredGraph::Node));

// A sample of one side's frontier, in which each vertex stands for `weight_` vertices.
class SideEstimate {
 public:
  SideEstimate(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits,
               Vertex start, Direction direction)
      : stream_(partitions, layout, limits),
        edge_count_(static_cast<double>(layout.edge_count())),
        sample_size_max_(limits.chunk_node_count_max),
        start_(start),
        direction_(direction),
        sample_(1, start) {
    measure_frontier();
  }

  unsigned get_depth() const { return depth_; }
  double get_frontier_neighbor_count() const {
    return std::min(weight_ * static_cast<double>(sample_neighbor_count_), edge_count_);
  }
  // The side with the lower value is extended.
  std::pair<double, unsigned> get_priority() const {
    return {walks_per_vertex_ * weight_ * static_cast<double>(sample_neighbor_count_), depth_};
  }
  double get_layer_size() const { return layer_size_; }
  double get_inner_node_count() const { return inner_node_count_; }

  void extend_frontier() {
    inner_node_count_ += std::exchange(layer_size_, get_frontier_neighbor_count());
    const uint64_t stride = sample_neighbor_count_ / sample_size_max_ + 1;
    const auto key_span = static_cast<uint32_t>(UINT32_MAX / stride);
    const auto first_key = static_cast<uint32_t>(select_bucket(mix_bits(depth_), UINT32_MAX - key_span));
    const VertexClass sampled_class{first_key, first_key + key_span};
    Array<Vertex> next_sample;
    stream_.visit_rows(
        sample_.size(), [this](size_t index) { return sample_[index]; }, direction_, start_ + 1,
        sampled_class,
        [&](size_t, Row row) {
          for (uint32_t i = 0; i < row.size && next_sample.size() < 4 * sample_size_max_; ++i) {
            next_sample.push_back(stream_.get_codec().load_vertex(row.neighbors, i));
          }
          return true;
        });
    const auto edge_count = static_cast<double>(next_sample.size());
    sort_keys(next_sample);
    next_sample.resize(std::unique(next_sample.begin(), next_sample.end()) - next_sample.begin());
    walks_per_vertex_ *= (edge_count + 1) / static_cast<double>(next_sample.size() + 1);
    sample_ = std::move(next_sample);
    weight_ *= static_cast<double>(stride);
    ++depth_;
    measure_frontier();
  }

 private:
  void measure_frontier() {
    sample_neighbor_count_ = stream_.count_neighbors(sample_, direction_, start_ + 1);
  }

  RowStream stream_;
  double edge_count_;
  size_t sample_size_max_;
  Vertex start_;
  Direction direction_;
  Array<Vertex> sample_;
  double weight_ = 1;
  double walks_per_vertex_ = 1;
  uint64_t sample_neighbor_count_ = 0;
  double layer_size_ = 0;  // the edges into the frontier
  double inner_node_count_ = 0;
  unsigned depth_ = 1;
};

}  // namespace

std::vector<Slice> plan_slices(PartitionClient& partitions, const GraphLayout& layout,
                               const SearchLimits& limits, Vertex start) {
  SideEstimate forward(partitions, layout, limits, start, kForward);
  SideEstimate backward(partitions, layout, limits, start, kBackward);
  while (forward.get_depth() + backward.get_depth() < limits.search_depth) {
    (forward.get_priority() < backward.get_priority() ? forward : backward).extend_frontier();
  }
  const bool forward_is_smaller =
      forward.get_frontier_neighbor_count() < backward.get_frontier_neighbor_count();
  const double smaller_count = (forward_is_smaller ? forward : backward).get_frontier_neighbor_count();
  const double larger_count = (forward_is_smaller ? backward : forward).get_frontier_neighbor_count();
  // The larger side keeps only the edges that hit the smaller one. Hubs make that more likely than uniform.
  const double hit_probability =
      std::min(1.0, 2 * smaller_count / static_cast<double>(layout.vertex_count()));
  const double match_count = smaller_count + larger_count * hit_probability;

  const auto state_bytes = static_cast<double>(limits.slice_state_bytes_max);
  const double inner_bytes =
      (forward.get_inner_node_count() + backward.get_inner_node_count()) * sizeof(LayeredGraph::Node);
  const double count_for_memory =
      std::max(1.0, match_count * kMatchBytes / std::max(state_bytes - inner_bytes, state_bytes / 2));
  const LastHopCost costs(layout, limits);
  const auto get_overhead = [&](double count) {
    return count * (costs.get_cost(forward.get_layer_size(), count) +
                    costs.get_cost(backward.get_layer_size(), count));
  };
  const double count_for_bottom_up = std::max(count_for_memory, costs.get_bottom_up_slice_count_min());
  double slice_count = get_overhead(count_for_bottom_up) < get_overhead(count_for_memory)
                           ? count_for_bottom_up
                           : count_for_memory;
  const double match_cost = match_count * kMatchCost;
  for (double count = 1.5 * slice_count; count < match_cost / kSliceCostMin; count *= 1.5) {
    if (get_overhead(count) < kOverheadRatioMax * match_cost) slice_count = count;
  }

  const Slice whole{.start = start,
                    .search_depth = limits.search_depth,
                    .forward_depth = forward.get_depth(),
                    .smaller_side = forward_is_smaller ? kForward : kBackward,
                    .layer_sizes = {static_cast<float>(forward.get_layer_size()),
                                    static_cast<float>(backward.get_layer_size())}};
  return whole.split_meeting_class(slice_count);
}

}  // namespace roundtrip
