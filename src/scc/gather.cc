#include "scc/gather.h"

#include <numeric>

#include "base/sort.h"
#include "graph/packed_key.h"
#include "scc/tarjan.h"

namespace roundtrip {
namespace {

constexpr uint32_t kRootWorker = 0;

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
  const Adjacency members = find_local_components(graph).members;
  RepresentativeWriter writer(worker);
  for (uint32_t component = 0; component < members.get_row_count(); ++component) {
    const std::span<const uint32_t> indexes = members.get_row(component);
    for (const uint32_t index : indexes.subspan(1))
      writer.set_representative(vertices[index], vertices[indexes[0]]);
  }
  writer.finish();
}

}  // namespace roundtrip
