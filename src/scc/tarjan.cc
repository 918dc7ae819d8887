#include "scc/tarjan.h"

namespace roundtrip {
namespace {

constexpr uint32_t kUnvisited = 0;
constexpr uint32_t kFinished = UINT32_MAX;

struct Frame {
  uint32_t vertex;
  uint32_t preorder;
  uint32_t next_edge;
};

}  // namespace

Array<uint32_t> find_components_sequentially(const Adjacency& graph) {
  Array<uint32_t> roots(graph.get_row_count());
  Array<uint32_t> low_links(graph.get_row_count(), kUnvisited);
  Array<uint32_t> open_vertices;
  Array<Frame> frames;
  uint32_t visited_count = 0;
  const auto enter_vertex = [&](uint32_t vertex) {
    low_links[vertex] = ++visited_count;
    frames.push_back({vertex, visited_count, graph.offsets[vertex]});
    open_vertices.push_back(vertex);
  };
  const auto close_component = [&](uint32_t root) {
    while (low_links[root] != kFinished) {
      roots[open_vertices.back()] = root;
      low_links[open_vertices.back()] = kFinished;
      open_vertices.pop_back();
    }
  };

  for (uint32_t start = 0; start < graph.get_row_count(); ++start) {
    if (low_links[start] == kUnvisited) enter_vertex(start);
    while (!frames.empty()) {
      Frame& frame = frames.back();
      if (frame.next_edge == graph.offsets[frame.vertex + 1]) {
        if (low_links[frame.vertex] == frame.preorder) close_component(frame.vertex);
        frames.pop_back();
      } else if (const uint32_t next = graph.neighbors[frame.next_edge]; low_links[next] == kUnvisited) {
        enter_vertex(next);  // the edge is examined again when `next` is done
      } else {
        low_links[frame.vertex] = std::min(low_links[frame.vertex], low_links[next]);
        ++frame.next_edge;
      }
    }
  }
  return roots;
}

}  // namespace roundtrip
