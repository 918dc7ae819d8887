#include "scc/tarjan.h"

namespace roundtrip {
namespace {

constexpr uint32_t kUnvisited = 0;
constexpr uint32_t kFinished = UINT32_MAX;

struct Frame {
  uint32_t index;
  uint32_t open_count;  // the open vertices up to this one, which order them as their preorder does
  uint32_t next_edge;
};

}  // namespace

LocalComponents find_local_components(const Adjacency& graph, Vertex first_vertex) {
  const uint32_t row_count = graph.get_row_count();
  Adjacency members{.offsets = Array<uint32_t>(1, 0)};
  Array<uint32_t> low_links(row_count, kUnvisited);
  Array<uint32_t> open_indexes;
  Array<Frame> frames;
  const auto enter_vertex = [&](uint32_t index) {
    open_indexes.push_back(index);
    low_links[index] = static_cast<uint32_t>(open_indexes.size());
    frames.push_back({index, low_links[index], graph.offsets[index]});
  };
  // Returns an unvisited neighbor, whose edge is examined again when it is done, or kNoVertex.
  const auto scan_edges = [&](Frame& frame) {
    uint32_t low_link = low_links[frame.index];
    uint32_t edge = frame.next_edge;
    const uint32_t end = graph.offsets[frame.index + 1];
    for (; edge < end; ++edge) {
      const uint32_t next = graph.neighbors[edge] - first_vertex;
      const uint32_t next_low_link = low_links[next < row_count ? next : frame.index];
      if (next_low_link == kUnvisited) break;
      low_link = std::min(low_link, next_low_link);
    }
    low_links[frame.index] = low_link;
    frame.next_edge = edge;
    return edge < end ? graph.neighbors[edge] - first_vertex : kNoVertex;
  };

  for (uint32_t start = 0; start < row_count; ++start) {
    if (low_links[start] == kUnvisited) enter_vertex(start);
    while (!frames.empty()) {
      if (const uint32_t next = scan_edges(frames.back()); next != kNoVertex) {
        enter_vertex(next);
        continue;
      }
      const Frame frame = frames.back();
      frames.pop_back();
      if (low_links[frame.index] != frame.open_count) continue;
      for (; open_indexes.size() >= frame.open_count; open_indexes.pop_back()) {
        low_links[open_indexes.back()] = kFinished;
        members.neighbors.push_back(open_indexes.back());
      }
      members.offsets.push_back(static_cast<uint32_t>(members.neighbors.size()));
    }
  }
  LocalComponents components{std::move(low_links), std::move(members)};
  for (uint32_t component = 0; component < components.members.get_row_count(); ++component) {
    for (const uint32_t index : components.members.get_row(component))
      components.component_indexes[index] = component;
  }
  return components;
}

}  // namespace roundtrip
