// The rule for every step: after a minute without progress, the job is stalled.
#pragma once

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/phases/job_step.h"

namespace roundtrip {

class ProgressMonitor {
 public:
  explicit ProgressMonitor(const CoordinatorContext& context) : context_(context) {}

  // Call it after each JobStep::advance_step. The time during which `has_other_stall` holds does not count.
  std::optional<Stall> check_progress(const JobStep& step, bool has_other_stall);
  void record_progress() { idle_seconds_ = 0; }

 private:
  const CoordinatorContext& context_;
  double check_time_ = 0;
  double progress_time_ = 0;
  double idle_seconds_ = 0;
};

// Whether the node receives more than control messages, as during a long transfer.
bool is_receiving_data(const Member& member);

// Lists the addresses of `nodes`, for JobStep::describe_wait.
std::string format_nodes(const Membership& membership, const std::set<NodeIndex>& nodes);

}  // namespace roundtrip
