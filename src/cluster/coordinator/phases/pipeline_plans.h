// Translates between a job's checkpoint and the stages of ingest and of partition.
#pragma once

#include "cluster/coordinator/pipeline/task_scheduler.h"

namespace roundtrip {

// The least that get_resharding_count gives.
inline constexpr uint32_t kReshardingShardsPerSlot = 8;

// Sets the shape and the buffers.
TaskScheduler::Options make_pipeline_options(const ClusterShape& cluster);

// Sets the job ID, the shape, the buffers and the planner, whose stages depend only on the job's checkpoint,
// `input` and `cluster`. Throws kOutOfMemory if the search cannot fit.
TaskScheduler::Options plan_pipeline(const CoordinatorContext& context, const Job& job,
                                     const InputSnapshot& input, const ClusterShape& cluster);

// More shards than a plan from the input's size has, and enough to spread evenly over the nodes.
uint32_t get_resharding_count(const InputSnapshot& input, const ClusterShape& cluster);

JobCheckpoint merge_pipeline_results(JobPhase phase, std::span<const StageResults> stages);

}  // namespace roundtrip
