#include "search/walks/graph_builder.h"

#include "results/vertex_numbering.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/walks/graph_builder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

// Collects the sources that a class admits. It counts all, but stores no more than fit `sources`.
struct SourceCollector {
  // Collects those of the edges into `key`, and returns the first edge with a greater key. Most vertices have
  // at most a vector of edges, so the loops are predictable.
  HWY_INLINE const LayerEdge* collect_list(const LayerEdge* edge, const LayerEdge* end, uint32_t key) {
    const simd::CappedTag<uint32_t, kArrayPaddingBytes / sizeof(LayerEdge)> tag;
    for (size_t lane_count = simd::Lanes(tag); lane_count == simd::Lanes(tag); edge += lane_count) {
      simd::Vec<decltype(tag)> lanes;
      simd::Vec<decltype(tag)> keys;
      simd::LoadInterleaved2(tag, reinterpret_cast<const uint32_t*>(edge), lanes, keys);
      const auto is_edge = simd::FirstN(tag, end - edge);
      auto is_selected = simd::And(is_edge, simd::Eq(keys, simd::Set(tag, key)));
      if (!source_class.contains_all()) {
        const auto offsets = simd::Sub(simd::Mul(lanes, simd::Set(tag, get_class_key(1))),
                                       simd::Set(tag, source_class.first_key));
        is_selected = simd::And(
            is_selected, simd::Le(offsets, simd::Set(tag, source_class.last_key - source_class.first_key)));
      }
      count += simd::CompressStore(lanes, is_selected, tag, sources.data() + count_stored());
      lane_count = simd::CountTrue(tag, simd::And(is_edge, simd::Le(keys, simd::Set(tag, key))));
    }
    return edge;
  }
  size_t count_stored() const { return std::min(count, sources.size()); }

  VertexClass source_class;
  std::span<Vertex> sources;  // padded
  size_t count = 0;
};

HWY_INLINE const LayerEdge* skip_lower_keys(const LayerEdge* edge, const LayerEdge* end, uint32_t key) {
  constexpr ptrdiff_t kStep = 16;
  while (end - edge > kStep && get_high_half(edge[kStep]) < key) edge += kStep;
  return edge;
}

// `edges` are the meeting edges of the set's heads and tails. The columns of `set` are as large as they may
// become. Returns the number of references.
size_t merge_edges(const Slice& part, std::array<std::span<const LayerEdge>, 2> edges,
                   CycleGraph::PairingSet& set, std::array<Array<uint32_t>, 2>& list_ends) {
  SourceCollector heads{part.get_class(kForward, set.depths[kForward]), set.entries[kForward]};
  SourceCollector tails{part.get_class(kBackward, set.depths[kBackward]), set.entries[kBackward]};
  const LayerEdge* const head_end = std::to_address(edges[kForward].end());
  const LayerEdge* const tail_end = std::to_address(edges[kBackward].end());
  for (const LayerEdge *head = edges[kForward].data(), *tail = edges[kBackward].data();
       head != head_end && tail != tail_end;) {
    const uint32_t key = get_high_half(std::max(*head, *tail));
    const std::pair old_counts(heads.count, tails.count);
    head = heads.collect_list(skip_lower_keys(head, head_end, key), head_end, key);
    tail = tails.collect_list(skip_lower_keys(tail, tail_end, key), tail_end, key);
    if (heads.count == old_counts.first || tails.count == old_counts.second ||
        !part.has_meeting_residue(get_class_vertex(key))) {
      std::tie(heads.count, tails.count) = old_counts;
      continue;
    }
    set.meetings.push_back(get_class_vertex(key));
    list_ends[kForward].push_back(heads.count);
    list_ends[kBackward].push_back(tails.count);
  }
  set.entries[kForward].resize(heads.count_stored());
  set.entries[kBackward].resize(tails.count_stored());
  return heads.count + tails.count;
}

// The same for the predecessors of a layer's entries. A list that would be empty gets `start`.
size_t look_up_edges(const EdgeIndex& index, VertexClass source_class, Vertex start, CycleGraph::Layer& layer,
                     Array<uint32_t>& list_ends, bool& has_empty_list) {
  constexpr size_t kPrefetchDistance = 24;
  const std::span<const Vertex> vertices = layer.vertices;
  const std::span edges = index.edges;
  list_ends.assign(vertices.size() + 2 * kPrefetchDistance, 0);
  uint32_t* const offsets = list_ends.data();  // at first in `first_edges`, and then in `edges`
  for (size_t i = 0; i < vertices.size(); ++i) offsets[i] = index.get_bucket(get_class_key(vertices[i]));
  for (size_t i = 0; i < vertices.size(); ++i) {
    __builtin_prefetch(&index.first_edges[offsets[i + 2 * kPrefetchDistance]]);
    offsets[i] = index.first_edges[offsets[i]];
  }
  SourceCollector collector{source_class, layer.predecessors};
  for (size_t i = 0; i < vertices.size(); ++i) {
    __builtin_prefetch(edges.data() + offsets[i + kPrefetchDistance]);
    __builtin_prefetch(edges.data() + offsets[i + kPrefetchDistance] +
                       kArrayPaddingBytes / sizeof(LayerEdge) - 1);
    __builtin_prefetch(edges.data() + offsets[i + kPrefetchDistance / 3]);  // in case the first was dropped
    const size_t old_count = collector.count;
    if (!edges.empty())
      collector.collect_list(edges.data() + offsets[i], std::to_address(edges.end()),
                             get_class_key(vertices[i]));
    if (collector.count == old_count) [[unlikely]] {
      layer.predecessors[collector.count_stored()] = start;
      ++collector.count;
      has_empty_list = true;
    }
    offsets[i] = collector.count;
  }
  list_ends.resize(vertices.size());
  layer.predecessors.resize(collector.count_stored());
  return collector.count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(merge_edges);
HWY_EXPORT(look_up_edges);

void EdgeIndex::assign_edges(std::span<LayerEdge> unsorted_edges) {
  constexpr size_t kEdgesPerBucket = 3;
  sort_by_high_half(unsorted_edges);
  edges = unsorted_edges;
  first_key = edges.empty() ? 0 : get_high_half(edges[0]);
  key_span = edges.empty() ? 0 : get_high_half(edges.back()) - first_key;
  first_edges.assign(edges.size() / kEdgesPerBucket + 1, edges.size());
  scale = (first_edges.size() << 32) / (uint64_t{key_span} + 1);
  for (size_t i = edges.size(); i-- > 0;) first_edges[get_bucket(get_high_half(edges[i]))] = i;
}

std::span<const LayerEdge> EdgeIndex::find_two_edges(Vertex target) const {
  const uint32_t key = get_class_key(target);
  const std::span rest = edges.subspan(first_edges[get_bucket(key)]);
  size_t size = 1;  // The bucket may begin with the edges into a hub.
  while (size < rest.size() && get_high_half(rest[size]) < key) size *= 2;
  const std::span found(std::ranges::lower_bound(rest.first(std::min(size, rest.size())), pack_key(key, 0)),
                        rest.end());
  return found.first(std::ranges::count(found.first(std::min<size_t>(found.size(), 2)), key, get_high_half));
}

std::span<const LayerEdge> GraphBuilder::find_meeting_edges(const Slice& part, Direction side,
                                                            unsigned depth) const {
  const auto keys = part.find_meeting_class(side, depth);
  if (!keys) return {};
  const Array<LayerEdge>& edges = (*edges_)[side][depth].meeting_edges;
  return {std::ranges::lower_bound(edges, pack_key(keys->first_key, 0)),
          std::ranges::upper_bound(edges, pack_key(keys->last_key, UINT32_MAX))};
}

// Where a hub's neighbors pay it back, much of a layer only returns to the sole predecessors of its sources.
// The parts of such layers would multiply, so if a sample finds one, those edges are removed from its side.
void GraphBuilder::assign_side(Direction side, unsigned side_depth, bool removes_edges) {
  constexpr size_t kSampleSize = 8;
  for (unsigned depth = 1; depth <= side_depth; ++depth) {
    auto& [meeting_edges, inner_edges] = (*edges_)[side][depth];
    Vertex source = kNoVertex;
    std::span<const LayerEdge> previous;  // into `source`
    const auto is_removable = [&](LayerEdge edge) {
      if (get_source(edge) != source)
        previous = inner_edges_[side][depth - 1].find_two_edges(source = get_source(edge));
      return previous.empty() || (previous.size() == 1 && get_source(previous[0]) == get_target(edge));
    };
    for (Array<LayerEdge>* edges : {&meeting_edges, &inner_edges}) {
      if (depth > 2 && removes_edges) {
        edges->resize(edges->size() - std::ranges::remove_if(*edges, is_removable).size());
      } else if (const size_t stride = edges->size() / kSampleSize; depth > 2 && stride >= kSampleSize) {
        size_t count = 0;
        for (size_t i = 0; i < kSampleSize; ++i) count += is_removable((*edges)[i * stride]);
        if (4 * count >= kSampleSize) return assign_side(side, side_depth, /*removes_edges=*/true);
      }
    }
    sort_by_high_half(meeting_edges);
    if (depth > 1) inner_edges_[side][depth].assign_edges(inner_edges);
  }
}

void GraphBuilder::assign_edges(const Slice& slice, PrunedEdges& edges) {
  edges_ = &edges;
  for (const Direction side : kDirections) assign_side(side, slice.depths[side], /*removes_edges=*/false);
}

// A few vertices of every column are kept, by which an oversized part can be divided.
void GraphBuilder::reserve_column(Array<Reference>& column, size_t count) const {
  column.resize(std::min(count, 2 + reference_count_max_ - std::min(reference_count_, reference_count_max_)));
}

void GraphBuilder::add_pairings(const Slice& part, unsigned length, CycleGraph& graph) {
  const std::array<unsigned, 2> lengths = cut_cycle(part, length);
  const std::array edges = {find_meeting_edges(part, kForward, lengths[kForward]),
                            find_meeting_edges(part, kBackward, lengths[kBackward])};
  if (edges[kForward].empty() || edges[kBackward].empty()) return;
  CycleGraph::PairingSet& set =
      graph.pairing_sets[graph.find_or_add_pairing_set({lengths[kForward] - 1, lengths[kBackward] - 1})];
  for (const Direction side : kDirections) {
    reserve_column(set.entries[side], edges[side].size());
    pairing_ends_[length][side].clear();
  }
  reference_count_ += HWY_DYNAMIC_DISPATCH(merge_edges)(part, edges, set, pairing_ends_[length]);
  if (length == 2) {  // Only these meeting vertices include the start vertex.
    const size_t self_loop_count = std::ranges::remove(set.meetings, part.start).size();
    graph.self_loops.assign(request_.min_length() <= 1 ? self_loop_count : 0, 0);
    set.meetings.resize(request_.max_length() >= 2 ? set.meetings.size() - self_loop_count : 0);
  }
  set.start_indexes.assign(set.meetings.size(), 0);
  for (const Direction side : kDirections) {
    if (set.depths[side] == 0) set.entries[side].assign(set.meetings.size(), kListEndFlag);
  }
}

void GraphBuilder::add_entries(const Slice& part, Direction side, unsigned depth, CycleGraph& graph) {
  std::array<std::span<Reference>, kCycleLengthMax> columns;
  std::array<std::span<const uint32_t>, kCycleLengthMax> list_ends;
  size_t count = 0;
  for (CycleGraph::PairingSet& set : graph.pairing_sets) {
    columns[count] = set.entries[side];
    list_ends[count] = pairing_ends_[set.get_cycle_length()][side];
    count += set.depths[side] == depth && !set.meetings.empty();
  }
  if (depth + 1 < part.depths[side]) {
    columns[count] = graph.layers[side][depth + 1].predecessors;
    list_ends[count++] = predecessor_ends_;
  }
  CycleGraph::Layer& layer = graph.layers[side][depth];
  layer.vertices = number_vertices(std::span(columns).first(count));
  for (size_t i = 0; i < count && reference_count_ <= reference_count_max_; ++i) {
    for (const uint32_t end : list_ends[i]) columns[i][end - 1] |= kListEndFlag;
  }
  if (depth == 1) return layer.predecessors.assign(layer.vertices.size(), kListEndFlag);
  const EdgeIndex& index = inner_edges_[side][depth];
  reserve_column(layer.predecessors, index.edges.size() + layer.vertices.size());
  reference_count_ += HWY_DYNAMIC_DISPATCH(look_up_edges)(index, part.get_class(side, depth - 1), part.start,
                                                          layer, predecessor_ends_, has_unreachable_entries_);
}

double GraphBuilder::build_graph(const Slice& part, CycleGraph& graph) {
  reference_count_ = 0;
  has_unreachable_entries_ = false;
  graph.clear();
  graph.add_start(part.start);
  for (unsigned length = std::max(request_.min_length(), 2U); length <= part.get_position_count() + 1;
       ++length)
    add_pairings(part, length, graph);
  for (const Direction side : kDirections) {
    for (unsigned depth = part.depths[side] - 1; depth > 0 && reference_count_ > 0; --depth) {
      add_entries(part, side, depth, graph);
      ComputePool::run_pending_jobs();
    }
  }
  return static_cast<double>(reference_count_) / static_cast<double>(reference_count_max_);
}

}  // namespace roundtrip
#endif
