// The partition phase: drops the edges between components, ranks the vertices that can lie on a cycle, builds
// the pieces of graph/graph_piece.h and plans the start-vertex ranges. See docs/scc.md.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "exchange/worker_context.h"
#include "partition/partition.pb.h"
#include "pipeline/stage.h"
#include "scc/scc.pb.h"

namespace roundtrip {

struct PartitionOptions {
  uint32_t partition_count = 1;
  // A multiple of partition_count, or 0 to choose it from the sizes of the graph and the memory.
  uint32_t piece_count = 0;
  // False only to recompute the pieces of a graph without GraphLayout::groups_degrees.
  bool groups_degrees = true;
  // Returns the nodes that should store a piece. Empty for the default placement.
  std::function<std::vector<std::string>(uint32_t piece_index, uint32_t piece_count)> place_piece;
  // Approximate; the plan has fewer ranges if the graph has fewer vertices or a few vertices dominate.
  uint32_t range_count = 1;
  uint32_t max_length = 6;
  // The smallest WorkerContext::memory_bytes in the group. It bounds the size of a piece.
  uint64_t worker_memory_bytes = 0;
  PipelineShape shape;
};

// `shards` and `components` are in shard order, as is the result. Request i is for worker i.
std::vector<PartitionRequest> plan_partition_requests(std::span<const GraphShard> shards,
                                                      std::span<const SccResult> components,
                                                      const PartitionOptions& options);

// Ranks and ranges depend only on the shards and on the options `range_count` and `max_length`. Throws
// kOutOfMemory before any work if the budget is below estimate_partition_memory_bytes.
PartitionResult run_partition(WorkerContext& context, const PartitionRequest& request);

PartitionResult merge_partition_results(std::span<const PartitionResult> results);

// The smallest WorkerContext::memory_bytes for the worker of `shard`. More memory makes it faster.
uint64_t estimate_partition_memory_bytes(const GraphShard& shard);

// An upper estimate of the memory of all pieces together, for choosing the partition count G. A partition
// takes about 1/G of it, plus at most the rows of one hub; PieceRecord::memory_bytes has the exact figure.
uint64_t estimate_ranked_graph_bytes(std::span<const GraphShard> shards, const ComponentTotals& totals);

}  // namespace roundtrip
