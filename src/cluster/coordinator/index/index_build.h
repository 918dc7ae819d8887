// One attempt to build a job's account index. Destroying it cancels its tasks. No later coordinator continues
// it.
#pragma once

#include "cluster/coordinator/pipeline/task_scheduler.h"
#include "cluster/coordinator/replication/blob_transfer.h"
#include "index/index.pb.h"

namespace roundtrip {

// See digest_segments. `job` is complete and loaded.
uint64_t compute_segment_digest(const Job& job);

class IndexBuild {
 public:
  // `job` is complete and loaded, and may be unloaded afterwards. Throws kUnavailable if a segment is
  // unreachable, and kDiskFull if the index would take much of the free disk space.
  IndexBuild(CoordinatorContext& context, const Job& job);
  ~IndexBuild();

  // Returns the descriptor once it is stored. Throws if the build has failed or stalled.
  std::optional<AccountIndexDescriptor> advance_build();

  const std::string& get_job_id() const { return job_id_; }
  const std::string& get_prefix() const { return prefix_; }

 private:
  void write_descriptor();

  CoordinatorContext& context_;
  const std::string job_id_;
  std::string run_id_;
  std::string prefix_;
  std::optional<TaskScheduler> scheduler_;
  AccountIndexDescriptor descriptor_;
  BlobTransfer transfer_{context_};
  bool has_started_write_ = false;
  std::optional<Error> write_error_;
};

}  // namespace roundtrip
