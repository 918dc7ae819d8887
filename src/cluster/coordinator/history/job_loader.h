// Reads what a new coordinator starts without, and has the nodes list the blobs of those jobs. The compacted
// task commits come from the metadata store, in the background. An archived job comes from its manifest, on
// demand, and leaves memory again. See "Job history" in docs/internals/cluster.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/coordinator/replication/blob_transfer.h"
#include "cluster/coordinator/runner/job_runner.h"

namespace roundtrip {

// The memory and the time that loading an archived job takes, in task commits.
uint64_t estimate_load_cost(const Job& job);

using ClientCallback = std::function<void(std::optional<Error> error, ClientReply reply)>;

class JobLoader {
 public:
  JobLoader(CoordinatorContext& context, JobRunner& runner) : context_(context), runner_(runner) {}

  void advance_loads();
  // Returns Job::is_loaded. Repeat the call for as long as the job is needed. Throws if its manifest cannot
  // be read.
  bool request_job(Job& job);
  // Reads the input paths that the statuses of archived jobs in `reply` lack, and passes it on.
  void add_archived_paths(ClientReply reply, const ClientCallback& on_complete);

 private:
  struct Load {
    uint64_t job_generation = 0;
    bool is_reading = false;
    uint32_t batch_count = 0;  // that `contents` has
    std::optional<Job> contents;
    // Only for an archived job.
    double request_time = 0;
    size_t read_count = 0;
    std::optional<Error> error;
    double retry_time = 0;
    std::optional<BlobTransfer> transfer;
    CallbackGuard guard;
  };

  using ReadCallback = std::function<void(std::span<const KeyValue>)>;

  void read_stored_paths(const Job& job, ReadCallback on_read);
  void repair_archived_paths(Job& job);
  bool try_make_room(const Job& job);
  Load& start_load(Job& job);
  void unload_job(Job& job);
  void advance_load(Job& job, Load& load);
  // Runs `apply`, and marks the job as damaged if that throws kCorrupt.
  void apply_or_mark_damaged(Job& job, const std::function<void()>& apply);
  void read_history(Job& job, Load& load);
  void read_manifest(const Job& job, Load& load);

  CoordinatorContext& context_;
  JobRunner& runner_;
  // The jobs that are being loaded, and the archived ones in memory.
  std::map<std::string, Load> load_by_job_;
  // By job ID and Job::generation.
  std::map<std::pair<std::string, uint64_t>, std::vector<ReadCallback>> path_callbacks_;
  double scan_time_ = 0;
};

}  // namespace roundtrip
