// The committed state of a search: a forest with one root task per start-vertex range. A commit closes one
// task and opens its children, and a range is finished when it has no open task. The same commits, replayed
// in the order of their task IDs, give the same ledger.
#pragma once

#include <map>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "cluster/records.pb.h"

namespace roundtrip {

using TaskId = uint64_t;

class TaskLedger {
 public:
  struct OpenTask {
    uint32_t range_index;
    SearchTask task;
  };
  struct Range {
    uint32_t first_rank;
    uint32_t end_rank;
    uint64_t open_task_count = 1;
    // Joint commits are elements of their own. Those before a restored snapshot are absent.
    std::vector<TaskCommit> commits;
    // Of the result commits.
    CycleTotals totals;
    uint64_t segment_bytes = 0;
    // Empty unless the range has started again; then its new root task and that task's descendants.
    std::set<TaskId> restarted_tasks;

    bool is_superseded(TaskId task_id) const {
      return !restarted_tasks.empty() && !restarted_tasks.contains(task_id);
    }
    // The commits that have the range's cycles.
    auto get_result_commits() const {
      return std::views::filter(
          commits, [this](const TaskCommit& commit) { return !is_superseded(commit.task_id()); });
    }
    bool is_finished() const { return open_task_count == 0; }
  };

  TaskLedger() = default;
  explicit TaskLedger(std::span<const uint32_t> range_ends);

  // The commit that closes the open `task_ids`, which are of one range, with the `results` of one attempt's
  // workers. It must be applied before another is made.
  TaskCommit make_commit(std::vector<TaskId> task_ids, std::vector<SearchResult> results) const;
  // Throws kCorrupt unless the task is open and the IDs of its children are unused.
  void apply_commit(const TaskCommit& commit);
  void apply_batch(const CommitBatch& batch);

  LedgerSnapshot make_snapshot() const;
  // Only for a ledger without commits. Throws kCorrupt.
  void restore_snapshot(const LedgerSnapshot& snapshot);

  const std::map<TaskId, OpenTask>& get_open_tasks() const { return open_tasks_; }
  const std::vector<Range>& get_ranges() const { return ranges_; }
  uint32_t get_finished_range_count() const { return finished_range_count_; }
  const CycleTotals& get_finished_totals() const { return finished_totals_; }
  // These cover every commit, in unfinished ranges too.
  uint64_t get_commit_count() const { return commit_count_; }
  uint64_t get_cycle_count() const { return cycle_count_; }
  uint64_t get_segment_bytes() const { return segment_bytes_; }
  const std::map<uint32_t, uint64_t>& get_heavy_start_cycle_counts() const {
    return heavy_start_cycle_counts_;
  }

 private:
  void close_task(const TaskCommit& commit);
  void add_result(Range& range, const CycleTotals& totals, uint64_t segment_bytes);
  void count_if_finished(const Range& range);
  void restart_range(Range& range);
  void count_heavy_starts(const SearchResult& result);

  std::vector<Range> ranges_;
  std::map<TaskId, OpenTask> open_tasks_;
  TaskId next_task_id_ = 0;
  uint32_t finished_range_count_ = 0;
  CycleTotals finished_totals_;
  uint64_t commit_count_ = 0;
  uint64_t cycle_count_ = 0;
  uint64_t segment_bytes_ = 0;
  std::map<uint32_t, uint64_t> heavy_start_cycle_counts_;
};

}  // namespace roundtrip
