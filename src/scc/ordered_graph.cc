#include "scc/ordered_graph.h"

#include <bit>

#include "exchange/all_to_all.h"
#include "scc/fetch.h"

namespace roundtrip {

VertexRanges::VertexRanges(Exchange& exchange, uint32_t row_count)
    : row_count_(row_count), first_vertices_{0} {
  constexpr uint32_t kBucketsPerWorker = 64;
  for (const uint32_t count : gather_values(exchange, row_count)) {
    first_vertices_.push_back(first_vertices_.back() + count);
  }
  first_vertex_ = first_vertices_[exchange.get_worker_index()];
  bucket_bits_ = std::bit_width(first_vertices_.back() / kBucketsPerWorker / exchange.get_worker_count());
  uint32_t worker_index = 0;
  for (uint64_t vertex = 0; vertex < first_vertices_.back(); vertex += uint64_t{1} << bucket_bits_) {
    while (vertex >= first_vertices_[worker_index + 1]) ++worker_index;
    first_workers_.push_back(worker_index);
  }
}

Array<Vertex> list_row_vertices(const SccWorker& worker, const OrderedGraph& graph) {
  Array<Vertex> vertices(worker.row_count, kNoVertex);
  for (uint32_t row = 0; row < graph.get_row_count(); ++row)
    vertices[worker.locate_vertex(graph.identities[row]).index] = graph.ranges.get_vertex(row);
  return vertices;
}

OrderedGraph make_ordered_graph(SccWorker& worker, Adjacency in_edges) {
  Array<Vertex> identities;
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (in_edges.get_degree(index) == 0) continue;
    in_edges.offsets[identities.size()] = in_edges.offsets[index];
    identities.push_back(worker.get_vertex(index));
  }
  in_edges.offsets[identities.size()] = in_edges.neighbors.size();
  in_edges.offsets.resize(identities.size() + 1);
  in_edges.offsets.shrink_to_fit();
  check_weight_capacity(worker.memory, in_edges.neighbors.size() + kEdgesPerRowWeight * identities.size(),
                        worker.context.memory_bytes);
  OrderedGraph graph{VertexRanges(worker.exchange, identities.size()), std::move(in_edges),
                     std::move(identities)};
  translate_vertices(worker, worker, list_row_vertices(worker, graph), graph.in_edges.neighbors);
  graph.in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    const auto is_dropped = [vertex = graph.ranges.get_vertex(index)](Vertex source) {
      return source == vertex || source == kNoVertex;
    };
    return std::ranges::remove_if(row, is_dropped).begin() - row.begin();
  });
  return graph;
}

void remove_cut_edges(SccWorker& worker, OrderedGraph& graph) {
  Vertex local_source_end = 0;
  for (const Vertex source : graph.in_edges.neighbors)
    local_source_end = std::max(local_source_end, source + 1);
  // One more than the highest source of the rows so far.
  Vertex source_end = 0;
  Vertex last_cut = 0;
  const std::vector<Vertex> source_ends = gather_values(worker.exchange, local_source_end);
  for (uint32_t other = 0; other < worker.worker_index; ++other) {
    source_end = std::max(source_end, source_ends[other]);
    if (source_end <= graph.ranges.get_first_vertex(other + 1))
      last_cut = graph.ranges.get_first_vertex(other + 1);
  }
  graph.in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    if (source_end <= graph.ranges.get_vertex(index)) last_cut = graph.ranges.get_vertex(index);
    size_t kept_count = 0;
    for (const Vertex source : row) {
      source_end = std::max(source_end, source + 1);
      row[kept_count] = source;
      kept_count += source >= last_cut ? 1 : 0;
    }
    return kept_count;
  });
}

}  // namespace roundtrip
