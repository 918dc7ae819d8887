#include "search/path_joiner.h"

#include "base/sort.h"
#include "search/task_splitting.h"
#include "search/walks/repeat_removal.h"

namespace roundtrip {
namespace {

void sort_unless_sorted(std::span<uint64_t> keys) {
  if (!std::ranges::is_sorted(keys)) sort_keys(keys);
}

}  // namespace

// Appends each edge's target with the entry of its source, which is among the latest entries, from
// `first_entry` on. A source has none if the slice admits no walk to it.
void PathJoiner::link_edges(std::span<const LayerEdge> edges, uint32_t first_entry,
                            Array<LinkedEdge>& linked) const {
  const std::span entries = graph_.get_entries();
  if (first_entry == entries.size()) return;
  const std::span by_source(linked.extend(edges.size()), edges.size());
  std::ranges::transform(edges, by_source.begin(), [](LayerEdge edge) {
    return pack_key(get_class_key(get_source(edge)), get_high_half(edge));
  });
  sort_unless_sorted(by_source);
  LinkedEdge* end = by_source.data();
  uint32_t entry = first_entry;
  const uint32_t last_key = get_class_key(entries.back().vertex);
  for (const uint64_t edge : by_source) {
    if (get_high_half(edge) > last_key) break;
    entry += get_class_key(entries[entry].vertex) < get_high_half(edge);  // the usual step, without a branch
    while (get_class_key(entries[entry].vertex) < get_high_half(edge)) ++entry;
    if (get_class_key(entries[entry].vertex) == get_high_half(edge))
      *end++ = pack_key(get_low_half(edge), entry);
  }
  linked.resize(end - linked.data());
}

// Removes the leading `ends` up to `last`, and returns their entries.
WalkGraph::EntryList PathJoiner::take_entries(std::span<const LinkedEdge>& ends, LinkedEdge last,
                                              Array<uint32_t>& entries) const {
  constexpr size_t kPrefetchDistance = 32;
  entries.resize(ends.size());
  size_t count = 0;
  for (; count < ends.size() && ends[count] <= last; ++count) {
    entries[count] = get_low_half(ends[count]);
    __builtin_prefetch(
        &graph_.get_entries()[get_low_half(ends[std::min(count + kPrefetchDistance, ends.size() - 1)])]);
  }
  ends = ends.subspan(count);
  return {entries.data(), count};
}

// Adds one entry for each distinct target of each layer's inner edges, and lists the ends of the half
// paths.
void PathJoiner::add_entries(const Slice& slice, const PrunedEdges& pruned, Direction side) {
  Array<LinkedEdge>& linked = half_path_ends_[side];
  linked.clear();
  last_entries_[side][0] = side;
  for (const LayerEdge edge : pruned[side][1].meeting_edges)
    linked.push_back(pack_key(get_high_half(edge), side));
  for (uint32_t depth = 1, first_entry = 0; depth < slice.depths[side]; ++depth) {
    const size_t end_count = linked.size();
    if (depth == 1) {
      for (const LayerEdge edge : pruned[side][1].inner_edges)
        linked.push_back(pack_key(get_high_half(edge), side));
    } else {
      link_edges(pruned[side][depth].inner_edges, first_entry, linked);
    }
    first_entry = static_cast<uint32_t>(graph_.get_entries().size());
    sort_unless_sorted(std::span(linked).subspan(end_count));
    for (std::span<const LinkedEdge> edges = std::span(linked).subspan(end_count); !edges.empty();) {
      const LinkedEdge first = edges[0];
      graph_.add_entry(get_target(first), take_entries(edges, first | UINT32_MAX, scratch_));
    }
    last_entries_[side][depth] = static_cast<uint32_t>(graph_.get_entries().size() - 1);
    linked.resize(end_count);
    link_edges(pruned[side][depth + 1].meeting_edges, first_entry, linked);
    budget_.poll_node();
  }
  sort_unless_sorted(linked);
}

// The rule against duplicates, and the lengths that the job asks for.
bool PathJoiner::is_paired(const Slice& slice, unsigned head_length, unsigned tail_length) const {
  const unsigned length = head_length + tail_length;
  return (head_length == slice.depths[kForward] || tail_length == 1) && length >= request_.min_length() &&
         length <= request_.max_length();
}

// Calls `visit(length, entries)` for each length of the half paths to `meeting` that lead `ends`, and
// removes them.
void PathJoiner::take_half_paths(std::span<const LinkedEdge>& ends, Vertex meeting, Direction side,
                                 auto visit) {
  for (unsigned depth = 0; !ends.empty() && get_high_half(ends[0]) == meeting; ++depth) {
    while (last_entries_[side][depth] < get_low_half(ends[0])) ++depth;
    visit(depth + 1, take_entries(ends, pack_key(meeting, last_entries_[side][depth]),
                                  side == kForward ? scratch_ : tail_entries_));
  }
}

void PathJoiner::join_sides(const Slice& slice, const PrunedEdges& pruned) {
  has_self_loop_ = false;
  graph_.reset(slice.start);
  for (const Direction side : kDirections) add_entries(slice, pruned, side);
  std::span<const LinkedEdge> heads = half_path_ends_[kForward];
  std::span<const LinkedEdge> tails = half_path_ends_[kBackward];
  while (!heads.empty() && !tails.empty()) {
    const Vertex meeting = get_high_half(heads[0]);
    if (const Vertex other = get_high_half(tails[0]); meeting != other) {
      heads = heads.subspan(meeting < other);
      tails = tails.subspan(other < meeting);
      continue;
    }
    const std::span all_tails = tails;
    take_half_paths(heads, meeting, kForward, [&](unsigned head_length, WalkGraph::EntryList head_entries) {
      take_half_paths(tails = all_tails, meeting, kBackward,
                      [&](unsigned tail_length, WalkGraph::EntryList tail_entries) {
                        if (!slice.has_meeting_residue(get_class_vertex(meeting))) return;
                        if (get_class_vertex(meeting) == slice.start) {
                          has_self_loop_ = request_.min_length() <= 1;
                        } else if (is_paired(slice, head_length, tail_length))
                          graph_.add_pairing(get_class_vertex(meeting), head_entries, tail_entries);
                      });
    });
  }
}

double PathJoiner::write_graph(const Slice& slice, const PrunedEdges& pruned) {
  join_sides(slice, pruned);
  if (!try_remove_repeats(graph_, planner_.get_pruned_edge_count_max(), budget_)) return 2;
  if (!graph_.get_pairings().empty()) {
    const double load = std::max(
        graph_.get_work() / planner_.get_graph_work_max(),
        blocks_.estimate_added_size(graph_) / static_cast<double>(planner_.get_pruned_edge_count_max()));
    if (load > 1) return load;
    blocks_.add_graph(graph_, slice.depths);
  }
  if (has_self_loop_) blocks_.add_self_loop(slice.start);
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

// The parts of a slice need no new layers. As tasks they would, so they are deferred only if that is worth
// it.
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
