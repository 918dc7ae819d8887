#include "index/index_stages.h"

#include <map>

#include "base/divider.h"
#include "index/account_counts.h"
#include "index/index.pb.h"
#include "index/index_format.h"
#include "index/index_tasks.h"

namespace roundtrip {
namespace {

enum StageIndex : uint8_t { kScaleStage, kPostingsStage, kShardsStage, kRootStage };

constexpr auto kPrograms = std::to_array<TaskProgram>({{"index.scale", run_scale_task},
                                                       {"index.postings", run_postings_task},
                                                       {"index.shards", run_shard_task},
                                                       {"index.root", run_root_task}});

constexpr size_t kSampledSegmentCountMax = 16;
constexpr uint64_t kPostingTasksPerSlot = 8;
// This estimate selects only the shard count. The pass count uses the postings that were counted.
constexpr uint64_t kSegmentBytesPerPosting = 4;
constexpr uint64_t kAccountsPerBucket = 32;
// The entry of an account in its shard, and a long ID in the table.
constexpr uint64_t kExtraBytesPerAccount = 64;

class IndexPlanner {
 public:
  IndexPlanner(std::vector<IndexedSegmentInput> segments, IndexOptions options)
      : segments_(std::move(segments)), options_(options) {
    uint64_t posting_count = 0;
    for (const IndexedSegmentInput& segment : segments_) {
      root_.set_segment_digest(digest_segments(root_.segment_digest(), segment.blob));
      posting_count += segment.blob.size() / kSegmentBytesPerPosting;
    }
    root_.set_version(kAccountIndexVersion);
    root_.set_max_length(options.max_length);
    root_.set_shard_count(
        select_task_count(options.shape, posting_count, estimate_sort_bytes(posting_count)));
    root_.set_bucket_count(1 + std::min(options.account_count, posting_count) /
                                   (root_.shard_count() * kAccountsPerBucket));
  }

  std::optional<StagePlan> operator()(std::span<const StageResults> finished_stages) const {
    if (finished_stages.size() > kRootStage) return std::nullopt;
    StagePlan plan{.program = std::string(kPrograms[finished_stages.size()].name)};
    IndexStageParameters parameters;
    *parameters.mutable_root() = root_;
    if (finished_stages.size() == kPostingsStage || finished_stages.size() == kRootStage) {
      *parameters.mutable_root()->mutable_splitters() =
          parse_task_message<IndexTaskResult>(finished_stages[kScaleStage].at(0)).splitters();
    }
    switch (finished_stages.size()) {
      case kScaleStage:
        plan.tasks = {plan_scale_task()};
        break;
      case kPostingsStage:
        plan.tasks = plan_postings_tasks();
        break;
      case kShardsStage:
        plan.inputs = {{kPostingsStage, kPostingChannel}, {kPostingsStage, kExcerptChannel}};
        plan.tasks.resize(root_.shard_count());
        set_shard_parameters(finished_stages[kPostingsStage], parameters);
        break;
      default:
        plan.inputs = {{kPostingsStage, kBlockTableChannel}, {kShardsStage, 0}};
        plan.tasks.resize(1);
    }
    plan.parameters = parameters.SerializeAsString();
    plan.progress_end = static_cast<double>(finished_stages.size() + 1) / kPrograms.size();
    return plan;
  }

 private:
  // Of all shards together, with a quarter more for the imbalance between them.
  uint64_t estimate_sort_bytes(uint64_t posting_count) const {
    const uint64_t account_bytes =
        AccountCountTable::get_row_bytes(options_.max_length) + kExtraBytesPerAccount;
    return (posting_count * sizeof(uint64_t) +
            std::min(options_.account_count, posting_count) * account_bytes) /
           4 * 5;
  }

  TaskPlan plan_scale_task() const {
    TaskPlan task;
    const size_t sample_count = std::min(kSampledSegmentCountMax, segments_.size());
    for (size_t index = 0; index < sample_count; ++index)
      task.input_blobs.push_back(segments_[index * segments_.size() / sample_count].blob);
    return task;
  }

  // Each task has segments of one node. The heaviest come first, so that no long task starts last.
  std::vector<TaskPlan> plan_postings_tasks() const {
    struct Group {
      uint64_t weight = 0;
      IndexTaskArguments arguments;
    };
    uint64_t total_weight = 0;
    for (const IndexedSegmentInput& segment : segments_) total_weight += segment.get_weight();
    const uint64_t task_weight = total_weight / (options_.shape.slot_count * kPostingTasksPerSlot);
    std::vector<Group> groups;
    std::map<std::string, size_t> open_group_by_node;
    for (uint32_t index = 0; index < segments_.size(); ++index) {
      const BlobRef& blob = segments_[index].blob;
      const uint64_t weight = segments_[index].get_weight();
      const auto [entry, is_new] =
          open_group_by_node.try_emplace(blob.replicas().empty() ? "" : blob.replicas(0));
      if (is_new || groups[entry->second].weight + weight / 2 > task_weight) {
        entry->second = groups.size();
        groups.emplace_back();
      }
      groups[entry->second].weight += weight;
      groups[entry->second].arguments.add_segment_indexes(index);
    }
    std::ranges::stable_sort(groups, std::greater(), &Group::weight);
    std::vector<TaskPlan> tasks;
    for (const Group& group : groups) {
      tasks.push_back({.arguments = group.arguments.SerializeAsString()});
      for (const uint32_t index : group.arguments.segment_indexes())
        tasks.back().input_blobs.push_back(segments_[index].blob);
    }
    return tasks;
  }

  void set_shard_parameters(const StageResults& posting_results, IndexStageParameters& parameters) const {
    uint64_t block_count = 0;
    uint64_t posting_count = 0;
    for (const IndexTaskResult& result : parse_stage_results<IndexTaskResult>(posting_results)) {
      parameters.add_first_block_numbers(block_count);
      block_count += result.block_count();
      posting_count += result.posting_count();
    }
    if (block_count >> kBlockNumberBits != 0)
      throw Error(ErrorCode::kInternal, "{} blocks exceed the limit of an account index", block_count);
    const uint64_t shard_count = root_.shard_count();
    parameters.set_pass_count(
        std::max({uint64_t{1},
                  divide_rounding_up(estimate_sort_bytes(posting_count),
                                     shard_count * options_.shape.task_memory_bytes),
                  divide_rounding_up(options_.account_count, shard_count << (kPassAccountBits - 1))}));
  }

  std::vector<IndexedSegmentInput> segments_;
  IndexOptions options_;
  AccountIndexRoot root_;
};

}  // namespace

StagePlanner make_index_planner(std::vector<IndexedSegmentInput> segments, IndexOptions options) {
  return IndexPlanner(std::move(segments), options);
}

std::vector<BlobRef> list_index_blobs(std::span<const StageResults> stages) {
  std::vector<BlobRef> blobs;
  for (const StageIndex stage : {kRootStage, kShardsStage}) {
    for (const IndexTaskResult& result : parse_stage_results<IndexTaskResult>(stages[stage]))
      blobs.push_back(result.blob());
  }
  return blobs;
}

std::span<const TaskProgram> list_index_programs() { return kPrograms; }

}  // namespace roundtrip
