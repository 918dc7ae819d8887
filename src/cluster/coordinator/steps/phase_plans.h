// Connects ingest, SCC and partition to the cluster: what their workers get, and what their results commit.
#pragma once

#include <span>

#include "cluster/coordinator/planning/placement.h"
#include "cluster/coordinator/steps/attempt.h"

namespace roundtrip {

// Plans an attempt of the job's current phase on the nodes of `placement`, which must outlive the plan.
// Throws kUnavailable if an input file has no usable node, or kOutOfMemory.
AttemptPlan plan_phase_attempt(const CoordinatorContext& context, const Job& job, const Placement& placement);

// What the results of a successful attempt of `phase` add to the job's checkpoint.
JobCheckpoint merge_phase_results(JobPhase phase, std::span<WorkerResult> results);

ComponentTotals get_component_totals(const JobCheckpoint& checkpoint);

}  // namespace roundtrip
