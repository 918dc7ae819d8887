#include "search/slice_planner.h"

#include "base/hash.h"
#include "base/sort.h"
#include "search/layered_graph.h"
#include "search/row_stream.h"

namespace roundtrip {
namespace {

// A slice scans the inner layers in full, so its last hop should be at least this many times their size.
// Above that and kSliceNeighborCountMin, more slices are better for load balance.
constexpr double kLastHopToInnerRatioMin = 1;
constexpr double kSliceNeighborCountMin = 4e6;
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
  double get_frontier_walk_count() const {
    return walks_per_vertex_ * weight_ * static_cast<double>(sample_neighbor_count_);
  }
  double get_inner_neighbor_count() const { return inner_neighbor_count_; }

  void extend_frontier() {
    inner_neighbor_count_ += get_frontier_neighbor_count();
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
  double inner_neighbor_count_ = 0;
  unsigned depth_ = 1;
};

}  // namespace

std::vector<Slice> plan_slices(PartitionClient& partitions, const GraphLayout& layout,
                               const SearchLimits& limits, Vertex start) {
  SideEstimate forward(partitions, layout, limits, start, kForward);
  SideEstimate backward(partitions, layout, limits, start, kBackward);
  while (forward.get_depth() + backward.get_depth() < limits.search_depth) {
    (forward.get_frontier_walk_count() < backward.get_frontier_walk_count() ? forward : backward)
        .extend_frontier();
  }
  const auto [smaller_count, larger_count] =
      std::minmax({forward.get_frontier_neighbor_count(), backward.get_frontier_neighbor_count()});
  const double inner_count = forward.get_inner_neighbor_count() + backward.get_inner_neighbor_count();
  // The larger side keeps only the edges that hit the smaller one. Hubs make that more likely than uniform.
  const double hit_probability =
      std::min(1.0, 2 * smaller_count / static_cast<double>(layout.vertex_count()));
  const double state_bytes = (smaller_count + larger_count * hit_probability) * kMatchBytes;
  const double count_for_memory = state_bytes / static_cast<double>(limits.slice_state_bytes_max);
  const double count_for_balance = (smaller_count + larger_count) / 2 /
                                   std::max(kSliceNeighborCountMin, kLastHopToInnerRatioMin * inner_count);

  const Slice whole{start, limits.search_depth, forward.get_depth()};
  std::vector<Slice> slices = whole.split_meeting_class(std::max(count_for_memory, count_for_balance));
  for (Slice& slice : slices)
    slice.smaller_side = smaller_count == forward.get_frontier_neighbor_count() ? kForward : kBackward;
  return slices;
}

}  // namespace roundtrip
