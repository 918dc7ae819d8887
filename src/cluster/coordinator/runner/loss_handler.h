// Decides when to compute the lost blobs of one job again, and describes what is lost and what follows.
#pragma once

#include <memory>
#include <optional>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/phases/job_step.h"
#include "cluster/coordinator/runner/lost_blobs.h"
#include "cluster/coordinator/runner/memory_policy.h"

namespace roundtrip {

class LossHandler {
 public:
  LossHandler(CoordinatorContext& context, Job& job) : context_(context), job_(job) {}

  void update_timeouts() { lost_blobs_.update_timeouts(); }
  bool is_recomputation_due();
  // Call it only if a recomputation is due and the previous one has ended. The step replaces the job's
  // current one, and must outlive neither this object nor `memory`.
  std::unique_ptr<JobStep> create_recomputation(MemoryPolicy& memory);
  // Whether the last recomputation of blobs that are still lost has failed.
  bool has_failed() const { return graph_failure_.has_value() || search_failure_.has_value(); }
  // Nothing if the job needs no lost blob.
  std::optional<Stall> describe_loss() const;
  // Extends a stall that a step has set.
  void explain_stall(Stall& stall) const;

 private:
  struct Failure {
    Error error;
    double backoff_seconds;
    double retry_time;
  };

  bool is_graph_due();
  bool is_search_due();
  bool is_attempt_due(const std::optional<Failure>& failure) const;
  void record_failure(std::optional<Failure>& failure, const Error& error) const;

  CoordinatorContext& context_;
  Job& job_;
  LostBlobs lost_blobs_{context_, job_};
  // Segments need only the pieces, so their recomputation does not wait for that of a component table.
  std::optional<Failure> graph_failure_;
  std::optional<Failure> search_failure_;
};

}  // namespace roundtrip
