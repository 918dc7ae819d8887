// Runs a node's workers of each attempt, one thread each. Thread-safe.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/node/execution/write_behind_budget.h"
#include "cluster/node/partitions/partition_server.h"
#include "exchange/exchange_service.h"
#include "storage/blob_store.h"

namespace roundtrip {

class WorkerHost {
 public:
  // Empties `spill_directory`.
  WorkerHost(Transport& transport, BlobStore& blobs, ComputePool& pool, MemoryBudget& memory,
             PartitionServer& partitions, std::filesystem::path spill_directory,
             unsigned syncing_attempt_count_max);

  // Blocks until every worker has ended. Throws the error that caused the failure, rather than one of the
  // kAborted errors that followed from it. The reply has `results` or `is_syncing`.
  CommandReply run_workers(const RunWorkersCommand& command, CommandOrder order);
  // After a reply with `is_syncing`: blocks until the attempt's segments are synced, and returns its results.
  CommandReply await_segments(const std::string& attempt_id);

  // These also stop an attempt whose command arrives later.
  void cancel_attempt(const std::string& attempt_id);
  void cancel_attempts_before(uint64_t epoch);
  // Aborts only the workers' exchange. Workers of the crossing phase then return what they have finished.
  void interrupt_attempt(const std::string& attempt_id);

  std::map<std::string, double> get_progress_by_attempt() const;
  // Sets the worker count and the spilled bytes.
  void measure_workers(NodeLoad& load) const;

 private:
  struct RunningAttempt {
    uint64_t epoch = 0;
    std::stop_source stop_source;
    std::stop_source exchange_stop_source;  // follows `stop_source` while the workers run
    std::deque<WorkerCounters> counters;
    std::map<int, std::function<double()>> cpu_timers;  // of the running search workers, by local index
    std::unique_ptr<AttemptBlobs> blobs;
    std::vector<WorkerResult> results;
    MemoryBudget::Lease write_behind_lease;  // from the reply with `is_syncing` on
    bool is_suspended = false;  // between that reply and await_segments, no thread uses the attempt
  };

  RunningAttempt& register_attempt(const RunWorkersCommand& command, uint64_t epoch);
  void unregister_attempt(const std::string& attempt_id);
  void erase_stopped_suspended_attempts();
  void run_local_workers(const RunWorkersCommand& command, CommandOrder order, RunningAttempt& attempt);
  bool try_suspend_attempt(RunningAttempt& attempt);
  static CommandReply sync_results(RunningAttempt& attempt);
  WorkerResult run_worker(const RunWorkersCommand& command, const WorkerRequest& request, int local_index,
                          RunningAttempt& attempt, BlobAccess& blobs);
  WorkerResult run_program(WorkerContext& context, const WorkerRequest& request, const std::string& graph_id);

  BlobStore& blobs_;
  ComputePool& pool_;
  MemoryBudget& memory_;
  PartitionServer& partitions_;
  const std::filesystem::path spill_directory_;
  ExchangeService exchange_service_;
  WriteBehindBudget write_behind_budget_;

  mutable std::mutex mutex_;
  std::map<std::string, RunningAttempt> attempts_;
  std::deque<std::string> cancelled_ids_;
  uint64_t epoch_min_ = 0;
  uint64_t ended_spilled_bytes_ = 0;
};

}  // namespace roundtrip
