#include "search/path_joiner.h"

#include <cmath>

#include "base/sort.h"
#include "search/task_splitting.h"
#include "search/walks/repeat_removal.h"

namespace roundtrip {
namespace {

constexpr double kReferenceBytes = 6;  // with its share of the ends of the lists
constexpr double kPathBytesMin = 16;
// A part with one vertex at every position must fit.
constexpr size_t kReferenceCountMin = 4 * kCycleLengthMax;
// Parts differ in size, and one that is too large is built again.
constexpr double kPartFill = 0.9;
constexpr double kPartCountMax = 256;
// In favor of dividing the meeting vertices, which stores no half path twice.
constexpr size_t kMeetingWeight = 4;

// The distinct class keys of `vertices`, apart from that of `start`, in ascending order.
Array<uint32_t> list_class_keys(std::span<const Vertex> vertices, Vertex start) {
  Array<uint32_t> keys;
  for (const Vertex vertex : vertices) {
    if (vertex != start) keys.push_back(get_class_key(vertex));
  }
  sort_unique_keys(keys);
  return keys;
}

// Divides the meeting vertices of `graph`, or the largest layer of the side with more paths. Returns nothing
// if every position has one vertex.
std::vector<Slice> split_part(const Slice& part, const CycleGraph& graph, const WalkCounts& counts,
                              double load) {
  Array<uint32_t> keys;
  unsigned position = 0;
  std::pair<double, size_t> best_weight;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth < part.depths[side]; ++depth) {
      Array<uint32_t> layer_keys = list_class_keys(graph.get_vertices(side, depth), part.start);
      const std::pair weight(counts.totals.path_bytes[side], layer_keys.size());
      if (layer_keys.size() > 1 && weight > best_weight)
        std::tie(best_weight, position, keys) =
            std::tuple(weight, part.get_position(side, depth), std::move(layer_keys));
    }
  }
  Array<Vertex> meetings;
  size_t reference_count = 0;
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    meetings.append(set.meetings);
    reference_count += set.entries[kForward].size() + set.entries[kBackward].size();
  }
  if (Array<uint32_t> meeting_keys = list_class_keys(meetings, part.start);
      meeting_keys.size() > 1 && kMeetingWeight * reference_count >= keys.size()) {
    position = Slice::kMeetingPosition;
    keys = std::move(meeting_keys);
    if (const uint32_t key = get_class_key(counts.totals.heaviest_meeting);
        counts.totals.pair_count_max > counts.totals.pair_count / 2)
      return part.split_at_keys(position, std::array{key, key + 1});
  }
  if (keys.empty()) return {};
  const size_t count =
      std::min(static_cast<size_t>(std::min(std::ceil(load / kPartFill), kPartCountMax)), keys.size());
  for (size_t i = 1; i < count; ++i) keys[i] = keys[keys.size() * i / count];
  return part.split_at_keys(position, std::span(keys).subspan(1, count - 1));
}

}  // namespace

PathJoiner::PathJoiner(const SearchRequest& request, const SearchPlanner& planner, WorkBudget& budget,
                       BlockBuilder& blocks)
    : limits_(planner.get_block_limits()),
      reference_count_max_(kReferenceCountMin +
                           static_cast<size_t>(limits_.size_max / (kReferenceBytes + kPathBytesMin))),
      budget_(budget),
      blocks_(blocks),
      meeting_edges_per_block_(limits_.size_max /
                               (2 * (limits_.entry_bytes + kReferenceBytes + kPathBytesMin))),
      builder_(request, reference_count_max_) {}

double PathJoiner::count_meeting_edges(const Slice& part) const {
  size_t count = 0;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= part.depths[side]; ++depth)
      count += builder_.find_meeting_edges(part, side, depth).size();
  }
  return static_cast<double>(count);
}

// Returns a part with about one block's meeting edges, and then what is left of `rest`, if anything is.
std::vector<Slice> PathJoiner::split_off_block(const Slice& rest) const {
  const double block_count = std::ceil(count_meeting_edges(rest) / meeting_edges_per_block_);
  if (block_count <= 1) return {rest};
  uint32_t key = UINT32_MAX;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= rest.depths[side]; ++depth) {
      const std::span edges = builder_.find_meeting_edges(rest, side, depth);
      const auto count = static_cast<size_t>(std::max(static_cast<double>(edges.size()) / block_count,
                                                      meeting_edges_per_block_ / kCycleLengthMax));
      if (count < edges.size()) key = std::min(key, get_high_half(edges[count]));
    }
  }
  return rest.split_at_keys(Slice::kMeetingPosition,
                            std::array{std::max(key, rest.classes[Slice::kMeetingPosition].first_key + 1)});
}

// Returns the size of the part's graph relative to the limits of a block.
double PathJoiner::build_part(const Slice& part) {
  counts_.totals = {};
  if (const double load = builder_.build_graph(part, graph_); load > 1) return load;
  if (builder_.has_unreachable_entries()) try_remove_repeats(graph_, {}, SIZE_MAX, budget_);
  while (graph_.count_pairings() + graph_.self_loops.size() > 0) {
    counts_.count_walks(graph_);
    const std::vector<Vertex> repeated = sample_repeated_vertices(graph_, counts_);
    if (const auto& totals = counts_.totals; repeated.empty()) {
      const double bytes = limits_.entry_bytes * totals.vertex_count +
                           kReferenceBytes * totals.reference_count + totals.path_bytes[kForward] +
                           totals.path_bytes[kBackward];
      return std::max(bytes / limits_.size_max, totals.pair_count / limits_.pair_count_max);
    }
    if (!try_remove_repeats(graph_, repeated, reference_count_max_, budget_)) return 2;
  }
  return 0;
}

// The parts of a slice need no new layers. As tasks they would, so only long remaining work is deferred.
void PathJoiner::write_cycles(const Slice& slice, PrunedEdges& edges) {
  builder_.assign_edges(slice, edges);
  std::vector<Slice> pending = {slice};  // in descending order
  bool has_rest = true;                  // whether pending[0] has all meeting vertices after the latest block
  double start_time = 0;
  for (double done_count = 0;; ++done_count) {
    const bool is_rest = has_rest && pending.size() == 1;
    if (is_rest) {
      std::ranges::reverse(pending = split_off_block(pending[0]));
      has_rest = pending.size() > 1;
    }
    const Slice part = pending.back();
    pending.pop_back();
    const double load = build_part(part);
    if (is_rest && has_rest && load > 0)
      meeting_edges_per_block_ = std::min(kPartFill * count_meeting_edges(part) / load,
                                          static_cast<double>(reference_count_max_) / 2);
    const std::vector<Slice> parts =
        load > 1 ? split_part(part, graph_, counts_, load) : std::vector<Slice>();
    pending.insert(pending.end(), parts.rbegin(), parts.rend());
    if (load > 0 && parts.empty()) blocks_.add_graph(graph_, load);
    if (pending.empty()) return;

    budget_.poll_node();
    if (done_count == 0) start_time = budget_.get_elapsed_time();
    const double rest_count = has_rest ? count_meeting_edges(pending[0]) / meeting_edges_per_block_ : 0;
    // A pending part may turn out to be many.
    const double task_count = budget_.count_tasks_for_rest(
        start_time, std::max((rest_count + static_cast<double>(pending.size())) / (done_count + 1), 1.0));
    if (task_count == 0) continue;
    const std::vector<Slice> rest = pending[0].split_evenly(
        Slice::kMeetingPosition, 1 + static_cast<size_t>(std::min(rest_count, kPartCountMax)));
    pending.insert(pending.erase(pending.begin()), rest.rbegin(), rest.rend());
    return budget_.defer_slices(merge_slices(pending, task_count));
  }
}

void PathJoiner::write_starts(const Slice& slice, const PrunedEdges& edges) {
  Slice single = slice;
  for (const Vertex start : separator_.assign_edges(edges, slice.depths)) {
    single.start = start;
    write_cycles(single, separator_.select_start(start));
  }
}

}  // namespace roundtrip
