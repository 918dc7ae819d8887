// Which chunks idle nodes exchange during a stage of ingest.
#pragma once

#include "pipeline/stage.h"

namespace roundtrip {

// Sets StagePlan::prefetched_inputs of `stage`, which follows `finished_stages`.
void add_prefetched_inputs(StagePlan& stage, std::span<const StageResults> finished_stages,
                           uint32_t shard_count);

}  // namespace roundtrip
