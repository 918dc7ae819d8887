// Compares a search with brute force, and generates inputs for that.
#pragma once

#include <gtest/gtest.h>

#include <random>

#include "graph/digest.h"
#include "search/slice.h"
#include "search_fixture.h"

namespace roundtrip {

// Plain depth-first search with no pruning, from each cycle's lowest vertex.
inline std::vector<Cycle> list_cycles_by_brute_force(const EdgeSet& edges, Vertex vertex_count,
                                                     const SearchOptions& options) {
  std::vector<Cycle> cycles;
  std::vector<Vertex> path;
  const std::function<void(Vertex)> visit = [&](Vertex vertex) {
    path.push_back(vertex);
    for (auto edge = edges.lower_bound({vertex, path[0]}); edge != edges.end() && edge->first == vertex;
         ++edge) {
      if (edge->second == path[0] && path.size() >= options.min_length) {
        Cycle& cycle = cycles.emplace_back();
        std::ranges::transform(path, std::back_inserter(cycle), get_test_account);
        std::ranges::rotate(cycle, std::ranges::min_element(cycle, {}, [](const std::string& account) {
                              return std::pair(account.size(), account);
                            }));
      } else if (path.size() < options.max_length && std::ranges::count(path, edge->second) == 0) {
        visit(edge->second);
      }
    }
    path.pop_back();
  };
  for (Vertex start = 0; start < vertex_count; ++start) visit(start);
  std::ranges::sort(cycles);
  return cycles;
}

inline CycleTotals compute_totals(const std::vector<Cycle>& cycles) {
  CycleTotals totals;
  for (const Cycle& cycle : cycles) {
    uint64_t edge_sum = 0;
    for (size_t i = 0; i < cycle.size(); ++i) {
      edge_sum += digest_edge(digest_account(AccountView::parse_text(cycle[i])),
                              digest_account(AccountView::parse_text(cycle[(i + 1) % cycle.size()])));
    }
    add_cycles(totals, cycle.size(), 1, mix_bits(edge_sum));
  }
  return totals;
}

inline SearchOutcome expect_exact_search(const EdgeSet& edges, Vertex vertex_count,
                                         const SearchOptions& options) {
  const std::vector<Cycle> expected = list_cycles_by_brute_force(edges, vertex_count, options);
  SearchOutcome outcome = search_graph(edges, vertex_count, options);
  EXPECT_EQ(outcome.cycles.size(), expected.size());
  EXPECT_TRUE(outcome.cycles == expected);
  EXPECT_EQ(outcome.reported_totals.DebugString(), compute_totals(expected).DebugString());
  EXPECT_EQ(outcome.stored_totals.DebugString(), outcome.reported_totals.DebugString());
  return outcome;
}

// Some edges start or end at one of three hubs, which have arbitrary ranks.
inline EdgeSet make_random_graph(std::mt19937_64& random, Vertex vertex_count, size_t edge_count) {
  const uint64_t hub_seed = random();
  const auto draw_vertex = [&] {
    return static_cast<Vertex>((random() % 5 == 0 ? mix_bits(hub_seed + random() % 3) : random()) %
                               vertex_count);
  };
  EdgeSet edges;
  for (size_t i = 0; i < edge_count; ++i) {
    const Vertex source = draw_vertex();
    const Vertex target = draw_vertex();
    edges.emplace(source, target);
    if (random() % 8 == 0) edges.emplace(target, source);
  }
  return edges;
}

// Memory so small that batches are cut, starts are sliced and slices are split again.
inline constexpr size_t kTinyMemoryBytes = 6000;

// Slices for every start of `edges`, whatever the planner would choose.
inline std::vector<SearchTask> make_slices(const EdgeSet& edges, unsigned max_length, unsigned seed) {
  const unsigned position_count = std::max(max_length, 2U) - 1;
  std::set<Vertex> starts;
  for (const auto& [source, target] : edges) starts.insert(source);
  std::vector<SearchTask> tasks;
  for (const Vertex start : starts) {
    const unsigned forward_depth = 1 + (seed + start) % position_count;
    const Slice whole{start, {forward_depth, position_count + 1 - forward_depth}};
    for (const Slice& half : whole.split_evenly((seed / 2 + start) % position_count, 2)) {
      for (const Slice& slice : half.split_evenly(seed / 3 % position_count, 1 + seed / 12))
        tasks.push_back(slice.to_task());
    }
  }
  return tasks;
}

}  // namespace roundtrip
