#pragma once

#include "search/paths/path_fallback.h"
#include "search/search_planner.h"
#include "search/walks/block_builder.h"

namespace roundtrip {

// Collective: worker p of `context.exchange` calls it with partition p, and all with the same request. Each
// cycle of the request's tasks is passed to the `blocks` of one worker, or deferred as a task of one worker's
// `budget`.
void search_by_messages(WorkerContext& context, const SearchRequest& request, const GraphPartition& partition,
                        const SearchPlanner& planner, WorkBudget& budget, BlockBuilder& blocks,
                        PathFallback& fallback);

}  // namespace roundtrip
