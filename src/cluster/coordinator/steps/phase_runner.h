// Runs ingest, SCC or partition: one attempt at a time on the usable nodes, until one succeeds.
#pragma once

#include <memory>

#include "cluster/coordinator/steps/input_locator.h"
#include "cluster/coordinator/steps/job_step.h"
#include "cluster/coordinator/steps/retry_policy.h"

namespace roundtrip {

class Placement;

class PhaseRunner : public JobStep {
 public:
  PhaseRunner(CoordinatorContext& context, Job& job) : context_(context), job_(job), retries_(context) {}

  bool advance_step() override;
  // The same without changing the job's record: returns what a successful attempt adds to the checkpoint.
  std::optional<JobCheckpoint> advance_phase();

 private:
  AttemptPlan plan_attempt(const Placement& placement) const;
  void start_attempt();
  void handle_failure();
  void replace_slow_node();

  CoordinatorContext& context_;
  Job& job_;
  RetryPolicy retries_;
  InputLocator input_locator_{context_, job_};
  std::unique_ptr<Attempt> attempt_;

  unsigned replaced_node_count_ = 0;
  double failed_attempt_seconds_ = 0;
};

}  // namespace roundtrip
