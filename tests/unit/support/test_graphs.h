// Graph families for the tests of the SCC and partition phases, their shards, and a sequential oracle.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "graph/shard.h"

namespace roundtrip {

struct TestGraph {
  uint32_t vertex_count = 0;
  std::vector<std::pair<uint32_t, uint32_t>> edges;  // (source, target); may repeat
  std::string account_prefix;

  // Distinct IDs whose order is unrelated to the vertex numbers; every third is not an integer.
  std::string make_account_id(uint32_t vertex) const {
    const uint32_t number = vertex * 2654435761u;
    return account_prefix + (vertex % 3 == 2 ? fmt::format("x{:x}", number) : std::to_string(number));
  }
  void add_two_way_edge(uint32_t first, uint32_t second) {
    edges.emplace_back(first, second);
    edges.emplace_back(second, first);
  }
  // Adds a disjoint copy of `other`, and returns the number of its vertex 0.
  uint32_t append_graph(const TestGraph& other) {
    for (const auto& [source, target] : other.edges) {
      edges.emplace_back(vertex_count + source, vertex_count + target);
    }
    return std::exchange(vertex_count, vertex_count + other.vertex_count);
  }
};

// Skewed graphs draw low vertex numbers far more often.
inline TestGraph make_random_graph(uint32_t vertex_count, size_t edge_count, uint64_t seed,
                                   bool is_skewed = false) {
  std::mt19937_64 random(seed);
  const auto draw_vertex = [&] {
    const uint64_t bound = is_skewed ? random() % vertex_count + 1 : vertex_count;
    return static_cast<uint32_t>(random() % bound);
  };
  TestGraph graph{vertex_count};
  while (graph.edges.size() < edge_count) graph.edges.push_back({draw_vertex(), draw_vertex()});
  return graph;
}

enum class Links : uint8_t { kNone, kOneWay, kTwoWay, kAlternating };

// Vertex row * width + column. `lengthwise` links consecutive rows and `crosswise` consecutive columns;
// alternating links reverse on odd columns or rows. A closed grid also links the last row to the first.
inline TestGraph make_grid(uint32_t length, uint32_t width, Links lengthwise, Links crosswise,
                           bool is_closed = false) {
  TestGraph graph{length * width};
  const auto add_link = [&](Links links, uint32_t first, uint32_t second, uint32_t line) {
    if (links == Links::kAlternating && line % 2 != 0) std::swap(first, second);
    if (links != Links::kNone) graph.edges.emplace_back(first, second);
    if (links == Links::kTwoWay) graph.edges.emplace_back(second, first);
  };
  for (uint32_t vertex = 0; vertex < graph.vertex_count; ++vertex) {
    if (is_closed || vertex + width < graph.vertex_count) {
      add_link(lengthwise, vertex, (vertex + width) % graph.vertex_count, vertex % width);
    }
    if ((vertex + 1) % width != 0) add_link(crosswise, vertex, vertex + 1, vertex / width);
  }
  return graph;
}

// Copies of `link`, each with an edge from its last vertex to the first vertex of the next.
inline TestGraph make_chain(const TestGraph& link, uint32_t link_count, bool is_closed = false) {
  TestGraph graph;
  for (uint32_t i = 0; i < link_count; ++i) {
    const uint32_t first = graph.append_graph(link);
    if (i > 0) graph.edges.emplace_back(first - 1, first);
  }
  if (is_closed) graph.edges.emplace_back(graph.vertex_count - 1, 0);
  return graph;
}

inline TestGraph make_clique(uint32_t vertex_count) {
  TestGraph graph{vertex_count};
  for (uint32_t first = 0; first < vertex_count; ++first) {
    for (uint32_t second = 0; second < first; ++second) graph.add_two_way_edge(first, second);
  }
  return graph;
}

// Kosaraju's algorithm, so that it shares nothing with the product. Returns each vertex's component, named by
// one of its vertices.
inline std::vector<uint32_t> find_expected_components(const TestGraph& graph) {
  std::vector<std::vector<uint32_t>> successors(graph.vertex_count);
  std::vector<std::vector<uint32_t>> predecessors(graph.vertex_count);
  for (const auto& [source, target] : graph.edges) {
    successors[source].push_back(target);
    predecessors[target].push_back(source);
  }
  // Consumes `rows`, and returns the newly visited vertices in postorder.
  const auto search_depth_first = [](auto& rows, std::vector<bool>& is_visited, uint32_t root) {
    std::vector<uint32_t> postorder;
    std::vector<uint32_t> stack;
    if (!is_visited[root]) stack.push_back(root);
    while (!stack.empty()) {
      is_visited[stack.back()] = true;
      std::vector<uint32_t>& row = rows[stack.back()];
      if (row.empty()) {
        postorder.push_back(stack.back());
        stack.pop_back();
        continue;
      }
      if (!is_visited[row.back()]) stack.push_back(row.back());
      row.pop_back();
    }
    return postorder;
  };
  std::vector<uint32_t> order;
  std::vector<bool> is_visited(graph.vertex_count);
  for (uint32_t root = 0; root < graph.vertex_count; ++root) {
    for (const uint32_t vertex : search_depth_first(successors, is_visited, root)) order.push_back(vertex);
  }
  std::vector<uint32_t> components(graph.vertex_count);
  is_visited.assign(graph.vertex_count, false);
  for (auto root = order.rbegin(); root != order.rend(); ++root) {
    for (const uint32_t vertex : search_depth_first(predecessors, is_visited, *root))
      components[vertex] = *root;
  }
  return components;
}

// Writes the shards as the ingest phase would.
inline std::vector<GraphShard> write_shards(const TestGraph& graph, uint32_t shard_count, BlobAccess& blobs) {
  const VertexNumbering numbering(shard_count);
  std::vector<std::unique_ptr<ShardWriter>> writers;
  for (uint32_t shard = 0; shard < shard_count; ++shard)
    writers.push_back(std::make_unique<ShardWriter>(blobs, shard));
  std::vector<uint32_t> account_counts(shard_count);
  std::vector<Vertex> vertices;
  for (uint32_t vertex = 0; vertex < graph.vertex_count; ++vertex) {
    const std::string id = graph.make_account_id(vertex);
    const AccountView account = AccountView::parse_text(id);
    const auto shard = static_cast<uint32_t>(select_bucket(account.compute_hash(), shard_count));
    writers[shard]->append_account(account);
    vertices.push_back(numbering.make_vertex(account_counts[shard]++, shard));
  }
  std::vector<std::pair<Vertex, Vertex>> in_edges;
  for (const auto& [source, target] : graph.edges) in_edges.emplace_back(vertices[target], vertices[source]);
  std::ranges::sort(in_edges);
  in_edges.erase(std::unique(in_edges.begin(), in_edges.end()), in_edges.end());
  for (const auto& [target, source] : in_edges) {
    writers[numbering.get_shard(target)]->append_in_edges(
        {{make_in_edge_key(numbering.get_local_index(target), source)}});
  }
  std::vector<GraphShard> shards;
  for (const auto& writer : writers) shards.push_back(writer->finish());
  return shards;
}

}  // namespace roundtrip
