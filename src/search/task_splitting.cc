#include "search/task_splitting.h"

#include <cmath>
#include <ranges>

#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr double kChildCountMax = 16;
constexpr double kPartCountMax = 256;
constexpr size_t kFanInPartCount = 4;
constexpr size_t kSampleSize = size_t{1} << 16;
// Parts differ in size, and one that is still too large is pruned twice.
constexpr double kPartFill = 0.95;
// In favor of dividing the meeting vertices, which stores no half path twice.
constexpr size_t kMeetingWeight = 4;

// Whether most edges of the layer have one target, so that dividing its targets would not make it smaller.
bool has_dominant_target(LayerStore& store, LayerId layer) {
  Vertex candidate = kNoVertex;
  size_t lead = 0;
  store.visit_targets(layer,
                      [&](uint32_t, std::span<const Vertex> targets) {  // Boyer and Moore's majority vote
                        for (const Vertex target : targets) {
                          if (lead == 0) candidate = target;
                          lead += target == candidate ? 1 : -1;
                        }
                      });
  return lead > 1 + store[layer].edge_count / 4;
}

// `keys` are sorted. A key that fills a part gets one of its own.
std::vector<Slice> split_at_quantiles(const Slice& slice, unsigned position, std::span<const uint32_t> keys,
                                      double load) {
  const auto count = static_cast<size_t>(std::clamp(std::ceil(load / kPartFill), 2.0, kPartCountMax));
  std::vector<uint32_t> first_keys;
  uint32_t previous_key = keys[0];
  for (size_t part = 1; part <= count; ++part) {
    const uint32_t key = keys[std::min(keys.size() * part / count, keys.size() - 1)];
    if (key == previous_key || (first_keys.empty() && part == count))
      first_keys.insert(first_keys.end(), {key, key + 1});
    if (key != std::exchange(previous_key, key) && part < count) first_keys.push_back(key);
  }
  return slice.split_at_keys(position, first_keys);
}

}  // namespace

std::vector<SearchTask> split_range(Vertex first_start, Vertex end_start, uint32_t done_count,
                                    double elapsed_time, uint32_t start_stride) {
  const uint64_t start_count = divide_rounding_up(end_start - first_start, start_stride);
  const double time = elapsed_time * static_cast<double>(start_count) / std::max(done_count, 1U);
  std::vector<SearchTask> tasks(
      std::min(start_count, static_cast<uint64_t>(std::clamp(std::round(time), 1.0, kChildCountMax))));
  for (size_t i = 0; i < tasks.size(); ++i) {
    tasks[i].set_first_start(first_start + start_count * i / tasks.size() * start_stride);
    tasks[i].set_end_start(
        std::min<uint64_t>(first_start + start_count * (i + 1) / tasks.size() * start_stride, end_start));
    if (start_stride > 1) tasks[i].set_start_stride(start_stride);
  }
  return tasks;
}

std::vector<Slice> split_fan_in(const Slice& slice, LayerStore& store, LayerId partial_layer, Direction side,
                                unsigned depth) {
  if (depth == 1 || slice.get_class(side, depth - 1).get_key_count() == 1 ||
      !has_dominant_target(store, partial_layer))
    return {};
  return slice.split_evenly(slice.get_position(side, depth - 1), kFanInPartCount);
}

std::vector<Slice> split_by_edges(const Slice& slice, const PrunedEdges& edges, double load) {
  std::vector<Array<uint32_t>> keys(slice.get_position_count());
  const size_t stride = 1 + count_edges(edges, slice) / kSampleSize;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= slice.depths[side]; ++depth) {
      const auto& [meeting_edges, inner_edges] = edges[side][depth];
      for (size_t i = 0; i < meeting_edges.size(); i += stride)
        keys[Slice::kMeetingPosition].push_back(get_class_key(get_target(meeting_edges[i])));
      for (const std::span<const LayerEdge> list : edges[side][depth].get_lists()) {
        for (size_t i = 0; depth > 1 && i < list.size(); i += stride)
          keys[slice.get_position(side, depth - 1)].push_back(get_class_key(get_source(list[i])));
      }
    }
  }
  unsigned best_position = 0;
  size_t best_weight = 0;
  for (unsigned position = 0; position < keys.size(); ++position) {
    const size_t factor = position == Slice::kMeetingPosition ? kMeetingWeight : 1;
    if (factor * keys[position].size() <= best_weight) continue;
    position == Slice::kMeetingPosition ? sort_keys(keys[position]) : sort_unique_keys(keys[position]);
    if (keys[position][0] == keys[position].back() || factor * keys[position].size() <= best_weight) continue;
    best_position = position;
    best_weight = factor * keys[position].size();
  }
  check_invariant(best_weight > 0, "edges that exceed a limit have two vertices at some position");
  return split_at_quantiles(slice, best_position, keys[best_position], load);
}

std::vector<Slice> merge_slices(std::span<const Slice> slices, double count) {
  const double run_length_max =
      std::ceil(static_cast<double>(slices.size()) / std::min(count, kChildCountMax));
  std::vector<Slice> merged;
  double run_length = run_length_max;
  for (const Slice& slice : std::views::reverse(slices)) {
    if (run_length++ < run_length_max && merged.back().try_merge(slice)) continue;
    merged.push_back(slice);
    run_length = 1;
  }
  return merged;
}

}  // namespace roundtrip
