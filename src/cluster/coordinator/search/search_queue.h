// The open tasks of a search that do not run. They start in the order of their ranges: low ranks hold the
// heavy starts, and the finished ranges then form few intervals.
//
// If the partitions follow communities, a range is split into one task per partition, or two for the phases
// of the strategy dfs. That happens when the first of those tasks is needed, so that the ledger stays small.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "cluster/coordinator/search/search_forecast.h"

namespace roundtrip {

// Has the contract of JobStore::commit_tasks.
using TaskCommitter = std::function<TaskId(std::vector<TaskId> task_ids, std::vector<SearchResult> results)>;

// Where a task can run.
enum class TaskKind : uint8_t {
  kAnyNode,   // on one worker, which fetches the rows that its node lacks
  kHomeNode,  // on one worker whose node has the task's home partition
  kCell,
};

class SearchQueue {
 public:
  struct Entry {
    uint32_t position;  // 0 for the forecast's sample; otherwise the range index plus 1
    TaskId task_id;
    TaskKind kind = TaskKind::kAnyNode;
    bool is_slice = false;
    // The partition that holds most of the rows that the task reads.
    std::optional<uint32_t> home_partition;

    auto operator<=>(const Entry&) const = default;
  };
  using Entries = std::set<Entry>;

  // Queues the open tasks of `job`. The arguments must outlive the queue.
  SearchQueue(const Job& job, const SearchForecaster& forecaster, const TaskCommitter& commit_tasks);

  void add_task(TaskId task_id, bool may_be_sample);
  // Adds the children of a commit.
  void add_children(TaskId first_child_id);
  TaskId take_task(Entry entry);

  // Those of the home `partition`, or those without a home.
  const Entries& get_entries(TaskKind kind, std::optional<uint32_t> partition) const;
  std::optional<Entry> find_first_entry(TaskKind kind, std::optional<uint32_t> partition,
                                        bool accepts_slice = true) const;
  // The position of the next range that split_next_range would split, unless too many tasks are queued.
  std::optional<uint32_t> find_unsplit_position() const;
  void split_next_range();

  // These include the tasks that the unsplit ranges will have.
  size_t count_tasks(TaskKind kind) const;
  size_t count_tasks() const;
  // Of the tasks for single workers.
  size_t get_slice_count() const { return slice_count_; }

 private:
  static constexpr size_t kKindCount = 3;

  void restart_obsolete_ranges();
  bool needs_split(const SearchTask& task) const;

  const Job& job_;
  const SearchForecaster& forecaster_;
  const TaskCommitter& commit_tasks_;
  const uint32_t partition_count_;
  const bool uses_cells_;
  const bool splits_phases_;

  // By kind and by home partition. The last element has the tasks without a home.
  std::array<std::vector<Entries>, kKindCount> entries_;
  std::array<size_t, kKindCount> entry_counts_{};
  size_t slice_count_ = 0;
  Entries unsplit_entries_;
};

}  // namespace roundtrip
