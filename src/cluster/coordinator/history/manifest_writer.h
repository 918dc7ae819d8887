// Keeps a copy of each job's records in a blob, for ManifestImporter. A manifest is written when a job
// starts, periodically during its search, before it completes, and when it fails or is cancelled. The
// manifest of a completion follows its confirmation by the witnesses, so whoever imports it may show it.
#pragma once

#include <string>

#include "cluster/coordinator/replication/blob_transfer.h"
#include "cluster/coordinator/restore/witness_quorum.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class ManifestWriter {
 public:
  ManifestWriter(CoordinatorContext& context, WitnessQuorum& witnesses)
      : context_(context), witnesses_(witnesses) {}

  void update_manifests();

 private:
  void confirm_completion(Job& job);
  bool is_manifest_due(const Job& job) const;
  Job* find_due_job() const;
  void write_manifest(Job& job);
  void record_failure(Job& job, const Error& error);

  CoordinatorContext& context_;
  WitnessQuorum& witnesses_;
  BlobTransfer transfer_{context_};
  // Serializing a large manifest takes the coordinator's thread for seconds.
  ScanLimiter retry_limiter_{context_.environment};
  bool has_last_write_failed_ = false;
  bool is_completion_confirmed_ = false;  // of the running job
  double scan_time_ = 0;
  double periodic_write_time_ = 0;
  const Job* scanned_running_job_ = nullptr;
};

}  // namespace roundtrip
