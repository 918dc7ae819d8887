// Replaces lost shards, component tables and pieces by running the phases that wrote them again, from
// the latest phase whose inputs exist. The job keeps its phase, its ranges and its task commits.
//
// Nothing is stored until one commit swaps the blobs, so a later coordinator starts over. The shard count
// and the layout are the original ones, which gives the same ranks; the results are compared with the
// originals. For Job::needs_resharding, which precedes the ranks, the shard count changes instead.
#pragma once

#include <memory>

#include "cluster/coordinator/phases/phase.h"
#include "cluster/coordinator/runner/lost_blobs.h"
#include "cluster/coordinator/runner/memory_policy.h"
#include "cluster/coordinator/runner/recomputation_monitor.h"

namespace roundtrip {

// The earliest and the latest phase that must run again.
struct PhaseInterval {
  JobPhase first;
  JobPhase last;
};

// Nothing unless `lost_blobs` has a blob of `job` that a phase can write again, or the
// job needs resharding.
std::optional<PhaseInterval> find_phases_to_recompute(const LostBlobs& lost_blobs, const Job& job);

class Recomputation : public JobStep {
 public:
  Recomputation(CoordinatorContext& context, Job& job, const LostBlobs& lost_blobs, MemoryPolicy& memory,
                JobPhase first_phase, FailureCallback on_failure);
  ~Recomputation() override;

  // Also returns true without a commit: after a failure, if a copy has reappeared, or if the job needs
  // another shard count.
  bool advance_step() override;
  std::string describe_wait() const override {
    return runner_ ? runner_->describe_wait() : "a recomputation";
  }

 private:
  bool advance_phases();
  void accept_result(const JobCheckpoint& part);
  void update_stall();
  void commit_results();
  void release_results();

  CoordinatorContext& context_;
  Job& job_;
  const LostBlobs& lost_blobs_;
  MemoryPolicy& memory_;
  FailureCallback on_failure_;
  // The job as it was before the phase that now runs again. It is not stored.
  Job rerun_job_;
  std::unique_ptr<Phase> runner_;
  // The catalog counts these as committed, so they are repaired and not collected.
  std::vector<std::string> result_blob_ids_;
  RecomputationMonitor monitor_{context_};
};

}  // namespace roundtrip
