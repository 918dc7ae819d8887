// The SCC phase: the exact strongly connected components of the ingested graph. See docs/internals/scc.md.
#pragma once

#include <span>

#include "exchange/worker_context.h"
#include "scc/scc.pb.h"

namespace roundtrip {

// Every shard belongs to one worker of the group, and every worker has at least one. The contents of the
// component table and the merged totals do not depend on that assignment, the memory budget or the attempt.
// Throws kOutOfMemory before any work if the budget is below get_scc_memory_bytes_min, and later if the edges
// outside the core or the labels of the components do not fit.
SccWorkerResult run_scc(WorkerContext& context, const SccRequest& request);

// Adds the counts of `shard` and the size of its account blob to `totals`.
void add_shard_sizes(const GraphShard& shard, GraphShard& totals);

// The smallest WorkerContext::memory_bytes for a worker whose `shard_count` shards add up to `totals`. It
// suffices for a graph with one large component, in which few accounts are in other cycles.
uint64_t get_scc_memory_bytes_min(const GraphShard& totals, uint32_t shard_count);
// What suffices for any graph. More memory makes the phase faster.
uint64_t estimate_scc_memory_bytes(const GraphShard& totals);

// Whether the vertices fit 32 bits if the fullest worker has `account_count_max` accounts.
inline bool can_number_vertices(uint64_t worker_count, uint64_t account_count_max) {
  return (account_count_max + 1) * worker_count <= UINT32_MAX;
}

ComponentTotals merge_scc_results(std::span<const SccResult> results);

}  // namespace roundtrip
