// An account belongs to the shard that its hash selects. Each ID of a row crosses the network at most once:
//
//   read       sends each ID to its own shard, and keeps which source belongs to which target. If a split
//              cannot be read without the others, the stage is repeated without splitting text files.
//   verify     checks that no file changed between the tasks that read it; only if there were several.
//   compare_banks
//              checks that no account number has two banks; only if the input has bank columns.
//   number     numbers a shard's sources, and returns the numbers.
//   translate  passes the numbers of one read task on to the shards of the targets.
//   build      numbers the targets, removes duplicate edges and writes the shard.
//   route_spellings, compare_spellings
//              only if the characters in the IDs allow two spellings of one. They run again if whole columns
//              write their IDs in different forms.
#include "ingest/ingest_stages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "ingest/column_agreement.h"
#include "ingest/column_forms.h"
#include "ingest/empty_files.h"
#include "ingest/input_limits.h"
#include "ingest/input_warnings.h"
#include "ingest/partition_path.h"
#include "ingest/plan.h"
#include "ingest/row_reader.h"
#include "ingest/stages/bank_check.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/read_outcome.h"
#include "ingest/stages/spelling_check.h"
#include "ingest/stages/transfer_writer.h"
#include "ingest/truncated_field.h"

namespace roundtrip {
namespace {

// A shard of this size leaves its tasks, also those of later phases, room for some skew.
constexpr uint64_t kShardMemoryBytesPerRow = 20;
// The buffers of the file readers. A Parquet column in S3 has the largest.
constexpr uint64_t kReadMemoryBytes = 16 << 20;
constexpr uint64_t kSpanBytesMin = 1 << 20;
// For the routes of a span, which a third ChunkWriter holds.
constexpr double kSpanOverhead = 1.125;
constexpr uint64_t kMemoryBytesPerTargetByte = 3;
constexpr double kShardImbalance = 1.25;

template <IngestTaskResult (*run_task)(TaskContext&, const IngestParameters&)>
std::string run_program(TaskContext& context) {
  return run_task(context, parse_task_message<IngestParameters>(context.parameters)).SerializeAsString();
}

constexpr TaskProgram kRead{"ingest.read", run_program<read_input>};
constexpr TaskProgram kVerify{"ingest.verify", run_program<verify_input>};
constexpr TaskProgram kCompareBanks{"ingest.compare_banks", run_program<compare_banks>};
constexpr TaskProgram kNumber{"ingest.number", run_program<number_sources>};
constexpr TaskProgram kTranslate{"ingest.translate", run_program<translate_sources>};
constexpr TaskProgram kBuild{"ingest.build", run_program<build_shard>};
constexpr TaskProgram kRouteSpellings{"ingest.route_spellings", run_program<route_spellings>};
constexpr TaskProgram kCompareSpellings{"ingest.compare_spellings", run_program<compare_spellings>};
constexpr TaskProgram kPrograms[] = {kRead,  kVerify,         kNumber,           kTranslate,
                                     kBuild, kRouteSpellings, kCompareSpellings, kCompareBanks};

constexpr auto kSameIndex = StageInput::Producers::kSameIndex;

IngestTaskResult sum_stage_results(const StageResults& results) {
  return sum_task_results(parse_stage_results<IngestTaskResult>(results));
}

// What a task has read from a changing file is void, and so are the faults that it has found there.
void check_no_changed_file(const StageResults& results) {
  for (const IngestTaskResult& result : parse_stage_results<IngestTaskResult>(results)) {
    if (const std::string& path = result.file_versions().changed_path(); !path.empty())
      throw Error(ErrorCode::kUnavailable, "{}: the file or its attributes changed while it was read", path);
  }
}

// Change tokens may differ between nodes. A task that was verified on another node has therefore read the
// listed version only if it found the listed tokens, or if the coordinator confirms that the input is
// unchanged.
void check_same_versions(const StageResults& read_results, const StageResults& verify_results,
                         std::span<const TaskPlan> read_tasks) {
  for (size_t task = 0; task < read_tasks.size(); ++task) {
    const FileVersions read = parse_task_message<IngestTaskResult>(read_results[task]).file_versions();
    const FileVersions verified = parse_task_message<IngestTaskResult>(verify_results[task]).file_versions();
    if (read.node() != verified.node() || read.change_token_hash() == verified.change_token_hash()) continue;
    const auto arguments = parse_task_message<ReadArguments>(read_tasks[task].arguments);
    throw Error(ErrorCode::kUnavailable, "{}{}: the file or its attributes changed while it was read",
                arguments.ranges(0).file().copies(0).path(),
                arguments.ranges_size() > 1 ? " or a following file" : "");
  }
}

// Throws kInvalidInput if the shards have at least `count_min` conflicts.
void check_no_spelling_conflict(const StageResults& results, uint32_t count_min) {
  uint32_t count = 0;
  std::string description;
  // The shards are in the order of their hashes.
  for (const IngestTaskResult& result : parse_stage_results<IngestTaskResult>(results)) {
    if (count == 0) description = result.spelling_conflict().description();
    count += result.spelling_conflict_count();
  }
  if (count >= count_min) throw Error(ErrorCode::kInvalidInput, "{}", description);
}

uint64_t count_accounts(const StageResults& build_results) {
  uint64_t count = 0;
  for (const IngestTaskResult& result : parse_stage_results<IngestTaskResult>(build_results))
    count += result.shard().account_count();
  return count;
}

// Preferably a task has one span: a larger one has more equal sources, and smaller differences between
// numbers.
uint64_t select_span_bytes(std::span<const ReadArguments> read_tasks, const PipelineShape& shape) {
  uint64_t row_count = 0;
  for (const ReadArguments& task : read_tasks) row_count = std::max(row_count, estimate_row_count(task));
  return std::min(kSpanBytesMin + row_count * kShardMemoryBytesPerRow, shape.task_memory_bytes * 2 / 3);
}

// See IngestParameters::second_destinations.
std::vector<uint32_t> list_second_destinations(const StageResults& read_results) {
  std::vector<uint32_t> destinations(1, read_results.size());
  for (const auto& result : parse_stage_results<IngestTaskResult>(read_results))
    destinations.push_back(destinations.back() + std::max(result.transfers().span_count(), 1U) - 1);
  return destinations;
}

class IngestPlanner {
 public:
  IngestPlanner(InputSpec spec, std::span<const ReadArguments> read_tasks, IngestOptions options)
      : options_(std::move(options)), empty_file_path_(find_unconfirmed_empty_file(read_tasks)) {
    spec.clear_paths();
    // One entry preserves has_manifest_with_sizes for the readers.
    const int kept_entry_count = has_manifest_with_sizes(spec) ? 1 : 0;
    spec.mutable_manifest()->DeleteSubrange(kept_entry_count, spec.manifest_size() - kept_entry_count);
    *parameters_.mutable_spec() = std::move(spec);
    parameters_.set_shard_count(options_.shard_count);
    parameters_.set_span_bytes(select_span_bytes(read_tasks, options_.shape));
    DirectoryPeriods periods(parameters_.spec());
    for (const ReadArguments& arguments : read_tasks) {
      for (const FileRange& range : arguments.ranges()) periods.add_path(range.file().copies(0).path());
    }
    for (ReadArguments arguments : read_tasks) {
      for (FileRange& range : *arguments.mutable_ranges())
        range.set_directory_period_seconds(periods.get_period_seconds(range.file().copies(0).path()));
      TaskPlan& task = read_tasks_.emplace_back();
      task.arguments = arguments.SerializeAsString();
      if (!arguments.ranges().empty()) task.required_nodes = list_holders(arguments.ranges(0).file());
      task.memory_bytes = limit_memory_bytes(kReadMemoryBytes + TransferWriter::kRunMemoryBytes +
                                             parameters_.span_bytes() * kSpanOverhead);
    }
  }

  // Retraces the sequence of stages up to the first that has not finished.
  std::optional<StagePlan> operator()(std::span<const StageResults> stages) const {
    IngestParameters parameters = parameters_;
    if (stages.empty()) return plan_read(parameters);
    uint32_t read_index = 0;
    check_no_changed_file(stages[read_index]);
    IngestTaskResult input = sum_stage_results(stages[read_index]);
    check_column_agreement(input.column_choices());
    if (has_misaligned_split(input)) {
      parameters.set_is_text_unsplit(true);
      if (stages.size() == ++read_index) return plan_read(parameters);
      check_no_changed_file(stages[read_index]);
      input = sum_stage_results(stages[read_index]);
      check_invariant(!has_misaligned_split(input), "an unsplit file has no split boundary");
      check_column_agreement(input.column_choices());
    }
    check_row_problems(input, parameters.spec());
    check_no_empty_file_among_headers(empty_file_path_, input.column_choices());
    check_time_units(input, parameters.spec());

    uint32_t next_index = read_index + 1;
    if (read_tasks_.size() > 1) {
      if (stages.size() == next_index) return plan_verify(parameters, stages[read_index]);
      check_no_changed_file(stages[next_index]);
      check_same_versions(stages[read_index], stages[next_index++], read_tasks_);
    }

    *parameters.mutable_transfers() = input.transfers();
    if (!input.bank_columns().empty()) {
      if (stages.size() == next_index)
        return plan_shard_stage(kCompareBanks, parameters, {{read_index, kBankChannel}}, 0.32);
      check_no_bank_conflict(parse_stage_results<IngestTaskResult>(stages[next_index++]), input);
    }

    const bool may_have_spellings = parameters.spec().ids().empty()
                                        ? input.transfers().has_text_ids() || input.spelling_features() != 0
                                        : has_line_feeds_in_both_cases(input.column_forms());
    const uint32_t form_features = find_conflicting_features(input.column_forms());
    const std::vector<LabelledPart> labelled_parts = list_labelled_parts(input.column_forms());
    parameters.set_may_check_spellings(may_have_spellings || form_features != 0 || !labelled_parts.empty());
    const uint32_t number_index = next_index++;
    if (stages.size() == number_index) return plan_number(parameters, read_index, stages[read_index]);
    parameters.set_ordinal_stride(sum_stage_results(stages[number_index]).ordinal_stride());
    const uint32_t translate_index = next_index++;
    if (stages.size() == translate_index) {
      return plan_translate(parameters,
                            {{read_index, kRouteChannel, kSameIndex}, {number_index, kSourceChannel}},
                            stages[read_index]);
    }
    const uint32_t build_index = next_index++;
    if (stages.size() == build_index) {
      return plan_build(parameters,
                        {{number_index, kAccountChannel, kSameIndex},
                         {translate_index, kSourceChannel},
                         {read_index, kTargetChannel}},
                        input);
    }

    const uint32_t features =
        input.spelling_features() | sum_stage_results(stages[build_index]).spelling_features();
    struct Comparison {
      uint32_t ignored_features = 0;
      std::optional<LabelledPart> labelled_part = std::nullopt;
    };
    std::vector<Comparison> comparisons;
    if (may_have_spellings && is_spelling_conflict_possible(features)) comparisons.push_back({});
    if (form_features != 0) comparisons.push_back({.ignored_features = form_features});
    for (const LabelledPart& part : labelled_parts) comparisons.push_back({.labelled_part = part});
    for (const Comparison& comparison : comparisons) {
      const auto& [ignored_features, labelled_part] = comparison;
      parameters.set_ignored_id_features(ignored_features);
      if (labelled_part) {
        parameters.set_labelled_part(labelled_part->index);
        parameters.mutable_id_endings()->Assign(labelled_part->endings.begin(), labelled_part->endings.end());
      }
      const uint32_t route_index = next_index++;
      if (stages.size() == route_index) {
        StagePlan stage =
            plan_shard_stage(kRouteSpellings, parameters, {{build_index, kAccountChannel, kSameIndex}}, 0.99);
        add_exclusions(stage.tasks[0]);
        return stage;
      }
      if (stages.size() == next_index) {
        return plan_shard_stage(kCompareSpellings, parameters, {{route_index, 0}},
                                &comparison == &comparisons.back() ? 1 : 0.99);
      }
      const StageResults& results = stages[next_index++];
      if (labelled_part) {
        check_no_label_conflict(parse_stage_results<IngestTaskResult>(results), *labelled_part,
                                count_accounts(stages[build_index]));
      } else {
        check_no_spelling_conflict(results, ignored_features != 0 ? kFormConflictCountMin : 1);
      }
    }
    return std::nullopt;
  }

 private:
  // The size of the IDs is unknown when the shard count is selected. A task that exceeds the usual memory
  // moves only the excess of its node's chunks to disk, but one that lacks memory spills most of its records.
  uint64_t limit_memory_bytes(uint64_t bytes) const {
    return std::min({bytes, 2 * options_.shape.task_memory_bytes, options_.shape.task_memory_bytes_max});
  }

  void add_exclusions(TaskPlan& task) const {
    if (options_.excluded_accounts) task.input_blobs.push_back(*options_.excluded_accounts);
  }

  StagePlan plan_read(const IngestParameters& parameters) const {
    if (parameters.is_text_unsplit())
      spdlog::warn("ingest_restarted_unsplit cause=row_depends_on_other_split");
    StagePlan stage{std::string(kRead.name), parameters.SerializeAsString(), {}, read_tasks_, 0.3};
    for (TaskPlan& task : stage.tasks) add_exclusions(task);
    return stage;
  }

  StagePlan plan_verify(const IngestParameters& parameters, const StageResults& read_results) const {
    StagePlan stage{std::string(kVerify.name), parameters.SerializeAsString(), {}, read_tasks_, 0.31};
    for (size_t task = 0; task < stage.tasks.size(); ++task) {
      stage.tasks[task].preferred_nodes = {
          parse_task_message<IngestTaskResult>(read_results[task]).file_versions().node()};
    }
    return stage;
  }

  // A task has the memory for its share of `record_count` records of a BucketStore, whose keys take
  // `key_bytes`.
  uint64_t estimate_shard_memory_bytes(uint64_t record_count, uint64_t key_bytes) const {
    return BucketStore::estimate_task_memory_bytes((key_bytes + record_count * sizeof(uint32_t)) *
                                                   kShardImbalance / options_.shard_count);
  }

  StagePlan plan_shard_stage(const TaskProgram& program, const IngestParameters& parameters,
                             std::vector<StageInput> inputs, double progress_end) const {
    const TransferTotals& totals = parameters.transfers();
    // A task of `build` also stores each source of its shard.
    const double factor =
        1 + uint64_t{parameters.ordinal_stride()} * options_.shard_count / (totals.count() + 1.0);
    const TaskPlan task{.memory_bytes = limit_memory_bytes(estimate_shard_memory_bytes(
                            factor * totals.count(), factor * totals.target_bytes()))};
    return {std::string(program.name), parameters.SerializeAsString(), std::move(inputs),
            std::vector(options_.shard_count, task), progress_end};
  }

  StagePlan plan_number(IngestParameters parameters, uint32_t read_index,
                        const StageResults& read_results) const {
    uint64_t memory_bytes = estimate_shard_memory_bytes(parameters.transfers().source_count(),
                                                        parameters.transfers().source_bytes());
    const std::vector<uint32_t> destinations = list_second_destinations(read_results);
    parameters.mutable_second_destinations()->Assign(destinations.begin(), destinations.end());
    memory_bytes += destinations.back() * IndexChunkWriter::kBytesPerDestination;
    StagePlan stage = plan_shard_stage(kNumber, parameters, {{read_index, kSourceChannel}}, 0.52);
    for (TaskPlan& task : stage.tasks) task.memory_bytes = limit_memory_bytes(memory_bytes);
    return stage;
  }

  StagePlan plan_translate(const IngestParameters& parameters, std::vector<StageInput> inputs,
                           const StageResults& read_results) const {
    StagePlan stage{std::string(kTranslate.name), parameters.SerializeAsString(), std::move(inputs), {}, 0.6};
    const std::vector<uint32_t> destinations = list_second_destinations(read_results);
    for (const auto& result : parse_stage_results<IngestTaskResult>(read_results)) {
      TranslateArguments arguments;
      arguments.set_second_destination(destinations[stage.tasks.size()]);
      arguments.set_span_count(result.transfers().span_count());
      arguments.set_span_row_count_max(result.transfers().span_row_count_max());
      stage.tasks.push_back({.arguments = arguments.SerializeAsString(),
                             .memory_bytes = limit_memory_bytes(
                                 arguments.span_row_count_max() * sizeof(uint32_t) +
                                 options_.shard_count * IndexChunkWriter::kBytesPerDestination)});
    }
    return stage;
  }

  // The task of a hub's shard gets more memory, so it does not spill, and starts first.
  StagePlan plan_build(const IngestParameters& parameters, std::vector<StageInput> inputs,
                       const IngestTaskResult& input) const {
    StagePlan stage = plan_shard_stage(kBuild, parameters, std::move(inputs), 0.98);
    for (const LargeChunk& chunk : input.large_chunks()) {
      uint64_t& bytes = stage.tasks.at(chunk.shard()).memory_bytes;
      bytes = limit_memory_bytes(bytes + chunk.excess_bytes() * kMemoryBytesPerTargetByte);
    }
    return stage;
  }

  IngestOptions options_;
  std::string empty_file_path_;
  IngestParameters parameters_;
  std::vector<TaskPlan> read_tasks_;
};

}  // namespace

StagePlanner make_ingest_planner(InputSpec spec, const FrozenInput& input, IngestOptions options) {
  if (options.shard_count == 0) {
    const uint64_t row_count = estimate_row_count(input);
    options.shard_count = select_task_count(options.shape, row_count, row_count * kShardMemoryBytesPerRow);
  }
  release_list_memory(input.files_size());
  std::vector<ReadArguments> read_tasks = plan_read_tasks(input, options.shape);
  StagePlanner planner =
      make_ingest_planner(std::move(spec), std::exchange(read_tasks, {}), std::move(options));
  release_list_memory(input.files_size());
  return planner;
}

StagePlanner make_ingest_planner(InputSpec spec, const std::vector<ReadArguments>& read_tasks,
                                 IngestOptions options) {
  // Copies of the result share the planner, which has every path.
  return std::bind_front(&IngestPlanner::operator(), std::make_shared<const IngestPlanner>(
                                                         std::move(spec), read_tasks, std::move(options)));
}

IngestSummary merge_ingest_stages(std::span<const StageResults> stages) {
  const auto find_last_stage = [stages](auto has_field) -> const StageResults& {
    return *std::ranges::find_if(stages | std::views::reverse, has_field, [](const StageResults& results) {
      return parse_task_message<IngestTaskResult>(results.at(0));
    });
  };
  IngestSummary summary;
  const IngestTaskResult input = sum_stage_results(find_last_stage(&IngestTaskResult::has_transfers));
  *summary.mutable_rows() = input.rows();
  *summary.mutable_anomalies() = input.anomalies();
  for (const RowProblem& problem : input.problems() | std::views::take(kBadRowExampleCountMax)) {
    summary.add_rejected_examples(describe_problem(problem, input));
  }
  for (const auto& result :
       parse_stage_results<IngestTaskResult>(find_last_stage(&IngestTaskResult::has_shard))) {
    *summary.add_shards() = result.shard();
    summary.set_account_count(summary.account_count() + result.shard().account_count());
    summary.set_edge_count(summary.edge_count() + result.shard().edge_count());
    add_anomalies(*summary.mutable_anomalies(), result.anomalies());
  }
  return summary;
}

std::set<std::string> list_readers_of_unlisted_tokens(std::span<const StageResults> stages) {
  std::set<std::string> nodes;
  for (const StageResults& results : stages) {
    if (results.empty() || !parse_task_message<IngestTaskResult>(results[0]).has_transfers()) break;
    for (const IngestTaskResult& result : parse_stage_results<IngestTaskResult>(results)) {
      if (result.file_versions().has_unlisted_token()) nodes.insert(result.file_versions().node());
    }
  }
  return nodes;
}

std::span<const TaskProgram> list_ingest_programs() { return kPrograms; }

}  // namespace roundtrip
