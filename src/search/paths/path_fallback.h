// For both strategies: decides when the path search (search/paths/path_search.h) replaces the kernel.
//
// It is tried once for a start vertex that is about to be divided. If it succeeds, or if the kernel keeps far
// more edges than its cycles can have, the attempt leaves the rest of its range to a task that prefers the
// path search, whose start vertices share their reduced rows. A cell would have expanded many start vertices
// by then, so it also tries the first few of each range beforehand, and those of a batch that it must divide.
// These decisions affect only speed.
#pragma once

#include "exchange/exchange.h"
#include "search/paths/path_search.h"

namespace roundtrip {

class PathFallback {
 public:
  PathFallback(const SearchRequest& request, GraphReader& reader, const SearchPlanner& planner,
               WorkBudget& budget, BlockBuilder& blocks);

  // Writes all cycles of `slices`, which are disjoint and have one start vertex, or else none.
  bool try_write_cycles(std::span<const Slice> slices);
  // Tries that once instead of in each of about `task_count` tasks, which get the `slices` if it fails. Those
  // are in descending order.
  void write_or_defer_slices(std::span<const Slice> slices, double task_count);
  // For start vertices whose common search does not fit. Writes the cycles of the leading ones while that
  // costs little more than their output, and returns their number.
  uint32_t write_leading_starts(StartRange starts);
  // For the pruned edges of a slice whose cycles the kernel has written.
  void record_pruned_edges(size_t edge_count);
  // For the layers of a search. Some edges survive pruning by chance, and cost little beside the layers.
  void record_layer_edges(size_t edge_count);

  // Collective, before the strategy. Writes or defers the cycles of the leading start vertices of the
  // request's task, and returns the first start vertex that it leaves to the strategy, or the task's end.
  Vertex search_leading_starts(Exchange& exchange);
  // Writes or defers all cycles of `task`.
  void search_preferred_task(const SearchTask& task) { search_task(task, /*is_preferred=*/true); }

 private:
  std::optional<PathSearch::Totals> try_search(StartRange starts, std::span<const Slice> slices);
  Vertex search_task(const SearchTask& task, bool is_preferred);
  Vertex search_range(PathSearch& search, StartRange starts, bool is_preferred);

  const SearchRequest& request_;
  GraphReader& reader_;
  const SearchPlanner& planner_;
  WorkBudget& budget_;
  BlockBuilder& blocks_;
  double pruned_edge_count_ = 0;
  // Kept after a success, for the next start vertex.
  std::optional<PathSearch> search_;
  Vertex last_start_ = 0;
};

}  // namespace roundtrip
