// Lets a job complete (see ManifestWait) once every piece, component table and segment has a copy on a
// node that has answered since the last task was committed, because the failure detector lags.
#pragma once

#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/input/input_version_check.h"
#include "cluster/coordinator/phases/job_step.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class CompletionCheck : public JobStep {
 public:
  CompletionCheck(CoordinatorContext& context, Job& job)
      : context_(context), job_(job), input_check_(context, job) {}

  bool advance_step() override;
  // Only the pings. Call it until it returns true.
  bool confirm_holders();
  double get_progress_time() const override { return input_check_.get_progress_time(); }
  std::string describe_wait() const override;

 private:
  void start_round();
  bool are_all_blobs_confirmed() const;

  CoordinatorContext& context_;
  Job& job_;
  InputVersionCheck input_check_;
  ScanLimiter scan_limiter_{context_.environment};
  // One round of pings.
  std::set<NodeIndex> pending_nodes_;
  std::set<NodeIndex> answered_nodes_;
  std::unique_ptr<CallbackGuard> round_guard_;
};

}  // namespace roundtrip
