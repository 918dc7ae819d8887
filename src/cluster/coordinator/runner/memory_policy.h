// Decides what follows when the running job lacks memory. The decisions are stored with the job, and
// use whichever nodes are up.
#pragma once

#include "cluster/coordinator/context.h"

namespace roundtrip {

class MemoryPolicy {
 public:
  // Applies the stored fallbacks to the membership, until the object is destroyed.
  MemoryPolicy(CoordinatorContext& context, Job& job);
  ~MemoryPolicy();
  MemoryPolicy(const MemoryPolicy&) = delete;
  MemoryPolicy& operator=(const MemoryPolicy&) = delete;

  // Call it before each of the first three phases starts. Leaves out the smallest nodes if the job is faster
  // without them.
  void omit_small_nodes();
  // Call it while each run of the partition phase is in progress.
  void record_partition_run();
  // Returns whether `failed_phase` should run again. It precedes the job's phase in a recomputation.
  bool try_next_fallback(JobPhase failed_phase, const Error& error);
  // Returns false if no node was omitted for its memory.
  bool try_use_small_nodes();
  // Replaces the planner's choice of dfs by join, if that fits the work nodes. If it returns true, the caller
  // must destroy the job's SearchScheduler before it advances again.
  bool try_fall_back_to_join();
  // The earlier shards are tried again. Only a `cause` that waiting cannot remove rules out a further try.
  void cancel_resharding(const Error& cause);
  // Fails the job with the --node-memory that is enough. A resumed job then starts without fallbacks.
  void fail_job(const Error& error);

 private:
  bool try_select_large_nodes();
  bool try_clear_measured_sizes();
  bool try_start_resharding(JobPhase failed_phase, const Error& error);
  bool try_commit_node_selection(uint64_t bytes_min);
  void commit_node_memory_bytes_min(uint64_t bytes);

  CoordinatorContext& context_;
  Job& job_;
  // Of the runs on which the stored GraphSizes may rest. 0 if they precede this object, which costs a run.
  uint32_t run_node_count_min_ = UINT32_MAX;
  uint64_t resharded_membership_version_ = 0;
  std::optional<JobPhase> selection_phase_;  // for which omit_small_nodes has last decided
  unsigned unexplained_stall_count_ = 0;
  // As when the input was deleted. Another try would exclude the nodes that the job waits for.
  bool has_resharding_failed_ = false;
};

}  // namespace roundtrip
