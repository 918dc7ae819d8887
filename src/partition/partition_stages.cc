// The coordinator's side of the phase.
#include "partition/partition_stages.h"

#include <map>
#include <numeric>

#include "partition/piece_assembly.h"
#include "partition/vertex_order.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

using enum PartitionChannel;

// A piece may exceed the mean by one part in this many without running again.
constexpr uint64_t kPieceSlackDivisor = 4;

// What stays the same from stage to stage.
struct PhaseInput {
  std::vector<GraphShard> shards;
  std::vector<SccResult> components;
  PartitionOptions options;
  PartitionParameters parameters;
  uint64_t piece_memory_bytes = 0;
};

struct Stage {
  std::string_view program;
  std::vector<PartitionChannel> inputs;
  std::vector<PartitionChannel> outputs;
  double progress_end = 0;
};

// Goes through the phase from its start, up to the first stage that has not finished.
class StageSequence {
 public:
  StageSequence(const PhaseInput& input, std::span<const StageResults> finished_stages)
      : input_(input), finished_stages_(finished_stages), parameters_(input.parameters) {}

  std::optional<StagePlan> plan_next_stage() {
    if (plan_filtering() || plan_ranking() || plan_pieces()) return std::move(plan_);
    return std::nullopt;
  }

 private:
  // Each of these returns whether one of its stages is the next.
  bool plan_filtering() {
    if (try_plan_shard_stage({"request", {}, {kLinkRequests, kRequestedTargets, kInDegrees}, 0.15})) {
      add_input_blobs(input_.shards, &GraphShard::in_edges);
      add_input_blobs(input_.components, &SccResult::component_ids);
      return true;
    }
    if (try_plan_shard_stage(
            {"accept", {kLinkRequests, kInDegrees}, {kLinkRejections, kLinkSources, kOutDegrees}, 0.22})) {
      add_input_blobs(input_.components, &SccResult::component_ids);
      return true;
    }
    return try_plan_shard_stage({"filter",
                                 {kRequestedTargets, kLinkRejections, kOutDegrees, kInDegrees},
                                 {kLinkTargets, kInDegrees, kKeyRuns, kVertexOrder, kRunLengths},
                                 0.26});
  }

  bool plan_ranking() {
    if (try_plan_stage({"rank", {kKeyRuns}, {kRunPositions}, 0.36})) {
      plan_.tasks.resize(parameters_.sequence_count());
      return true;
    }
    histograms_ = parse_stage_results<KeyHistogram>(get_last_results());
    GraphLayout& layout = *parameters_.mutable_layout();
    for (const KeyHistogram& histogram : histograms_) {
      const uint32_t length = std::reduce(histogram.vertex_counts().begin(), histogram.vertex_counts().end());
      parameters_.add_sequence_lengths(length);
      layout.set_vertex_count(layout.vertex_count() + length);
    }
    return try_plan_shard_stage(
        {"translate", {kLinkSources, kRunPositions, kVertexOrder, kRunLengths}, {kRanks, kLinkValues}, 0.44});
  }

  bool plan_pieces() {
    if (try_plan_shard_stage({"send",
                              {kLinkTargets, kLinkValues, kRanks, kOutDegrees, kInDegrees},
                              {kVertices, kOutEdges, kInEdges},
                              0.64})) {
      add_input_blobs(input_.shards, &GraphShard::accounts);
      return true;
    }
    GraphLayout& layout = *parameters_.mutable_layout();
    for (const EdgeCounts& counts : parse_stage_results<EdgeCounts>(get_last_results())) {
      layout.set_edge_count(layout.edge_count() + counts.edge_count());
    }
    if (!try_plan_stage({"build", {kVertices, kOutEdges, kInEdges}, {}, 1})) return false;
    for (uint32_t piece = 0; piece < layout.piece_count(); ++piece) {
      TaskPlan& task = plan_.tasks.emplace_back(TaskPlan{.memory_bytes = input_.piece_memory_bytes});
      if (input_.options.place_piece)
        task.preferred_nodes = input_.options.place_piece(piece, layout.piece_count());
    }
    plan_.tasks.front().arguments = make_search_plan_input().SerializeAsString();
    return true;
  }

  SearchPlanInput make_search_plan_input() const {
    SearchPlanInput input;
    for (const DegreeBucket& bucket : list_degree_buckets(histograms_)) {
      input.add_vertex_counts(bucket.vertex_count);
      input.add_degree_products(static_cast<float>(bucket.degree_product));
    }
    input.set_range_count(input_.options.range_count);
    input.set_max_length(input_.options.max_length);
    return input;
  }

  // Skips `stage` if it has finished. Otherwise starts its plan, without tasks, and returns true.
  bool try_plan_stage(const Stage& stage) {
    if (stage_count_ < finished_stages_.size()) {
      for (const PartitionChannel channel : stage.outputs) last_writers_[channel] = stage_count_;
      ++stage_count_;
      return false;
    }
    for (const PartitionChannel channel : stage.inputs) {
      parameters_.add_input_channels(static_cast<uint32_t>(channel));
      plan_.inputs.push_back(
          {last_writers_.at(channel), static_cast<uint32_t>(channel),
           is_shard_state(channel) ? StageInput::Producers::kSameIndex : StageInput::Producers::kAll});
    }
    plan_.program = fmt::format("partition.{}", stage.program);
    plan_.parameters = parameters_.SerializeAsString();
    plan_.progress_end = stage.progress_end;
    return true;
  }

  // The same, with one task per shard.
  bool try_plan_shard_stage(const Stage& stage) {
    if (!try_plan_stage(stage)) return false;
    for (const GraphShard& shard : input_.shards) {
      GraphShard sizes;
      sizes.set_account_count(shard.account_count());
      sizes.set_edge_count(shard.edge_count());
      sizes.mutable_accounts()->set_size(shard.accounts().size());
      plan_.tasks.push_back(
          {.arguments = sizes.SerializeAsString(), .memory_bytes = estimate_partition_memory_bytes(shard)});
    }
    return true;
  }

  template <class Message>
  void add_input_blobs(const std::vector<Message>& messages, const BlobRef& (Message::*get_blob)() const) {
    for (size_t shard = 0; shard < messages.size(); ++shard) {
      plan_.tasks[shard].input_blobs.push_back((messages[shard].*get_blob)());
    }
  }

  const StageResults& get_last_results() const { return finished_stages_[stage_count_ - 1]; }

  const PhaseInput& input_;
  std::span<const StageResults> finished_stages_;
  uint32_t stage_count_ = 0;  // skipped so far
  std::map<PartitionChannel, uint32_t> last_writers_;
  PartitionParameters parameters_;
  std::vector<KeyHistogram> histograms_;
  StagePlan plan_;
};

}  // namespace

StagePlanner make_partition_planner(std::vector<GraphShard> shards, std::vector<SccResult> components,
                                    PartitionOptions options) {
  check_invariant(!shards.empty() && shards.size() == components.size(), "every shard has an SCC result");
  check_invariant(options.partition_count > 0, "there is at least one partition");
  const ComponentTotals totals = merge_scc_results(components);
  uint64_t account_bytes = 0;
  for (const GraphShard& shard : shards) account_bytes += shard.accounts().size();
  const uint64_t assembly_bytes = estimate_assembly_bytes(
      totals.cyclic_vertex_count(), totals.cyclic_edge_count(),
      divide_rounding_up(account_bytes, std::max<uint64_t>(totals.account_count(), 1)) *
          totals.cyclic_vertex_count());
  const uint64_t memory_bytes = assembly_bytes + assembly_bytes / kPieceSlackDivisor;
  if (options.piece_count == 0) {
    options.piece_count =
        options.partition_count *
        divide_rounding_up(select_task_count(options.shape, totals.cyclic_edge_count(), memory_bytes),
                           options.partition_count);
  }

  PartitionParameters parameters;
  parameters.set_shard_count(shards.size());
  parameters.set_sequence_count(select_sequence_count(shards.size()));
  const auto get_largest_size = [](const SccResult& result) {
    return result.totals().largest_component_size();
  };
  parameters.set_largest_component_id(
      std::ranges::max_element(components, {}, get_largest_size)->largest_component_id());
  parameters.mutable_layout()->set_partition_count(options.partition_count);
  parameters.mutable_layout()->set_piece_count(options.piece_count);
  parameters.mutable_layout()->set_groups_degrees(options.groups_degrees);
  const uint64_t piece_memory_bytes =
      std::max(memory_bytes / options.piece_count, options.shape.task_memory_bytes);
  return [input = PhaseInput{std::move(shards), std::move(components), std::move(options), parameters,
                             piece_memory_bytes}](std::span<const StageResults> finished_stages) {
    return StageSequence(input, finished_stages).plan_next_stage();
  };
}

PartitionResult merge_partition_stages(std::span<const StageResults> stages) {
  // Only the first task returns ranges and estimates, so merging concatenates nothing twice.
  PartitionResult merged;
  for (const std::string& result : stages.back())
    merged.MergeFrom(parse_task_message<PartitionResult>(result));
  auto& accounts = *merged.mutable_plan()->mutable_heavy_accounts();
  std::ranges::sort(accounts, {}, [](const HeavyAccount& account) {
    return std::pair(~(account.in_degree() * account.out_degree()), account.vertex());
  });
  while (std::cmp_greater(accounts.size(), kHeavyAccountCountMax)) accounts.RemoveLast();
  return merged;
}

}  // namespace roundtrip
