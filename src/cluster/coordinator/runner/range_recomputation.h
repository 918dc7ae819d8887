// Replaces destroyed segments by searching their finished ranges again, in the stored graph.
//
// Attempts divide a range differently, so all of its segments are replaced, in one commit, and only if the
// range's counts and digest equal the committed ones. The job's ledger does not change. The tasks of the
// repeated search are not stored, so a later coordinator starts each unreplaced range over.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/runner/lost_blobs.h"
#include "cluster/coordinator/runner/recomputation_monitor.h"
#include "cluster/coordinator/search/search_scheduler.h"

namespace roundtrip {

class RangeRecomputation : public JobStep {
 public:
  RangeRecomputation(CoordinatorContext& context, Job& job, const LostBlobs& lost_blobs,
                     FailureCallback on_failure);
  ~RangeRecomputation() override;

  // Also returns true before all ranges are replaced: after a failure, or if a piece is destroyed.
  bool advance_step() override;
  std::string describe_wait() const override {
    return scheduler_ ? scheduler_->describe_wait() : "a recomputation";
  }

 private:
  bool advance_search();
  bool try_fall_back_to_join();
  TaskId apply_task_results(std::vector<TaskId> task_ids, std::vector<SearchResult> results);
  void commit_finished_ranges();

  CoordinatorContext& context_;
  Job& job_;
  const LostBlobs& lost_blobs_;
  FailureCallback on_failure_;
  // A copy of the job in which only the ranges to replace are open. It is not stored.
  Job rerun_job_;
  std::set<uint32_t> pending_range_indexes_;
  std::optional<SearchScheduler> scheduler_;
  // The segments of the pending ranges. The catalog counts them as committed, so they are not collected.
  std::set<std::string> segment_ids_;
  RecomputationMonitor monitor_{context_};
  double commit_time_ = context_.get_time_seconds();
};

}  // namespace roundtrip
