// Runs a node's tasks of the pipeline, and keeps their outcomes and chunks until their run ends. Neither
// depends on the coordinator that asked for them. Thread-safe.
#pragma once

#include <future>
#include <list>
#include <set>

#include "base/compute_pool.h"
#include "cluster/control.pb.h"
#include "cluster/node/execution/memory_budget.h"
#include "pipeline/saved_outputs.h"
#include "pipeline/task_execution.h"

namespace roundtrip {

class TaskHost {
 public:
  // Loads the outputs that an earlier process has left in `output_directory`.
  TaskHost(Transport& transport, BlobStore& blobs, ComputePool& pool, MemoryBudget& memory,
           std::filesystem::path spill_directory, std::filesystem::path output_directory);

  // Blocks, and sets the outcome or the error in the result, also for the grouped tasks. If an earlier epoch
  // started the task, that execution answers.
  CommandReply run_task(const RunTaskCommand& command, uint64_t epoch);
  // The finished and the running tasks.
  std::vector<TaskOutcome> list_tasks(const std::string& run_id) const;

  // These do not block. A command that arrives later still runs; the next heartbeat then ends its run again.
  void cancel_execution(uint64_t execution_id, uint64_t epoch);
  void move_chunks(const ChunkMoves& moves);
  void prefetch_chunks(const PrefetchCommand& command) { service_.get_prefetcher().start_prefetch(command); }
  // Keeps the outcomes, which a new coordinator needs until the phase commits.
  void release_chunks(const std::string& run_id);
  void end_run(const std::string& run_id);
  void end_all_runs();

  // A cancelled task that does not end is blocked in the kernel, as on a hung mount. This gives its compute
  // slot and its memory back to the node. Call it periodically.
  void abandon_stuck_executions();

  // Adds the runs and the waits for chunks.
  void describe_runs(Heartbeat& heartbeat) const;
  // Adds to the worker count and the spilled bytes.
  void measure_tasks(NodeLoad& load) const;

 private:
  using TaskKey = std::pair<uint64_t, uint32_t>;  // stage ID and task index

  struct Execution {
    std::string run_id;
    std::string program;
    uint32_t stage_index;
    // Of the latest command that awaits it.
    uint64_t epoch = 0;
    uint64_t id = 0;
    std::shared_future<CommandReply> reply;
    ChunkLocations locations;
    std::stop_source stop_source;
    std::optional<double> cancel_time;
    // Only while it runs.
    TaskExecution* task = nullptr;
    MemoryBudget::Lease memory_lease;
    std::unique_ptr<ComputePool::ExtraSlot> replacement_slot;
  };
  struct Run {
    std::map<TaskKey, std::shared_ptr<Execution>> latest_executions;
    std::map<TaskKey, TaskOutput> outputs;
    std::set<TaskKey> unsaved_keys;
    std::map<uint64_t, SharedTaskState> state_by_stage;
  };

  MemoryBudget::Lease try_acquire_chunk_memory(uint64_t bytes);
  TaskOutcome execute_task(const RunTaskCommand& command, Run& run, Execution& execution,
                           CommandReply& reply);
  void save_outputs(const std::string& run_id, Run& run);
  // Cancels one execution that holds memory while it waits for chunks, which `starting` may have to compute.
  void evict_waiting_execution(const Execution& starting);
  // These require `mutex_`. The result of the first must be called once, without the mutex; it runs the task.
  std::function<CommandReply()> register_execution(const RunTaskCommand& command, uint64_t epoch);
  void release_run_chunks(const std::string& run_id, Run& run);
  void publish_output(Run& run, TaskOutput output);
  void cancel_executions(const std::function<bool(const Execution&)>& is_selected);

  BlobStore& blobs_;
  ComputePool& pool_;
  MemoryBudget& memory_;
  const std::filesystem::path spill_directory_;
  const std::filesystem::path output_directory_;
  ChunkStore store_;
  ChunkService service_;

  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Run>> runs_;
  std::list<std::shared_ptr<Execution>> running_executions_;
  bool has_ended_all_runs_ = false;
  uint64_t ended_spilled_bytes_ = 0;
  // Several threads, because a hung disk may block one.
  BlockingPool cleanup_pool_{4};
};

}  // namespace roundtrip
