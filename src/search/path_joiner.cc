#include "search/path_joiner.h"

#include <cmath>

#include "base/sort.h"
#include "search/phases/crossing_filter.h"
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
constexpr double kLoadMin = 0.01;
constexpr double kPartCountMax = 256;
// In favor of dividing the meeting vertices, which stores no half path twice.
constexpr size_t kMeetingWeight = 4;
// Start vertices that take this share of a quantum each are worth tasks of their own.
constexpr double kHeavyStartTimeMin = 1.0 / 16;
// By all workers of an attempt together, whose children are committed at once.
constexpr size_t kDeferredStartCountMax = 512;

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
                       BlockBuilder& blocks, PathFallback& fallback)
    : request_(request),
      limits_(planner.get_block_limits()),
      reference_count_max_(kReferenceCountMin +
                           static_cast<size_t>(limits_.size_max / (kReferenceBytes + kPathBytesMin))),
      budget_(budget),
      blocks_(blocks),
      fallback_(fallback),
      deferrable_start_count_(kDeferredStartCountMax /
                              (request.send_paths() ? request.layout().partition_count() : 1)),
      meeting_edges_per_block_(limits_.size_max /
                               (2 * (limits_.entry_bytes + kReferenceBytes + kPathBytesMin))),
      builder_(request, reference_count_max_) {}

// Returns the blocks that the part's meeting edges should fill, and a class key between two middle ones.
std::pair<double, uint32_t> PathJoiner::estimate_blocks(const Slice& part) const {
  double count = 0;
  std::span<const LayerEdge> longest;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= part.depths[side]; ++depth) {
      const std::span edges = builder_.find_meeting_edges(part, side, depth);
      count += static_cast<double>(edges.size()) / meeting_edges_per_block_;
      if (edges.size() > longest.size()) longest = edges;
    }
  }
  if (count <= 1) return {count, 0};
  const auto whole_count = static_cast<size_t>(std::ceil(count));
  return {count, std::max(get_high_half(longest[longest.size() * (whole_count / 2) / whole_count]),
                          part.get_meeting_class().first_key + 1)};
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

// Returns smaller parts instead if the graph exceeds a block.
std::vector<Slice> PathJoiner::write_part(const Slice& part, double block_count) {
  const double load = build_part(part);
  std::vector<Slice> parts = load > 1 ? split_part(part, graph_, counts_, load) : std::vector<Slice>();
  // The inner layers may fill a block by themselves, so the estimate falls only if meeting vertices were too
  // many.
  const double factor = block_count * kPartFill / std::max(load, kLoadMin);
  if (parts.empty() ? block_count > 0.5 && factor > 1
                    : parts[0].get_meeting_class() != part.get_meeting_class())
    meeting_edges_per_block_ =
        std::clamp(meeting_edges_per_block_ * factor, 2.0, static_cast<double>(reference_count_max_) / 2);
  if (load > 0 && parts.empty()) blocks_.add_graph(graph_, load, counts_.totals.pair_count);
  return parts;
}

void PathJoiner::write_cycles(const Slice& slice, PrunedEdges& edges) {
  if (request_.task().phase() != SEARCH_PHASE_CROSSING) return write_slice(slice, edges);
  const Divider partitions(request_.layout().partition_count());
  PrunedEdges selected;
  for (const Slice& part : split_by_exit(slice)) {
    if (select_crossing_edges(part, partitions, edges, selected)) write_slice(part, selected);
  }
}

// The parts of a slice need no new layers. As tasks they would, so only long remaining work is deferred.
void PathJoiner::write_slice(const Slice& slice, PrunedEdges& edges) {
  const size_t edge_count = count_edges(edges, slice);
  builder_.assign_edges(slice, edges);
  const double start_time = budget_.get_elapsed_time();
  std::vector<Slice> pending = {slice};  // in descending order
  for (double done_count = 0; !pending.empty();) {
    const Slice part = pending.back();
    pending.pop_back();
    const auto [block_count, middle_key] = estimate_blocks(part);
    std::vector<Slice> parts = part.split_at_keys(Slice::kMeetingPosition, std::array{middle_key});
    if (parts.size() == 1) parts = write_part(part, block_count);
    pending.insert(pending.end(), parts.rbegin(), parts.rend());
    budget_.poll_node();
    if (!parts.empty() && parts[0].get_meeting_class() == part.get_meeting_class()) {
      graph_.clear();
      if (fallback_.try_write_cycles(pending)) return;  // Only the parts of inner positions multiply.
    }
    if (!parts.empty() || pending.empty()) continue;
    double rest_count = 0;
    for (const Slice& other : pending) rest_count += std::max(estimate_blocks(other).first, 1.0);
    // A pending part may turn out to be many.
    const double task_count =
        budget_.count_tasks_for_rest(start_time, std::max(rest_count / ++done_count, 1.0));
    if (task_count > 0) {
      graph_.clear();
      return fallback_.write_or_defer_slices(pending, task_count);
    }
  }
  fallback_.record_pruned_edges(edge_count);
}

void PathJoiner::write_starts(const Slice& slice, const PrunedEdges& edges) {
  Slice single = slice;
  const double start_time = budget_.get_elapsed_time();
  double time = 0;
  for (double done_count = 0; const Vertex start : separator_.assign_edges(edges, slice.depths)) {
    single.start = start;
    // A dense group has few edges, so its start vertices share a search although each has many cycles.
    if (deferrable_start_count_ > 0 && time > 1 && time > kHeavyStartTimeMin * done_count) {
      --deferrable_start_count_;
      budget_.defer_task(single.to_task());
      continue;
    }
    write_cycles(single, separator_.select_start(start));
    ++done_count;
    time = budget_.get_elapsed_time() - start_time;
  }
}

}  // namespace roundtrip
