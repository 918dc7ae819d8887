#include "ingest/transfers/pruning_stages.h"

#include <cmath>

#include "graph/transfers/decimal.h"
#include "ingest/stages/tasks.h"
#include "ingest/transfers/pruning_rounds.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

constexpr auto kSameIndex = StageInput::Producers::kSameIndex;

// A round at the sources is followed by one at the targets. Another such pair follows if the latter has
// removed both of these shares: of the transfers that it received, and of those before pruning. See
// journal/transfer-pruning.md.
constexpr double kRemovedShareMin = 0.25;
constexpr double kRemovedTotalShareMin = 0.01;
constexpr size_t kRoundCountMax = 8;
// A shard may be the source of this many times the mean without spilling.
constexpr double kSourceImbalance = 1.5;

// The result of `build` or of a round.
struct Survivors {
  Survivors(std::span<const StageResults> stages, uint32_t index) : stage_index(index) {
    for (const IngestTaskResult& result : parse_stage_results<IngestTaskResult>(stages[index]))
      count += by_shard.emplace_back(result.survivors()).count();
  }

  uint32_t stage_index;
  std::vector<SurvivorCounts> by_shard;
  uint64_t count = 0;
};

// `history` starts with `build`, so its odd elements are rounds at the sources.
bool needs_further_round(std::span<const Survivors> history) {
  const size_t round_count = history.size() - 1;
  if (round_count == 0 || round_count % 2 == 1) return true;
  const uint64_t received_count = history[round_count - 1].count;
  return round_count < kRoundCountMax &&
         received_count - history.back().count >
             std::max(kRemovedShareMin * received_count, kRemovedTotalShareMin * history.front().count);
}

StagePlan plan_round(IngestParameters parameters, std::span<const Survivors> history) {
  const Direction direction = history.size() % 2 == 1 ? kForward : kBackward;
  parameters.mutable_pruning()->set_direction(direction);
  const Survivors& last = history.back();
  StagePlan stage{
      std::string(kPruneProgramName),
      parameters.SerializeAsString(),
      {{last.stage_index, kKeptTransferChannel, kSameIndex}, {last.stage_index, kMovedTransferChannel}},
      {},
      std::lerp(kProgressBeforePruning, 1, history.size() / (history.size() + 1.0))};
  for (size_t shard = 0; shard < last.by_shard.size(); ++shard) {
    const uint64_t received_count = direction == kForward
                                        ? kSourceImbalance * last.count / last.by_shard.size()
                                        : history[history.size() - 2].by_shard[shard].count();
    stage.tasks.push_back({.memory_bytes = estimate_round_memory_bytes(received_count)});
  }
  return stage;
}

StagePlan plan_storing(const IngestParameters& parameters, std::span<const Survivors> history) {
  const Survivors& at_targets = history.back();
  const Survivors& at_sources = history[history.size() - 2];
  StagePlan stage{std::string(kStoreTransfersProgramName),
                  parameters.SerializeAsString(),
                  {{history.front().stage_index, kKeptTransferChannel, kSameIndex},
                   {at_targets.stage_index, kKeptTransferChannel, kSameIndex}}};
  for (size_t shard = 0; shard < at_targets.by_shard.size(); ++shard) {
    SurvivorCounts counts = at_targets.by_shard[shard];
    counts.set_row_size_max(counts.row_size_max() + at_sources.by_shard[shard].row_size_max());
    stage.tasks.push_back({.arguments = counts.SerializeAsString(),
                           .memory_bytes = estimate_round_memory_bytes(counts.count())});
  }
  return stage;
}

}  // namespace

TransferRuleRecord make_rule_record(const TimeOrderOptions& options, const TimeScale& scale) {
  const auto count_ticks = [&scale](const std::string& text) {
    const std::optional<TimeDuration> duration = try_parse_duration(text);
    return duration ? TickConverter(scale).count_ticks(duration->length) : scale.tick_max();
  };
  TransferRuleRecord rule;
  rule.set_min_gap(options.allow_equal_times() ? 0 : 1);
  rule.set_max_span(count_ticks(options.max_span()));
  rule.set_max_gap(std::min(count_ticks(options.max_hop_gap()), rule.max_span()));
  if (const std::optional<double> ratio = try_parse_number(options.min_hop_ratio()))
    rule.set_min_ratio(*ratio);
  if (const std::optional<double> ratio = try_parse_number(options.max_hop_ratio()))
    rule.set_max_ratio(*ratio);
  return rule;
}

std::optional<StagePlan> plan_pruning_stage(IngestParameters parameters, std::span<const StageResults> stages,
                                            uint32_t build_index, uint32_t first_index,
                                            std::span<const StageInput> first_round_inputs,
                                            uint64_t memory_bytes_max) {
  parameters.clear_spec();
  std::vector history = {Survivors(stages, build_index)};
  uint32_t next_index = first_index;
  while (next_index < stages.size() && needs_further_round(history))
    history.emplace_back(stages, next_index++);
  if (next_index < stages.size()) return std::nullopt;
  if (history.size() > 1) parameters.clear_hubs();
  StagePlan stage =
      needs_further_round(history) ? plan_round(parameters, history) : plan_storing(parameters, history);
  if (history.size() == 1)
    stage.inputs.insert(stage.inputs.end(), first_round_inputs.begin(), first_round_inputs.end());
  for (TaskPlan& task : stage.tasks) task.memory_bytes = std::min(task.memory_bytes, memory_bytes_max);
  return stage;
}

}  // namespace roundtrip
