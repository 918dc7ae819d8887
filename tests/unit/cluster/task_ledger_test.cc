#include "cluster/coordinator/state/task_ledger.h"

#include <gtest/gtest.h>

namespace roundtrip {
namespace {

SearchResult make_result(uint64_t cycle_count, int child_count) {
  SearchResult result;
  result.mutable_totals()->add_count_by_length(cycle_count);
  for (int child = 0; child < child_count; ++child) result.add_children()->set_end_start(1);
  return result;
}

TEST(TaskLedgerTest, CommitsTheResultsOfACellAsOneAndReplaysThem) {
  const std::array<uint32_t, 1> range_ends = {1};
  TaskLedger ledger(range_ends);
  std::map<TaskId, TaskCommit> stored;
  const auto commit_tasks = [&](std::vector<TaskId> task_ids, std::vector<SearchResult> results) {
    const TaskCommit commit = ledger.make_commit(std::move(task_ids), std::move(results));
    ledger.apply_commit(stored[commit.task_id()] = commit);
    return commit.first_child_id();
  };
  // More results than tasks, and then more tasks than results, of which one is a later task's child.
  const TaskId child_id =
      commit_tasks({0}, {make_result(1, 0), make_result(0, 1), make_result(2, 1), make_result(4, 0)});
  EXPECT_EQ(ledger.get_open_tasks().size(), 2);
  const TaskId grandchild_id = commit_tasks({child_id + 1}, {make_result(8, 1)});
  EXPECT_EQ(ledger.get_finished_range_count(), 0);
  commit_tasks({child_id, grandchild_id}, {make_result(0, 0), make_result(16, 0)});

  TaskLedger replayed(range_ends);
  for (const auto& [task_id, commit] : stored) replayed.apply_commit(commit);
  for (const TaskLedger* each : {&ledger, &replayed}) {
    ASSERT_EQ(each->get_finished_range_count(), 1);
    EXPECT_EQ(each->get_finished_totals().count_by_length(0), 31);
  }
}

}  // namespace
}  // namespace roundtrip
