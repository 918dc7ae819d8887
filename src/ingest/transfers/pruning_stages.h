// The last stages of a time-ordered job's ingest. pruning_rounds.h has what their tasks do.
#pragma once

#include "ingest/stages/tasks.pb.h"
#include "pipeline/stage.h"

namespace roundtrip {

inline constexpr std::string_view kPruneProgramName = "ingest.prune";
inline constexpr std::string_view kStoreTransfersProgramName = "ingest.store_transfers";

// The share of ingest's progress that precedes these stages.
inline constexpr double kProgressBeforePruning = 0.7;

// `options` are valid.
TransferRuleRecord make_rule_record(const TimeOrderOptions& options, const TimeScale& scale);

// Returns the next stage, or nothing once the transfers are stored. The first of these stages has the index
// `first_index`, and also reads `first_round_inputs`. The number of rounds depends only on the transfers and
// the rule. A task gets the memory with which it does not spill, but at most `memory_bytes_max`.
std::optional<StagePlan> plan_pruning_stage(IngestParameters parameters, std::span<const StageResults> stages,
                                            uint32_t build_index, uint32_t first_index,
                                            std::span<const StageInput> first_round_inputs,
                                            uint64_t memory_bytes_max);

}  // namespace roundtrip
