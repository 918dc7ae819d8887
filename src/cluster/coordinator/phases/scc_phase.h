// Runs the SCC phase: one attempt at a time on the usable nodes, until one succeeds. Each continues from
// the newest checkpoint of the earlier ones, also of those of another coordinator.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "cluster/coordinator/phases/phase.h"
#include "cluster/coordinator/phases/retry_policy.h"
#include "cluster/coordinator/phases/scc_checkpoint_loader.h"
#include "cluster/coordinator/planning/placement.h"

namespace roundtrip {

class SccPhase : public Phase {
 public:
  using Phase::Phase;

  std::optional<JobCheckpoint> advance_phase() override;
  double get_progress_time() const override { return progress_time_; }
  std::string describe_wait() const override;
  // Optional, before ingest commits `graph`, whose replicas are readable.
  void start_early_attempt(const IngestSummary& graph);

 private:
  bool avoids_lost_nodes() const;
  Placement select_placement();
  void start_attempt();
  void count_attempt();
  void handle_failure();
  void update_progress();
  void replace_slow_node();

  RetryPolicy retries_{context_};
  std::unique_ptr<Attempt> attempt_;
  bool is_attempt_counted_ = false;
  std::optional<SccCheckpointLoader> checkpoint_loader_;  // for the next attempt
  std::set<NodeIndex> lost_nodes_;
  unsigned loss_count_ = 0;
  // Whether the attempt, which is then the first, leaves out some contended nodes.
  bool avoids_contended_nodes_ = false;

  unsigned replaced_node_count_ = 0;
  double failed_attempt_seconds_ = 0;

  double progress_time_ = 0;
  double load_sample_time_ = 0;
  std::map<NodeIndex, NodeLoad> load_samples_;
};

}  // namespace roundtrip
