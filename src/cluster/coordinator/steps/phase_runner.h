// Runs the SCC phase: one attempt at a time on the usable nodes, until one succeeds.
#pragma once

#include <memory>

#include "cluster/coordinator/steps/phase.h"
#include "cluster/coordinator/steps/retry_policy.h"

namespace roundtrip {

class PhaseRunner : public Phase {
 public:
  using Phase::Phase;

  std::optional<JobCheckpoint> advance_phase() override;

 private:
  void start_attempt();
  void handle_failure();
  void replace_slow_node();

  RetryPolicy retries_{context_};
  std::unique_ptr<Attempt> attempt_;

  unsigned replaced_node_count_ = 0;
  double failed_attempt_seconds_ = 0;
};

}  // namespace roundtrip
