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

namespace roundtrip {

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
    Array<LayerEdge>& edges = pruned_edges[side][depth].meeting_edges;
    edges.clear();
    if (const auto target_class = slice.find_meeting_class(side, depth))
      count += store_.select_edges(
          layer, {slice.start + (depth == 1 ? 0 : 1), {}, {*target_class, filter_.get_filter()}}, count_max,
          edges);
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
    insert_vertices(pruned_edges[larger][depth].meeting_edges, get_target);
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
    if (depth == 1 && search.get_start_count() == 1) break;  // Step 4 knows the only source.
    filter_.reset(
        std::min<size_t>(2 * (next.meeting_edges.size() + next.inner_edges.size()), store_[layer].edge_count),
        /*seed=*/1);
    for (const std::span<const LayerEdge> list : next.get_lists()) insert_vertices(list, get_source);
    const EdgeSelection selection{slice.start + 1,
                                  slice.get_class(side, depth - 1),
                                  {slice.get_class(side, depth), filter_.get_filter()}};
    count += store_.select_edges(layer, selection, count_max, edges);
  }
  return count;
}

// ---- 4. Join ----

// The rule against duplicates. search/walks/graph_builder.h pairs the heads and tails of these lengths.
std::array<unsigned, 2> cut_cycle(const Slice& slice, unsigned length) {
  const unsigned head_length = std::min(slice.depths[kForward], length - 1);
  return {head_length, length - head_length};
}

}  // namespace roundtrip
