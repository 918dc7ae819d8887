#include "search/heavy/slice_planner.h"

#include "base/hash.h"
#include "base/sort.h"
#include "search/heavy/slice_cost.h"
#include "search/query/row_stream.h"

namespace roundtrip {
namespace {

constexpr size_t kSampleSizeMax = size_t{1} << 16;

// A sample of one side's frontier, in which each vertex stands for `weight_` vertices.
class SideEstimate {
 public:
  SideEstimate(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits,
               Vertex start, Direction direction)
      : stream_(partitions, layout, limits.slice_stream_bytes_max),
        edge_count_(static_cast<double>(layout.edge_count())),
        sample_size_max_(std::min(stream_.get_row_count_max(), kSampleSizeMax)),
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
  SideSize get_size() const {
    return {depth_, inner_edge_count_, outer_edge_count_, get_frontier_neighbor_count()};
  }

  void extend_frontier() {
    inner_edge_count_ += std::exchange(outer_edge_count_, get_frontier_neighbor_count());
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
    sort_unique_keys(next_sample);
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
  double outer_edge_count_ = 0;  // the edges into the frontier
  double inner_edge_count_ = 0;
  unsigned depth_ = 1;
};

}  // namespace

std::vector<Slice> plan_slices(PartitionClient& partitions, const GraphLayout& layout,
                               const SearchLimits& limits, Vertex start, double time_slice_seconds) {
  SideEstimate forward(partitions, layout, limits, start, kForward);
  SideEstimate backward(partitions, layout, limits, start, kBackward);
  while (forward.get_depth() + backward.get_depth() < limits.search_depth) {
    (forward.get_priority() < backward.get_priority() ? forward : backward).extend_frontier();
  }
  const bool forward_is_smaller =
      forward.get_frontier_neighbor_count() < backward.get_frontier_neighbor_count();
  const Slice whole{.start = start,
                    .search_depth = limits.search_depth,
                    .forward_depth = forward.get_depth(),
                    .smaller_side = forward_is_smaller ? kForward : kBackward};
  const SlicePlan plan = select_slice_plan(layout, SliceMemory(layout, limits),
                                           {forward.get_size(), backward.get_size()}, time_slice_seconds);
  return plan.uses_scan ? whole.split_by_residue(plan.slice_count)
                        : whole.split_meeting_class(plan.slice_count);
}

}  // namespace roundtrip
