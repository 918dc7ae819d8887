#include "search/heavy/slice_splitter.h"

#include <optional>

namespace roundtrip {
namespace {

constexpr double kOverflowChildCount = 2;
// The parts of one meeting vertex are on the critical path, so they should seldom need a second split.
constexpr double kMeetingChildCount = 4;

[[noreturn]] void throw_indivisible(const Slice& slice) {
  throw Error(ErrorCode::kOutOfMemory, "the search of one path from rank {} exceeds the worker's memory",
              slice.start);
}

// The meeting vertex that has at least about a quarter of `edges`, if there is one. Halving a class until
// such a vertex is alone would take a run for each bit.
std::optional<Vertex> find_dominant_vertex(std::span<const VertexKey> edges) {
  constexpr size_t kSampleCount = 64;
  if (edges.size() < kSampleCount) return std::nullopt;
  std::array<Vertex, kSampleCount> samples{};
  for (size_t i = 0; i < kSampleCount; ++i)
    samples[i] = get_key_vertex(edges[i * edges.size() / kSampleCount]);
  for (const Vertex vertex : samples) {
    if (static_cast<size_t>(std::ranges::count(samples, vertex)) >= kSampleCount / 4) return vertex;
  }
  return std::nullopt;
}

}  // namespace

std::vector<Slice> split_inner_layers(const SliceLayers& layers) {
  const Slice& slice = layers.slice;
  const SliceSide::Layer* largest = nullptr;
  unsigned position = 0;
  for (const Direction direction : kDirections) {
    const std::vector<SliceSide::Layer>& inner_layers = layers.sides[direction].get_inner_layers();
    for (unsigned depth = 1; depth < inner_layers.size(); ++depth) {
      if (!inner_layers[depth].vertices.is_divisible()) continue;
      if (largest != nullptr && inner_layers[depth].edge_count <= largest->edge_count) continue;
      largest = &inner_layers[depth];
      position = slice.get_position(direction, depth);
    }
  }
  if (largest == nullptr) throw_indivisible(slice);
  return slice.split_class(position, largest->vertices, kOverflowChildCount);
}

std::vector<Slice> split_last_edges(const SliceLayers& layers, const EdgeSpans& edges) {
  const Slice& slice = layers.slice;
  const Direction larger_side = get_larger_side(edges);
  VertexClass meetings = kNoVertices;
  for (const std::span<const VertexKey> side : edges) {
    for (const VertexKey edge : side) meetings.add_vertex(get_key_vertex(edge));
  }
  const unsigned position = slice.get_meeting_position();
  if (!slice.classes[position].is_divisible()) return split_meeting_vertex(layers, edges, larger_side);
  if (!meetings.is_divisible()) return slice.isolate_meeting_vertex(get_key_vertex(edges[larger_side][0]));
  if (const auto dominant = find_dominant_vertex(edges[larger_side]))
    return slice.isolate_meeting_vertex(*dominant);
  return slice.split_class(position, meetings, kOverflowChildCount);
}

// Splits at the divisible position nearest to the meeting vertex.
std::vector<Slice> split_meeting_vertex(const SliceLayers& layers, const EdgeSpans& edges,
                                        Direction larger_side) {
  const Slice& slice = layers.slice;
  Slice single = slice;
  single.classes[slice.get_meeting_position()] =
      VertexClass::from_vertex(get_key_vertex(edges[larger_side][0]));
  for (const Direction direction : {larger_side, get_opposite(larger_side)}) {
    if (slice.get_depth(direction) < 2) continue;
    const unsigned outermost_position = slice.get_position(direction, slice.get_depth(direction) - 1);
    VertexClass sources = kNoVertices;
    for (const VertexKey edge : edges[direction]) {
      if (slice.classes[outermost_position].contains(get_key_value(edge)))
        sources.add_vertex(get_key_value(edge));
    }
    if (sources.is_divisible()) return single.split_class(outermost_position, sources, kMeetingChildCount);
    const std::vector<SliceSide::Layer>& inner_layers = layers.sides[direction].get_inner_layers();
    for (auto depth = static_cast<unsigned>(inner_layers.size() - 1); depth > 0; --depth) {
      if (inner_layers[depth].vertices.is_divisible())
        return single.split_class(slice.get_position(direction, depth), inner_layers[depth].vertices,
                                  kMeetingChildCount);
    }
  }
  throw_indivisible(slice);
}

}  // namespace roundtrip
