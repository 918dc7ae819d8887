// Keeps the rows into a very large hub away from the `build` task of its shard, for which all other nodes
// would wait. These stages run between `translate` and `build`, and only if a shard is about to receive that
// many rows:
//
//   count_hubs    beside each `read` task, counts the frequent targets among its rows for such a shard.
//   find_hubs     looks up the local indices of the targets that are certainly hubs (pruning_rounds.h).
//   spread_hubs   beside each `read` task, sends a hub's transfers to the shards of their sources, as `build`
//                 would. It sends the shard's other rows on to `build`.
//   gather_edges  removes the duplicates of the hubs' edges at their sources, and sends the rest to `build`.
//
// The first round of pruning receives the same records with and without these stages, so the stored shards
// do not depend on whether they run.
#pragma once

#include <algorithm>

#include "ingest/stages/key_chunks.h"
#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

// The indices of the stages that precede these.
struct RowStages {
  uint32_t read_index;
  uint32_t number_index;
  uint32_t translate_index;
};

// What the later stages need from these. The inputs are empty if no hub was spread.
struct SpreadInputs {
  std::vector<StageInput> build_inputs;        // for read_spread_rows
  std::vector<StageInput> first_round_inputs;  // like kMovedTransferChannel
};

// Returns the next of these stages, the first of which has the index `next_index`. Once all have finished, it
// returns nothing, advances `next_index` past them, and sets `inputs` and the hubs of `parameters`. `input`
// is the sum of the `read` tasks' results.
std::optional<StagePlan> plan_hub_stage(IngestParameters& parameters, const IngestTaskResult& input,
                                        const PipelineShape& shape, std::span<const StageResults> stages,
                                        RowStages row_stages, uint32_t& next_index, SpreadInputs& inputs);

IngestTaskResult count_hubs(TaskContext& context, const IngestParameters& parameters);
IngestTaskResult find_hubs(TaskContext& context, const IngestParameters& parameters);
IngestTaskResult spread_hubs(TaskContext& context, const IngestParameters& parameters);
IngestTaskResult gather_hub_edges(TaskContext& context, const IngestParameters& parameters);

inline constexpr std::string_view kCountHubsProgramName = "ingest.count_hubs";
inline constexpr std::string_view kFindHubsProgramName = "ingest.find_hubs";
inline constexpr std::string_view kSpreadHubsProgramName = "ingest.spread_hubs";
inline constexpr std::string_view kGatherEdgesProgramName = "ingest.gather_edges";

// If so, the `build` task of `shard` calls read_spread_rows instead of reading kTargetChannel.
inline bool has_spread_hub(const IngestParameters& parameters, uint32_t shard) {
  return std::ranges::binary_search(parameters.hub_shards(), shard);
}

// Calls `visit_row(Key target, source ordinal, const uint8_t*& payload)` for each row whose target was not
// spread, with `end_block` as in read_key_records, and then `visit_edge(Key target, source ordinal)` for each
// distinct edge into a spread hub. SpreadInputs::build_inputs start at `first_input`.
template <class Key>
void read_spread_rows(TaskContext& context, uint32_t first_input, auto visit_row, auto end_block,
                      auto visit_edge) {
  const auto read_ordinal = [](RecordTail& tail) {
    return load_unaligned<uint32_t>(std::exchange(tail.input, tail.input + sizeof(uint32_t)));
  };
  read_key_records<Key>(
      context.runtime, first_input, context.task_index,
      [=](Key target, RecordTail& tail) {
        const uint32_t ordinal = read_ordinal(tail);
        visit_row(target, ordinal, tail.input);
      },
      end_block);
  read_key_records<Key>(context.runtime, first_input + 1, context.task_index,
                        [=](Key target, RecordTail& tail) { visit_edge(target, read_ordinal(tail)); });
}

}  // namespace roundtrip
