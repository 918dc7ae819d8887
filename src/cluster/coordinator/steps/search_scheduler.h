// Runs the open tasks of a search on the nodes' workers, and commits the first result of each. A group is one
// worker, or for the strategy dfs a cell, whose results are committed as one.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/coordinator/steps/job_step.h"
#include "cluster/coordinator/steps/partition_assigner.h"
#include "cluster/coordinator/steps/retry_policy.h"
#include "cluster/coordinator/steps/search_forecast.h"

namespace roundtrip {

class SearchScheduler : public JobStep {
 public:
  SearchScheduler(CoordinatorContext& context, Job& job);

  bool advance_step() override;

 private:
  struct Group {
    std::unique_ptr<Attempt> attempt;
    std::vector<TaskId> task_ids;  // of one range; groups that share a task share all
    double quantum_seconds = 0;
  };
  struct NodeSlots {
    SearchSlots slots;
    uint32_t busy_count = 0;
    std::vector<std::string> placement;  // computed on first use
  };
  using GroupId = uint64_t;

  void restart_obsolete_ranges();
  void queue_task(TaskId task_id, bool may_be_sample);
  void refresh_slots();
  void replace_slow_node();
  void collect_groups();
  void finish_group(GroupId group_id);
  void remove_group(GroupId group_id);
  void commit_results(const Group& group);
  void update_forecast();
  std::optional<Stall> find_stall() const;

  // The nodes of a new group, or nothing. With `needs_idle_nodes`, only nodes that run no worker.
  std::vector<NodeIndex> select_group_nodes(bool needs_idle_nodes) const;
  std::vector<TaskId> take_pending_tasks();
  void dispatch_pending_tasks();
  void dispatch_stragglers();
  void start_group(std::vector<NodeIndex> nodes, std::vector<TaskId> task_ids);

  CoordinatorContext& context_;
  Job& job_;
  PartitionAssigner assigner_;
  RetryPolicy retries_;
  SearchForecaster forecaster_;

  std::optional<Placement> placement_;
  std::string copy_shortage_;
  uint64_t assigner_version_ = 0;
  std::vector<NodeSlots> nodes_;
  uint64_t worker_count_ = 0;
  uint32_t thread_count_ = 0;
  // The open tasks that do not run. The forecast's sample has the key 0, and the others their range index
  // plus 1: low ranks hold the heavy starts, and a range that has begun finishes before the next begins.
  std::set<std::pair<uint32_t, TaskId>> pending_tasks_;
  std::map<TaskId, std::vector<GroupId>> groups_by_task_;
  std::map<GroupId, Group> groups_;
  std::set<GroupId> answered_groups_;
  GroupId next_group_id_ = 0;
  double sweep_time_ = 0;
  double mean_attempt_seconds_ = 0;  // of the recent successful attempts
  std::optional<Stall> disk_stall_;
};

}  // namespace roundtrip
