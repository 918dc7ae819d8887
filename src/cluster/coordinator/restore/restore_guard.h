// Keeps jobs from running, and clients from seeing or changing them, while the metadata may lack a completion
// or a deletion. See docs/internals/witnesses.md.
#pragma once

#include <optional>

#include "cluster/coordinator/restore/completion_registry.h"
#include "cluster/coordinator/restore/manifest_importer.h"
#include "cluster/coordinator/restore/witness_quorum.h"

namespace roundtrip {

class RestoreGuard {
 public:
  RestoreGuard(CoordinatorContext& context, const ManifestImporter& importer,
               const CompletionRegistry& completions, WitnessQuorum& witnesses)
      : context_(context), importer_(importer), completions_(completions), witnesses_(witnesses) {}

  // Call it once the warm-up has ended, before requests are executed.
  void update_wait();
  // Whether requests should wait, because the reports that they need are probably about to arrive.
  bool must_defer_requests() const;
  // Throws kUnavailable if the answer to `request` needs witnesses that are missing.
  void check_request(const ClientRequest& request) const;
  // Returns false if the next job may run.
  bool try_stall_next_job();

 private:
  std::optional<Stall> find_job_stall(const Job& job) const;

  CoordinatorContext& context_;
  const ManifestImporter& importer_;
  const CompletionRegistry& completions_;
  WitnessQuorum& witnesses_;
  // Set during a wait for reports: when requests begin to be refused instead of deferred.
  std::optional<double> refusal_time_;
  bool is_refusing_ = false;
  Job* stalled_job_ = nullptr;
};

}  // namespace roundtrip
