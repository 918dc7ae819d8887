#include "scc/ordered_graph.h"

#include <bit>

#include "exchange/all_to_all.h"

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

OrderedGraph make_ordered_graph(SccWorker& worker, Adjacency in_edges) {
  OrderedGraph graph{VertexRanges(worker.exchange, worker.row_count), std::move(in_edges),
                     Array<Vertex>(worker.row_count)};
  for (uint32_t index = 0; index < worker.row_count; ++index)
    graph.identities[index] = worker.get_vertex(index);
  graph.in_edges.compact_rows([&](uint32_t index, std::span<Vertex> row) {
    for (Vertex& source : row) source = graph.ranges.get_vertex(worker.locate_vertex(source));
    return std::remove(row.begin(), row.end(), graph.ranges.get_vertex(index)) - row.begin();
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
