#include "ingest/prefetch_plan.h"

#include "ingest/stages/tasks.h"

namespace roundtrip {

// A task of `build` runs where its shard's `number` ran, and one of `translate` where its `read` ran.
void add_prefetched_inputs(StagePlan& stage, std::span<const StageResults> finished_stages,
                           uint32_t shard_count) {
  const uint32_t own_index = finished_stages.size();
  const auto add_inputs = [&](uint32_t stage_index, std::initializer_list<uint32_t> channels,
                              uint32_t destination_count, std::optional<uint32_t> home_stage_index) {
    for (const uint32_t channel : channels)
      stage.prefetched_inputs.push_back({stage_index, channel, destination_count, home_stage_index});
  };
  if (stage.program == "ingest.read") {
    add_inputs(own_index, {kSourceChannel, kLookupChannel, kTargetChannel}, shard_count, std::nullopt);
  } else if (stage.program == "ingest.number") {
    const uint32_t read_index = stage.inputs.at(0).stage_index;
    add_inputs(own_index, {kSourceChannel, kSinkChannel}, finished_stages[read_index].size(), read_index);
    add_inputs(read_index, {kTargetChannel}, shard_count, own_index);
  } else if (stage.program == "ingest.translate") {
    const uint32_t read_index = stage.inputs.at(0).stage_index;
    const uint32_t number_index = stage.inputs.at(1).stage_index;
    add_inputs(own_index, {kSourceChannel, kEdgeChannel}, shard_count, number_index);
    add_inputs(read_index, {kTargetChannel}, shard_count, number_index);
  }
}

}  // namespace roundtrip
