// The SCC phase: the exact strongly connected components of the ingested graph. See docs/scc.md.
#pragma once

#include <span>

#include "exchange/worker_context.h"
#include "scc/scc.pb.h"

namespace roundtrip {

// The group has one worker per shard, and worker i gets shard i. The contents of the component table and the
// totals do not depend on the memory budget or on the attempt. Throws kOutOfMemory before any work if the
// budget is below estimate_scc_memory_bytes.
SccResult run_scc(WorkerContext& context, const SccRequest& request);

// The smallest WorkerContext::memory_bytes for the worker of `shard`. More memory makes it faster.
uint64_t estimate_scc_memory_bytes(const GraphShard& shard);

ComponentTotals merge_scc_results(std::span<const SccResult> results);

}  // namespace roundtrip
