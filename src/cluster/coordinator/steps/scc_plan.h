// Divides the shards among the workers of an attempt of the SCC phase.
#pragma once

#include <span>

#include "cluster/coordinator/planning/placement.h"
#include "cluster/coordinator/steps/attempt.h"

namespace roundtrip {

// `placement` must outlive the plan.
AttemptPlan plan_scc_attempt(const CoordinatorContext& context, const Job& job, const Placement& placement);

// What the results of a successful attempt add to the job's checkpoint.
JobCheckpoint merge_scc_attempt(std::span<const WorkerResult> results);

}  // namespace roundtrip
