// Runs a node's workers of each attempt, one thread each. Thread-safe.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/node/partition_server.h"
#include "exchange/exchange_service.h"
#include "storage/blob_store.h"

namespace roundtrip {

class WorkerHost {
 public:
  // Empties `spill_directory`.
  WorkerHost(Transport& transport, BlobStore& blobs, ComputePool& pool, MemoryBudget& memory,
             PartitionServer& partitions, std::filesystem::path spill_directory);

  // Blocks until every worker has ended. Throws the error that caused the failure, rather than one of the
  // kAborted errors that followed from it.
  std::vector<WorkerResult> run_workers(const RunWorkersCommand& command, CommandOrder order);

  // These also stop an attempt whose command arrives later.
  void cancel_attempt(const std::string& attempt_id);
  void cancel_attempts_before(uint64_t epoch);

  std::map<std::string, double> get_progress_by_attempt() const;
  // Sets the worker count and the spilled bytes.
  void measure_workers(NodeLoad& load) const;

 private:
  struct RunningAttempt {
    uint64_t epoch = 0;
    std::stop_source stop_source;
    std::deque<WorkerCounters> counters;
    std::map<int, std::function<double()>> cpu_timers;  // of the running search workers, by local index
  };

  RunningAttempt& register_attempt(const RunWorkersCommand& command, uint64_t epoch);
  void unregister_attempt(const std::string& attempt_id);
  WorkerResult run_worker(const RunWorkersCommand& command, const WorkerRequest& request, int local_index,
                          RunningAttempt& attempt, BlobAccess& blobs);
  WorkerResult run_program(WorkerContext& context, const WorkerRequest& request, const std::string& graph_id);

  BlobStore& blobs_;
  ComputePool& pool_;
  MemoryBudget& memory_;
  PartitionServer& partitions_;
  const std::filesystem::path spill_directory_;
  ExchangeService exchange_service_;

  mutable std::mutex mutex_;
  std::map<std::string, RunningAttempt> attempts_;
  std::deque<std::string> cancelled_ids_;
  uint64_t epoch_min_ = 0;
  uint64_t ended_spilled_bytes_ = 0;
};

}  // namespace roundtrip
