#include "search/heavy/slice_rounds.h"

namespace roundtrip {
namespace {

constexpr double kMemoryFillTarget = 0.85;
// A larger round leaves the caches. It pays only by saving passes over the edges into the outermost layers.
constexpr size_t kCachedEdgeCount = size_t{1} << 17;
constexpr size_t kOuterEdgesPerLastEdge = 16;

size_t count_edges(const EdgeSpans& edges) { return edges[kForward].size() + edges[kBackward].size(); }

// Drops leading edges until both sides begin with the same meeting vertex. Returns false if none is left.
bool skip_unpaired_edges(EdgeSpans& edges) {
  auto& [forward, backward] = edges;
  while (!forward.empty() && !backward.empty()) {
    if (get_key_vertex(forward[0]) == get_key_vertex(backward[0])) return true;
    std::span<const VertexKey>& lower = forward[0] < backward[0] ? forward : backward;
    lower = lower.subspan(1);
  }
  return false;
}

// The edges whose meeting vertex is at most `last_meeting`.
EdgeSpans select_prefix(EdgeSpans edges, Vertex last_meeting) {
  for (std::span<const VertexKey>& side : edges)
    side = {side.begin(), std::ranges::upper_bound(side, last_meeting, {}, get_key_vertex)};
  return edges;
}

// The edges of the first meeting vertex, and of more while they stay within `edge_count_max`.
EdgeSpans select_round(const EdgeSpans& edges, size_t edge_count_max) {
  Vertex low = get_key_vertex(edges[kForward][0]);
  for (Vertex high = kNoVertex; low < high;) {
    const Vertex middle = high - (high - low) / 2;
    if (count_edges(select_prefix(edges, middle)) <= edge_count_max) {
      low = middle;
    } else {
      high = middle - 1;
    }
  }
  return select_prefix(edges, low);
}

}  // namespace

size_t SliceRounds::get_edge_count_target() const {
  const size_t outer_edge_count =
      layers_.sides[kForward].get_outer_edge_count() + layers_.sides[kBackward].get_outer_edge_count();
  return std::min(static_cast<size_t>(kMemoryFillTarget * static_cast<double>(bytes_max_) / bytes_per_edge_),
                  std::max(kCachedEdgeCount, outer_edge_count / kOuterEdgesPerLastEdge));
}

void SliceRounds::collect_self_loop() {
  for (const Direction direction : kDirections)
    matches_[direction].assign(
        1, make_match(layers_.slice.start, layers_.sides[direction].get_inner_layers()[0].first_node));
  collector_.collect_cycles(layers_.slice, layers_.graph, matches_, blocking_time_);
}

bool SliceRounds::try_defer_remainder(Vertex first_meeting, size_t remaining_edge_count) {
  return done_edge_count_ > 0 &&
         tasks_.try_defer_remainder(
             layers_.slice, first_meeting, blocking_time_, tasks_.get_time_since(start_time_),
             static_cast<double>(remaining_edge_count) / static_cast<double>(done_edge_count_));
}

bool SliceRounds::collect_edges(EdgeSpans edges, size_t later_edge_count) {
  const LayeredGraph::Size inner_size = layers_.graph.get_size();
  while (skip_unpaired_edges(edges)) {
    if (try_defer_remainder(get_key_vertex(edges[kForward][0]), count_edges(edges) + later_edge_count))
      return false;
    const EdgeSpans round = resolve_round(edges);
    if (!collector_.collect_cycles(layers_.slice, layers_.graph, matches_, blocking_time_)) return false;
    layers_.graph.truncate(inner_size);
    for (const Direction direction : kDirections)
      edges[direction] = edges[direction].subspan(round[direction].size());
    done_edge_count_ += count_edges(round);
  }
  return true;
}

// Fills `matches_` for a non-empty prefix of `edges`, and returns that prefix. If the first meeting vertex
// alone is too large, pushes its cycles as slices, and returns its edges with no matches.
EdgeSpans SliceRounds::resolve_round(const EdgeSpans& edges) {
  const LayeredGraph::Size inner_size = layers_.graph.get_size();
  const size_t first_meeting_edge_count = count_edges(select_round(edges, 0));
  for (EdgeSpans round = select_round(edges, get_edge_count_target());;
       round = select_round(edges, count_edges(round) / 2)) {
    const size_t forward_bytes =
        layers_.sides[kForward].resolve_edges(round[kForward], bytes_max_, matches_[kForward]);
    const size_t backward_bytes =
        forward_bytes > bytes_max_ ? 0
                                   : layers_.sides[kBackward].resolve_edges(
                                         round[kBackward], bytes_max_ - forward_bytes, matches_[kBackward]);
    if (forward_bytes + backward_bytes <= bytes_max_) {
      bytes_per_edge_ =
          static_cast<double>(forward_bytes + backward_bytes) / static_cast<double>(count_edges(round));
      return round;
    }
    layers_.graph.truncate(inner_size);
    if (count_edges(round) > first_meeting_edge_count) continue;
    for (Array<Match>& side : matches_) side.clear();
    const Direction larger_side = forward_bytes < backward_bytes ? kBackward : kForward;
    tasks_.push_slices(split_meeting_vertex(layers_, round, larger_side));
    return round;
  }
}

}  // namespace roundtrip
