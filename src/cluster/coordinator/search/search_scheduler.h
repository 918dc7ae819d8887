// Runs the open tasks of a search as attempts, and commits the first result of each. A group is the workers
// of one attempt: a single worker, or for the strategy dfs a cell.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/coordinator/phases/job_step.h"
#include "cluster/coordinator/phases/retry_policy.h"
#include "cluster/coordinator/planning/segment_placer.h"
#include "cluster/coordinator/search/disk_projection.h"
#include "cluster/coordinator/search/outage_tracker.h"
#include "cluster/coordinator/search/partition_work.h"
#include "cluster/coordinator/search/search_dispatcher.h"
#include "cluster/coordinator/search/search_stragglers.h"

namespace roundtrip {

class SearchScheduler : public JobStep {
 public:
  SearchScheduler(CoordinatorContext& context, Job& job, TaskCommitter commit_tasks);

  bool advance_step() override;
  double get_progress_time() const override;
  std::string describe_wait() const override;

 private:
  struct Group {
    std::unique_ptr<Attempt> attempt;
    SearchAssignment assignment;  // groups that share a task share all
    double quantum_seconds = 0;
    SearchStragglerDetector::Window straggler_window;
    double counted_cpu_seconds = 0;  // as progress
    bool has_workers = true;         // false while the attempt only waits for its segments to be synced
  };
  using GroupId = uint64_t;

  void refresh_slots();
  void update_forecast();
  void log_progress();
  void check_workers();
  std::optional<Stall> find_stall() const;

  void sweep_groups();
  void record_computation(Group& group);
  bool detect_straggler(Group& group, double sync_stall_seconds);
  void replace_slow_node();
  void cancel_groups(const std::function<bool(NodeIndex)>& is_on_node);

  void collect_groups();
  void finish_group(GroupId group_id);
  void record_failure(const Group& group);
  void record_success(const Group& group);
  bool try_commit_results(const Group& group);
  void release_workers(Group& group);
  void remove_group(GroupId group_id);

  void dispatch_tasks();
  double select_quantum(const SearchAssignment& assignment) const;
  SearchRequest make_request(const SearchAssignment& assignment) const;
  void start_group(SearchAssignment assignment);

  CoordinatorContext& context_;
  Job& job_;
  const TaskCommitter commit_tasks_;
  PartitionAssigner assigner_{context_, job_};
  RetryPolicy retries_{context_};
  OutageTracker outages_{context_};
  SearchForecaster forecaster_{job_};
  PartitionWorkEstimator partition_work_{job_};
  DiskProjection disk_projection_;
  SearchStragglerDetector stragglers_{context_.membership};
  SearchQueue queue_{job_, forecaster_, commit_tasks_};
  SearchDispatcher dispatcher_{context_, job_, assigner_, queue_};

  std::optional<Placement> placement_;
  std::optional<SegmentPlacer> segment_placer_;
  std::string copy_shortage_;
  uint64_t assigner_version_ = 0;
  uint64_t planned_thread_count_ = 0;  // also of the nodes that still load their partitions
  std::map<TaskId, std::vector<GroupId>> groups_by_task_;
  std::map<GroupId, Group> groups_;
  std::set<GroupId> answered_groups_;
  std::vector<GroupId> straggling_groups_;  // as of the last sweep, and without a second attempt
  GroupId next_group_id_ = 0;
  double sweep_time_ = 0;
  double work_estimate_time_ = 0;
  double log_time_ = 0;
  double progress_time_ = 0;
  std::optional<double> worker_shortage_time_;  // since when SearchDispatcher::lacks_workers holds
  std::optional<Stall> worker_stall_;
  std::optional<Stall> disk_stall_;
};

}  // namespace roundtrip
