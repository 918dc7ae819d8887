// The search: lists every simple cycle of at most k edges exactly once.
//
// A vertex is its rank, and its row is its neighbors in one direction. A search from the start vertex s
// visits only vertices above s. It has two sides: the forward side follows edges away from s, and the
// backward side follows them in reverse. On both, an edge leads from its source, the end nearer to s, to its
// target.
//
//  1. Expand. Layer 1 of a side is the edges out of s, and layer d + 1 the edges out of the targets of layer
//     d. The side with fewer walks gets the next layer, until the depths f and b of the sides add up to k.
//  2. Intersect. A meeting vertex is a target on both sides. Keep the edges into meeting vertices.
//  3. Prune. From the outermost layer inward, also keep the edges into the sources of kept edges. On a
//     power-law graph, steps 2 and 3 drop 98% of the edges.
//  4. Join. A head is a kept walk from s to a meeting vertex, and a tail one from there back to s. Pair a
//     head with a tail if the head has f edges or the tail has one. A pair without a repeated vertex is a
//     cycle.
//
// Proof. Let C be a simple cycle of L <= k edges, and s its lowest vertex.
//
//  - One start. A search from a higher vertex cannot visit s, and a lower vertex is not on C. If L = 1, C is
//    an edge from s to s. Only layer 1 admits the target s, so s is a meeting vertex exactly if it has that
//    edge. Now let L >= 2.
//  - One cut. Cut C after h edges, into a head and a tail of L - h >= 1 edges. The rule of step 4 holds for
//    h = f or h = L - 1. A head has at most f edges, which leaves only h = min(f, L - 1); then L - h <= b.
//  - Found. By induction on d, edge d of a walk from s is in layer d: only duplicate targets are removed, and
//    layers of different depths are never merged, so a shorter route to a vertex hides nothing. The vertex at
//    the cut is thus a target on both sides, step 2 keeps the two edges into it, and step 3 the rest of C.
//    Both use Bloom filters, which can only keep too much; step 4 compares vertices exactly.
//  - Once. A row has each neighbor once, and a layer reads each row once. Step 4 gives a vertex one entry per
//    side and depth, which lists its predecessors, so a walk is exactly one sequence of entries.
//  - Only cycles. A pair is a closed walk over edges of the graph. Whoever expands the entries, to count the
//    cycles or to list them, drops the pairs that repeat a vertex. Where those would be nearly all,
//    search/walks/repeat_removal.h removes them beforehand.
//
// What is kept depends on no path. Johnson's blocking with a depth limit, depth locks and barriers do, and
// lose cycles.
//
// Sizes. Start vertices differ in work by a factor of a million, so a search need not have exactly one:
//
//  - Consecutive light start vertices share steps 1 to 3. Their layers are the unions of their own, which can
//    only keep too much, and step 4 runs on what each of them reaches (search/start_separator.h).
//  - A heavy one is divided into slices (search/slice.h). A slice fixes f, and admits one class of vertices
//    at each position of a cycle. The steps apply those classes and are otherwise the same. A class is an
//    interval of class keys, a bijective hash of the vertices that also orders edges for step 4.
//
// search/fetch_search.cc calls the steps in order. If one exceeds its `count_max`, nothing is written, and
// the search is repeated in smaller slices. In steps 3 and 4, a meeting edge is one that step 2 has kept, and
// an inner edge one that step 3 has.
#include "search/kernel.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

void sort_unless_sorted(std::span<uint64_t> keys) {
  if (!std::ranges::is_sorted(keys)) sort_keys(keys);
}

}  // namespace

// ---- 1. Expand ----

Direction Kernel::select_side(const Search& search) const {
  const auto get_priority = [&](Direction side) {
    const bool is_complete = task_slice_.depths[side] > 0 && search.depths[side] == task_slice_.depths[side];
    return std::tuple(is_complete, search.walk_counts[side], search.depths[side]);
  };
  return get_priority(kForward) <= get_priority(kBackward) ? kForward : kBackward;
}

VertexClass Kernel::get_class(Direction side, unsigned depth) const {
  return task_slice_.depths[side] > 0 ? task_slice_.get_class(side, depth) : VertexClass();
}

// The last layer of all is only compared with the other side, so a filter of that side may precede step 2.
Expansion Kernel::make_expansion(const Search& search, Direction side) const {
  const bool is_last = search.depths[kForward] + search.depths[kBackward] + 1U == search_depth_;
  return {.first_start = search.first_start,
          .end_start = search.end_start,
          .start_stride = search.start_stride,
          .side = side,
          .frontier = search.last_layers[side],
          .frontier_class = get_class(side, search.depths[side]),
          .opposite = is_last ? search.last_layers[get_opposite(side)] : kNoLayer,
          .is_outermost = search.depths[side] + 1U == task_slice_.depths[side]};
}

RowOptions Kernel::make_row_options(const Search& search, Direction side) const {
  return {.min_vertex = search.first_start + (search.depths[side] == 0 ? 0 : 1),
          .vertex_class = get_class(side, search.depths[side] + 1)};
}

bool Kernel::add_layer(Search& search, Direction side, LayerId layer) const {
  const float walks_per_source =
      std::max(search.walk_counts[side], 1.0F) / static_cast<float>(std::max(store_[layer].source_count, 1U));
  search.walk_counts[side] = walks_per_source * static_cast<float>(store_[layer].edge_count);
  search.last_layers[side] = layer;
  ++search.depths[side];
  return store_[layer].side_edge_count > 0;
}

// ---- 2. Intersect ----

// Selects the edges of one side into the slice's meeting vertices that pass `filter_`. Returns their
// number, of which little more than `count_max` per layer are stored.
size_t Kernel::select_meeting_edges(const Search& search, const Slice& slice, Direction side,
                                    size_t count_max) {
  size_t count = 0;
  LayerId layer = search.last_layers[side];
  for (unsigned depth = slice.depths[side]; depth > 0; --depth, layer = store_[layer].previous) {
    Array<LayerEdge>& edges = meeting_edges[side][depth];
    edges.clear();
    if (const auto target_class = slice.find_meeting_class(side, depth))
      count += store_.select_edges(
          layer, {slice.start + (depth == 1 ? 0 : 1), {}, {*target_class, filter_.get_filter()}}, count_max,
          edges);
    pruned_edges[side][depth].meeting_edges = edges;
    pruned_edges[side][depth].inner_edges.clear();
  }
  return count;
}

// Tests the larger side against a filter of the smaller, then the smaller against a filter of what passed.
size_t Kernel::intersect_sides(const Search& search, const Slice& slice, size_t count_max) {
  const auto get_size = [&](Direction side) {
    return store_.estimate_side_size(search.last_layers[side], slice.classes[Slice::kMeetingPosition]);
  };
  const Direction smaller = get_size(kForward) < get_size(kBackward) ? kForward : kBackward;
  const Direction larger = get_opposite(smaller);
  filter_.reset(get_size(smaller), /*seed=*/1);
  store_.insert_side_targets(search.last_layers[smaller], slice.classes[Slice::kMeetingPosition], filter_);
  const size_t larger_count = select_meeting_edges(search, slice, larger, count_max);
  if (larger_count == 0) return 0;

  filter_.reset(std::min(larger_count, get_size(smaller)), /*seed=*/2);
  for (unsigned depth = 1; depth <= slice.depths[larger]; ++depth)
    insert_vertices(meeting_edges[larger][depth], get_target);
  const size_t smaller_count =
      select_meeting_edges(search, slice, smaller, count_max - std::min(larger_count, count_max));
  if (smaller_count == 0 && larger_count <= count_max) return 0;
  return larger_count + smaller_count;
}

void Kernel::insert_vertices(std::span<const LayerEdge> edges, auto get_vertex) {
  constexpr size_t kChunkSize = 1024;
  for (; !edges.empty(); edges = edges.subspan(scratch_.size())) {
    scratch_.resize(std::min(edges.size(), kChunkSize));
    std::ranges::transform(edges.first(scratch_.size()), scratch_.begin(), get_vertex);
    filter_.insert_vertices(scratch_);
  }
}

// ---- 3. Prune ----

size_t Kernel::prune_side(const Search& search, const Slice& slice, Direction side, size_t count_max) {
  size_t count = 0;
  LayerId layer = store_[search.last_layers[side]].previous;
  for (unsigned depth = slice.depths[side] - 1; depth > 0; --depth, layer = store_[layer].previous) {
    const PrunedLayer& next = pruned_edges[side][depth + 1];
    Array<LayerEdge>& edges = pruned_edges[side][depth].inner_edges;
    if (depth == 1 && search.get_start_count() == 1) {  // There is one source, so the layer need not be read.
      for (const std::span<const LayerEdge> list : next.get_lists()) {
        for (const LayerEdge edge : list) edges.push_back(make_layer_edge(slice.start, get_source(edge)));
      }
      sort_unique_keys(edges);
      return count + edges.size();
    }
    filter_.reset(2 * (next.meeting_edges.size() + next.inner_edges.size()), /*seed=*/1);
    for (const std::span<const LayerEdge> list : next.get_lists()) insert_vertices(list, get_source);
    const EdgeSelection selection{slice.start + 1,
                                  slice.get_class(side, depth - 1),
                                  {slice.get_class(side, depth), filter_.get_filter()}};
    count += store_.select_edges(layer, selection, count_max, edges);
  }
  return count;
}

// ---- 4. Join ----

// Appends each edge's target with the entry of its source, which is among the latest entries, from
// `first_entry` on. A source has none if the slice admits no walk to it. Skips an edge that leads back to its
// source's only predecessor.
void SideJoiner::link_edges(std::span<const LayerEdge> edges, uint32_t first_entry,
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
    *end = pack_key(get_low_half(edge), entry);
    end += get_class_key(entries[entry].vertex) == get_high_half(edge) &&
           !graph_.is_only_predecessor(get_target(*end), entries[entry]);
  }
  linked.resize(end - linked.data());
}

// Removes the leading `ends` up to `last`, and returns their entries.
WalkGraph::EntryList SideJoiner::take_entries(std::span<const LinkedEdge>& ends, LinkedEdge last,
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

// Adds one entry per distinct target of each layer's inner edges, and lists the ends of the half paths.
void SideJoiner::add_entries(const Slice& slice, const PrunedEdges& pruned, Direction side) {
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
bool SideJoiner::is_paired(const Slice& slice, unsigned head_length, unsigned tail_length) const {
  const unsigned length = head_length + tail_length;
  return (head_length == slice.depths[kForward] || tail_length == 1) && length >= request_.min_length() &&
         length <= request_.max_length();
}

// Calls `visit(length, entries)` for each length of the half paths that lead `ends` and whose meeting vertex
// has the class key `meeting_key`, and removes them.
void SideJoiner::take_half_paths(std::span<const LinkedEdge>& ends, uint32_t meeting_key, Direction side,
                                 auto visit) {
  for (unsigned depth = 0; !ends.empty() && get_high_half(ends[0]) == meeting_key; ++depth) {
    while (last_entries_[side][depth] < get_low_half(ends[0])) ++depth;
    visit(depth + 1, take_entries(ends, pack_key(meeting_key, last_entries_[side][depth]),
                                  side == kForward ? scratch_ : tail_entries_));
  }
}

bool SideJoiner::join_sides(const Slice& slice, const PrunedEdges& pruned) {
  bool has_self_loop = false;
  graph_.reset(slice.start);
  for (const Direction side : kDirections) add_entries(slice, pruned, side);
  std::span<const LinkedEdge> heads = half_path_ends_[kForward];
  std::span<const LinkedEdge> tails = half_path_ends_[kBackward];
  while (!heads.empty() && !tails.empty()) {
    const uint32_t key = get_high_half(heads[0]);
    const uint32_t tail_key = get_high_half(tails[0]);
    const Vertex meeting = get_target(heads[0]);
    if (key != tail_key || !slice.has_meeting_residue(meeting)) {
      heads = heads.subspan(key <= tail_key);
      tails = tails.subspan(tail_key < key);
      continue;
    }
    const std::span all_tails = tails;
    take_half_paths(heads, key, kForward, [&](unsigned head_length, WalkGraph::EntryList head_entries) {
      tails = all_tails;
      take_half_paths(tails, key, kBackward, [&](unsigned tail_length, WalkGraph::EntryList tail_entries) {
        if (meeting == slice.start) {
          has_self_loop = request_.min_length() <= 1;
        } else if (is_paired(slice, head_length, tail_length)) {
          graph_.add_pairing(meeting, head_entries, tail_entries);
        }
      });
    });
  }
  return has_self_loop;
}

}  // namespace roundtrip
