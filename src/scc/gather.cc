#include "scc/gather.h"

#include <numeric>

#include "base/sort.h"
#include "graph/packed_key.h"
#include "scc/tarjan.h"

namespace roundtrip {
namespace {

constexpr uint32_t kRootWorker = 0;

struct Assignment {
  uint32_t index;
  Vertex representative;
};

// Returns (target, source) keys on the root, and nothing elsewhere.
Array<uint64_t> gather_edges(SccWorker& worker, Adjacency in_edges) {
  Array<uint64_t> edges;
  Round round(worker.exchange, {handle_records<uint64_t>([&](uint64_t edge) { edges.push_back(edge); })});
  for (uint32_t index = 0; index < in_edges.get_row_count(); ++index) {
    for (const Vertex source : in_edges.get_row(index)) {
      round.send(kRootWorker, pack_key(worker.get_vertex(index), source));
    }
  }
  in_edges = {};
  round.finish();
  return edges;
}

// Numbers the vertices that have in-edges in ascending order, and lists them in `vertices`. The other
// vertices are on no cycle, and their edges are dropped.
Adjacency compact_graph(Array<uint64_t> edges, Array<Vertex>& vertices) {
  sort_keys(edges);
  for (uint64_t& edge : edges) {
    if (vertices.empty() || vertices.back() != get_high_half(edge)) vertices.push_back(get_high_half(edge));
    edge = pack_key(get_low_half(edge), static_cast<uint32_t>(vertices.size() - 1));
  }
  sort_keys(edges);
  Adjacency graph{.offsets = Array<uint32_t>(vertices.size() + 1, 0)};
  size_t source = 0;
  for (const uint64_t edge : edges) {
    while (source < vertices.size() && vertices[source] < get_high_half(edge)) ++source;
    if (source == vertices.size() || vertices[source] != get_high_half(edge)) continue;
    ++graph.offsets[source + 1];
    graph.neighbors.push_back(get_low_half(edge));
  }
  std::inclusive_scan(graph.offsets.begin(), graph.offsets.end(), graph.offsets.begin());
  return graph;
}

}  // namespace

void gather_components(SccWorker& worker, Adjacency in_edges) {
  Array<Vertex> vertices;
  const Adjacency graph = compact_graph(gather_edges(worker, std::move(in_edges)), vertices);
  worker.context.throw_if_cancelled();
  const Array<uint32_t> roots = find_components_sequentially(graph);

  Round round(worker.exchange, {handle_records<Assignment>([&](const Assignment& assignment) {
                worker.representatives[assignment.index] = assignment.representative;
              })});
  for (size_t i = 0; i < vertices.size(); ++i) {
    if (roots[i] == i) continue;
    round.send(worker.numbering.get_shard(vertices[i]),
               Assignment{worker.numbering.get_local_index(vertices[i]), vertices[roots[i]]});
  }
  round.finish();
}

}  // namespace roundtrip
