// The graph of scc/order_refinement.h. A vertex is its position in a total order, and each worker has the
// in-edges of one range of positions. The vertices are renumbered whenever the order changes.
#pragma once

#include <algorithm>
#include <vector>

#include "scc/worker.h"

namespace roundtrip {

class VertexRanges {
 public:
  // Collective. The calling worker gets `row_count` vertices.
  VertexRanges(Exchange& exchange, uint32_t row_count);

  Vertex get_first_vertex(uint32_t worker_index) const { return first_vertices_[worker_index]; }
  Vertex get_vertex(uint32_t index) const { return first_vertex_ + index; }
  Vertex get_vertex(VertexLocation location) const {
    return first_vertices_[location.worker_index] + location.index;
  }
  bool is_local(Vertex vertex) const { return get_index(vertex) < row_count_; }
  // Of a local vertex.
  uint32_t get_index(Vertex vertex) const { return vertex - first_vertex_; }

  VertexLocation locate_vertex(Vertex vertex) const {
    uint32_t worker_index = first_workers_[vertex >> bucket_bits_];
    while (vertex >= first_vertices_[worker_index + 1]) ++worker_index;
    return {worker_index, vertex - first_vertices_[worker_index]};
  }

 private:
  Vertex first_vertex_;
  uint32_t row_count_;
  std::vector<Vertex> first_vertices_;  // one per worker, and then the vertex count
  // The owner of the first vertex of each bucket of 2^bucket_bits_ vertices.
  std::vector<uint32_t> first_workers_;
  unsigned bucket_bits_;
};

struct OrderedGraph {
  VertexRanges ranges;
  Adjacency in_edges;
  // By local index: the vertex of SccWorker::numbering for which the row stands.
  Array<Vertex> identities;

  uint32_t get_row_count() const { return static_cast<uint32_t>(identities.size()); }
  // The rows without edges weigh nothing, because sort_rows drops them.
  uint64_t get_row_weight(uint32_t index) const {
    const uint32_t degree = in_edges.get_degree(index);
    return degree == 0 ? 0 : degree + kEdgesPerRowWeight;
  }
};

// Collective. Orders the vertices of SccWorker::numbering by worker and local index. It drops self-loops, and
// the vertices without in-edges, which after the core's contraction are usually nearly all. Throws
// kOutOfMemory.
OrderedGraph make_ordered_graph(SccWorker& worker, Adjacency in_edges);

// For a result of make_ordered_graph: by the worker's local index, the vertex in `graph`, or kNoVertex.
Array<Vertex> list_row_vertices(const SccWorker& worker, const OrderedGraph& graph);

// Collective. If no edge crosses a position in descending order, the edges that cross it are on no cycle.
void remove_cut_edges(SccWorker& worker, OrderedGraph& graph);

}  // namespace roundtrip
