#include "search/messages/path_store.h"

#include <numeric>

#include "base/divider.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

// An exponential search, because the result is usually near `first`.
const LayerEdge* find_lower_bound(const LayerEdge* first, const LayerEdge* end, LayerEdge value) {
  constexpr ptrdiff_t kScanSize = 8;
  if (end - first > kScanSize && first[kScanSize] >= value)
    return first + std::count_if(first, first + kScanSize, [&](LayerEdge edge) { return edge < value; });
  ptrdiff_t step = kScanSize;
  for (; step < end - first && first[step] < value; step *= 2) first += step;
  return std::lower_bound(first, first + std::min(step, end - first), value);
}

void sort_by_owner(Array<LayerEdge>& edges, const Divider& owners) {
  if (edges.size() < 2 || owners.get_divisor() == 1) return;
  Array<uint32_t> offsets(owners.get_divisor(), 0);
  for (const LayerEdge edge : edges) ++offsets[owners.get_remainder(get_target(edge))];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  Array<LayerEdge> sorted(edges.size());
  for (const LayerEdge edge : edges) sorted[offsets[owners.get_remainder(get_target(edge))]++] = edge;
  edges = std::move(sorted);
}

// Whether dividing the targets of `edges` would leave most of them in one part.
bool has_few_targets(std::span<const LayerEdge> edges) {
  constexpr size_t kSampleSize = 64;
  Array<uint32_t> targets;
  for (size_t i = 0; i < edges.size(); i += 1 + edges.size() / kSampleSize)
    targets.push_back(get_high_half(edges[i]));
  const size_t sample_size = targets.size();
  sort_unique_keys(targets);
  return targets.size() <= 1 + sample_size / 8;
}

}  // namespace

PathStore::PathStore(PathContext& context, const Slice& slice, bool has_one_start)
    : context_(context), slice_(slice), has_one_start_(has_one_start) {
  for (const Direction side : kDirections) sides_[side].resize(slice.depths[side] + 1);
}

size_t PathStore::receive_edges(const SearchRecord& record) {
  Depth& state = sides_[record.tag.side][record.tag.depth];
  Array<LayerEdge>& edges =
      record.tag.kind == RecordKind::kInnerEdges ? state.inner_edges : state.meeting_edges;
  const size_t bytes = edges.size_bytes();
  record.append_edges(context_.partition.layout, edges);
  return edges.size_bytes() - bytes;
}

// Paths from different senders may share edges.
void PathStore::sort_inner_edges(Direction side) {
  for (Depth& state : sides_[side]) {
    if (state.sorted_count == state.inner_edges.size()) continue;
    sort_unique_keys(state.inner_edges);
    state.inner_edges.shrink_to_fit();
    state.sorted_count = state.inner_edges.size();
  }
}

// The selection has the last edges of some paths as its meeting edges. Adds their other edges.
void PathStore::select_inner_edges(const Slice& part, Direction side, unsigned last_depth) {
  auto& layers = context_.selection[side];
  Array<uint32_t>& keys = context_.class_keys;
  layers[last_depth].inner_edges.clear();
  for (unsigned depth = last_depth - 1; depth > 0; --depth) {
    Array<LayerEdge>& selected = layers[depth].inner_edges;
    selected.clear();
    if (!has_inner_edges(depth)) break;
    keys.clear();
    for (const std::span<const LayerEdge> list : layers[depth + 1].get_lists())
      std::ranges::transform(list, keys.extend(list.size()),
                             [](LayerEdge edge) { return get_class_key(get_source(edge)); });
    if (keys.size() > 1) sort_unique_keys(keys);
    const VertexClass source_class = part.get_class(side, depth - 1);
    const Array<LayerEdge>& edges = sides_[side][depth].inner_edges;
    for (const LayerEdge* edge = edges.begin(); const uint32_t key : keys) {
      for (edge = find_lower_bound(edge, edges.end(), pack_key(key, 0));
           edge != edges.end() && get_high_half(*edge) == key; ++edge) {
        if (source_class.contains(get_source(*edge))) selected.push_back(*edge);
      }
    }
  }
}

// `kind` is that of the paths' last edges.
void PathStore::send_selection(const Slice& part, Direction side, unsigned last_depth, RecordKind kind,
                               uint32_t destination, RecordSender& sender) {
  const bool is_local = destination == context_.partition.index;
  if (!is_local) select_inner_edges(part, side, last_depth);
  for (unsigned depth = 1; depth <= last_depth; ++depth) {
    const PrunedLayer& layer = context_.selection[side][depth];
    if (Depth& state = sides_[side][depth]; is_local) {
      (kind == RecordKind::kInnerEdges ? state.inner_edges : state.meeting_edges).append(layer.meeting_edges);
    } else {
      sender.send_edges(destination, make_record_tag(kind, side, depth), layer.meeting_edges);
      sender.send_edges(destination, make_record_tag(RecordKind::kInnerEdges, side, depth),
                        layer.inner_edges);
    }
  }
}

// Consumes the own edges of `kind` up to `last_depth`.
void PathStore::send_to_owners(Direction side, unsigned last_depth, RecordKind kind, RecordSender& sender) {
  const Divider owners(context_.partition.layout.partition_count());
  const auto get_owner = [&](LayerEdge edge) { return owners.get_remainder(get_target(edge)); };
  const auto list = kind == RecordKind::kInnerEdges ? &OwnEdges::inner_edges : &OwnEdges::meeting_edges;
  std::array<std::span<const LayerEdge>, kCycleLengthMax> unsent;
  for (unsigned depth = 1; depth <= last_depth; ++depth) {
    sort_by_owner(sides_[side][depth].own.*list, owners);
    unsent[depth] = sides_[side][depth].own.*list;
  }
  sort_inner_edges(side);
  while (true) {
    uint32_t owner = UINT32_MAX;
    for (unsigned depth = 1; depth <= last_depth; ++depth) {
      if (!unsent[depth].empty()) owner = std::min(owner, get_owner(unsent[depth][0]));
    }
    if (owner == UINT32_MAX) break;
    for (unsigned depth = 1; depth <= last_depth; ++depth) {
      const size_t count =
          std::ranges::upper_bound(unsent[depth], owner, {}, get_owner) - unsent[depth].begin();
      context_.selection[side][depth].meeting_edges = Array<LayerEdge>(unsent[depth].first(count));
      unsent[depth] = unsent[depth].subspan(count);
    }
    send_selection(slice_, side, last_depth, kind, owner, sender);
  }
  for (unsigned depth = 1; depth <= last_depth; ++depth) sides_[side][depth].own.*list = {};
}

void PathStore::extend_paths(Direction side, unsigned depth, RecordSender& sender) {
  if (!sides_[side][depth].own.inner_edges.empty())
    send_to_owners(side, depth, RecordKind::kInnerEdges, sender);
}

// A slice with a meeting residue is what one owner could not join in time, so all workers share it: by
// meeting vertex, or if that is one hub, by the vertex at the least divided position.
std::vector<Slice> PathStore::divide_among_workers() const {
  unsigned position = Slice::kMeetingPosition;
  if (slice_.classes[position].get_key_count() == 1) {
    for (unsigned other = 1; other < slice_.get_position_count(); ++other) {
      if (slice_.classes[other].get_key_count() >= slice_.classes[position].get_key_count()) position = other;
    }
  }
  return slice_.split_evenly(position, context_.partition.layout.partition_count());
}

void PathStore::send_half_paths(RecordSender& sender) {
  if (slice_.meeting_modulus == 1) {
    for (const Direction side : kDirections)
      send_to_owners(side, slice_.depths[side], RecordKind::kMeetingEdges, sender);
    return;
  }
  for (const Direction side : kDirections) {
    sort_inner_edges(side);
    for (uint32_t worker = 0; const Slice& part : divide_among_workers()) {
      for (unsigned depth = 1; depth <= part.depths[side]; ++depth) {
        Array<LayerEdge>& selected = context_.selection[side][depth].meeting_edges;
        selected.clear();
        const std::optional<VertexClass> targets = part.find_meeting_class(side, depth);
        std::ranges::copy_if(sides_[side][depth].own.meeting_edges, std::back_inserter(selected),
                             [&](LayerEdge edge) {
                               return targets && targets->contains(get_target(edge)) &&
                                      part.get_class(side, depth - 1).contains(get_source(edge));
                             });
      }
      send_selection(part, side, part.depths[side], RecordKind::kMeetingEdges, worker++, sender);
    }
    for (Depth& state : sides_[side]) state.own.meeting_edges = {};
  }
}

void PathStore::write_cycles() {
  const auto is_empty = [](const Depth& state) { return state.meeting_edges.empty(); };
  if (std::ranges::all_of(sides_[kForward], is_empty) || std::ranges::all_of(sides_[kBackward], is_empty))
    return;
  Slice own_slice = slice_;
  if (slice_.meeting_modulus == 1) {
    own_slice.meeting_modulus = context_.partition.layout.partition_count();
    own_slice.meeting_residue = context_.partition.index;
  } else {
    own_slice = divide_among_workers().at(context_.partition.index);
  }
  PrunedEdges edges;
  for (const Direction side : kDirections) {
    sort_inner_edges(side);
    for (unsigned depth = 1; depth <= slice_.depths[side]; ++depth)
      edges[side][depth] = {std::move(sides_[side][depth].meeting_edges),
                            std::move(sides_[side][depth].inner_edges)};
  }
  has_one_start_ ? context_.joiner.write_cycles(own_slice, edges)
                 : context_.joiner.write_starts(own_slice, edges);
}

size_t PathStore::get_memory_bytes() const {
  size_t count = 0;
  for (const std::vector<Depth>& side : sides_) {
    for (const Depth& state : side)
      count += state.own.meeting_edges.size() + state.own.inner_edges.size() + state.meeting_edges.size() +
               state.inner_edges.size();
  }
  return count * sizeof(LayerEdge);
}

void PathStore::raise_weights(PositionWeights& weights) const {
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= slice_.depths[side]; ++depth) {
      const auto add_list = [&](std::span<const LayerEdge> edges, unsigned target_position) {
        const bool is_fan_in = depth > 1 && has_few_targets(edges);
        raise_weight(weights, is_fan_in ? slice_.get_position(side, depth - 1) : target_position,
                     edges.size());
      };
      const Depth& state = sides_[side][depth];
      for (const auto* edges : {&state.own.meeting_edges, &state.meeting_edges})
        add_list(*edges, Slice::kMeetingPosition);
      for (const auto* edges : {&state.own.inner_edges, &state.inner_edges})
        add_list(*edges, slice_.get_position(side, depth));
    }
  }
}

}  // namespace roundtrip
