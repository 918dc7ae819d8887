#include "search/path_joiner.h"

#include "base/sort.h"
#include "search/task_splitting.h"
#include "search/walks/repeat_removal.h"

namespace roundtrip {

double PathJoiner::write_graph(const Slice& slice, const PrunedEdges& pruned) {
  const bool has_self_loop = joiner_.join_sides(slice, pruned);
  if (!try_remove_repeats(graph_, planner_.get_pruned_edge_count_max(), budget_)) return 2;
  if (!graph_.get_pairings().empty()) {
    const double load = std::max(
        graph_.get_work() / planner_.get_graph_work_max(),
        blocks_.estimate_added_size(graph_) / static_cast<double>(planner_.get_pruned_edge_count_max()));
    if (load > 1) return load;
    blocks_.add_graph(graph_, slice.depths);
  }
  if (has_self_loop) blocks_.add_self_loop(slice.start);
  return 0;
}

void PathJoiner::write_starts(const Slice& slice, const PrunedEdges& pruned) {
  Slice single = slice;
  for (const Vertex start : separator_.assign_edges(pruned, slice.depths)) {
    single.start = start;
    if (write_graph(single, separator_.select_start(start)) > 1) budget_.defer_task(single.to_task());
  }
}

void PathJoiner::select_part(const Slice& slice, const Slice& part, const MeetingEdges& meeting_edges,
                             PrunedEdges& pruned) {
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= part.depths[side]; ++depth) {
      const std::span<const LayerEdge> edges = meeting_edges[side][depth];
      pruned[side][depth].inner_edges.clear();
      pruned[side][depth].meeting_edges = {};
      const auto meeting_class = part.find_meeting_class(side, depth);
      if (!meeting_class) continue;
      pruned[side][depth].meeting_edges = {
          std::ranges::lower_bound(edges, pack_key(meeting_class->first_key, 0)),
          std::ranges::upper_bound(edges, pack_key(meeting_class->last_key, UINT32_MAX))};
      if (const VertexClass source_class = part.get_class(side, depth - 1);
          source_class != slice.get_class(side, depth - 1)) {
        Array<LayerEdge>& selected = part_edges_[side][depth];
        selected.clear();
        for (const LayerEdge edge : pruned[side][depth].meeting_edges) {
          if (source_class.contains(get_source(edge))) selected.push_back(edge);
        }
        pruned[side][depth].meeting_edges = selected;
      }
    }
  }
}

// The parts of a slice need no new layers. As tasks they would, so only long remaining work is deferred.
void PathJoiner::write_in_parts(const Slice& slice, double load, MeetingEdges& meeting_edges,
                                PrunedEdges& pruned, const std::function<double(const Slice&)>& write_part) {
  const double expansion_time = budget_.get_elapsed_time();
  const double task_time = std::max(1.0, 2 * expansion_time);
  for (auto& side : meeting_edges) {
    for (Array<LayerEdge>& edges : side) sort_keys(edges);
  }
  std::vector<Slice> pending;
  double done_count = 0;
  for (Slice part = slice;; load = write_part(part)) {
    if (load > 1) {
      const std::vector<Slice> parts = split_by_edges(part, pruned, load);
      pending.insert(pending.end(), parts.rbegin(), parts.rend());
    } else {
      const double elapsed_time = budget_.get_elapsed_time() - expansion_time;
      const double task_count = elapsed_time * static_cast<double>(pending.size()) / ++done_count / task_time;
      if (pending.empty()) return;
      if (elapsed_time > task_time / 2 && task_count > 2)
        return budget_.defer_slices(merge_slices(pending, task_count));
    }
    part = pending.back();
    pending.pop_back();
    select_part(slice, part, meeting_edges, pruned);
    budget_.poll_node();
  }
}

}  // namespace roundtrip
