// Handles the destroyed blobs of jobs that have ended. It keeps JobRecord::result_loss current, and computes
// the blobs of complete jobs again, one job at a time and while no job runs. A cancelled or failed job
// computes its blobs again when it is resumed.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/runner/loss_handler.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class ResultRecovery {
 public:
  explicit ResultRecovery(CoordinatorContext& context) : context_(context) {}

  void record_losses();
  // Call it while no job runs. Returns true while a recomputation occupies the nodes. A waiting job lets one
  // recovery go first, but no retry of a failed one.
  bool advance_recovery(bool is_job_waiting);
  // Frees the nodes for a job with a positive priority. The recomputation starts again later.
  void suspend_recovery();
  // Whether a recovery would go before a waiting job.
  bool has_urgent_job() { return find_due_job(/*is_job_waiting=*/true) != nullptr; }
  // Call it whenever a job has run to its end, or has been deferred.
  void allow_next_recovery() { has_delayed_job_ = false; }
  // Call it before `job` is replaced or deleted.
  void forget_job(const Job& job);

 private:
  struct DamagedJob {
    DamagedJob(CoordinatorContext& context, Job& job)
        : losses(context, job), command_sequence(job.record.command_sequence()) {}

    LossHandler losses;
    uint64_t command_sequence;
    // False from the job's unloading until repair has found its losses again, so that a failure is
    // remembered.
    bool is_loss_confirmed = false;
  };

  void update_job(Job& job);
  void commit_loss(Job& job, const std::optional<ResultLoss>& loss);
  Job* find_due_job(bool is_job_waiting);
  void end_recovery();

  CoordinatorContext& context_;
  ScanLimiter scan_limiter_{context_.environment};
  std::map<std::string, DamagedJob> damaged_jobs_;  // by ID
  bool has_delayed_job_ = false;
  // These belong to CoordinatorContext::recovering_job.
  std::optional<MemoryPolicy> memory_;
  std::unique_ptr<JobStep> step_;
  bool is_retry_ = false;
};

// Throws if `job` is complete, but blobs of its result are destroyed or have no copy on a node that is up.
// A complete job must be loaded.
void check_result_is_intact(const BlobCatalog& catalog, const Job& job);

}  // namespace roundtrip
