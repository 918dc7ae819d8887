#include "cluster/node/execution/worker_host.h"

#include <pthread.h>

#include <algorithm>
#include <thread>

#include "base/catch_error.h"
#include "base/cpu_clock.h"
#include "base/crash_point.h"
#include "base/scope_exit.h"
#include "cluster/memory_plan.h"
#include "cluster/node/process.h"
#include "input/exclusion_set.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

constexpr size_t kCancelledIdCountMax = 64;
// Segments that are synced within this time need no second command from the coordinator.
constexpr std::chrono::milliseconds kSyncGraceTime{20};

// The result returns the CPU seconds of the calling thread since now. Any thread may call it while that
// exists.
auto start_thread_cpu_timer() {
  clockid_t clock{};
  pthread_getcpuclockid(pthread_self(), &clock);
  return [clock, start_seconds = read_clock_seconds(clock)] {
    return read_clock_seconds(clock) - start_seconds;
  };
}

// The local phase fills the waits of the cells, whose short supersteps must not wait for long ones. Otherwise
// a heavy start vertex goes ahead of the ranges on its node, which can be divided to fill the search's tail.
ComputePool::Priority select_priority(const SearchRequest& request) {
  const SearchTask& task = request.task();
  if (task.phase() == SEARCH_PHASE_LOCAL) return ComputePool::Priority::kBackground;
  if (request.send_paths()) return ComputePool::Priority::kTimeShared;
  return task.end_start() == task.first_start() + 1 ? ComputePool::Priority::kUrgent
                                                    : ComputePool::Priority::kNormal;
}

}  // namespace

WorkerHost::WorkerHost(Transport& transport, BlobStore& blobs, ComputePool& pool, MemoryBudget& memory,
                       PartitionServer& partitions, std::filesystem::path spill_directory,
                       unsigned syncing_attempt_count_max)
    : blobs_(blobs),
      pool_(pool),
      memory_(memory),
      partitions_(partitions),
      spill_directory_(std::move(spill_directory)),
      exchange_service_(transport),
      write_behind_budget_(memory.get_capacity_bytes(), syncing_attempt_count_max) {
  std::error_code ignored;
  std::filesystem::remove_all(spill_directory_, ignored);
}

CommandReply WorkerHost::run_workers(const RunWorkersCommand& command, CommandOrder order) {
  RunningAttempt& attempt = register_attempt(command, order.first);
  bool is_suspended = false;
  const ScopeExit unregister([&] {
    if (!is_suspended) unregister_attempt(command.attempt_id());
  });
  run_local_workers(command, order, attempt);
  CommandReply reply;
  if (command.graph_id().empty()) {
    reply.mutable_results()->Assign(attempt.results.begin(), attempt.results.end());
    hit_crash_point("cluster.after_checkpoint_sync");
    return reply;
  }
  is_suspended = try_suspend_attempt(attempt);
  if (!is_suspended) return sync_results(attempt);
  hit_crash_point("cluster.after_worker_release");
  reply.set_is_syncing(true);
  return reply;
}

// Returns false as soon as the segments are synced. After true, another thread may erase `attempt`.
bool WorkerHost::try_suspend_attempt(RunningAttempt& attempt) {
  const std::vector<uint64_t> segment_sizes = attempt.blobs->list_write_behind_sizes();
  while (!attempt.blobs->try_sync_blobs(kSyncGraceTime)) {
    MemoryBudget::Lease lease = write_behind_budget_.try_acquire_segments(segment_sizes);
    const std::lock_guard lock(mutex_);
    if (attempt.stop_source.stop_requested()) throw Error(ErrorCode::kAborted, "the attempt was cancelled");
    attempt.write_behind_lease = std::move(lease);
    if (attempt.write_behind_lease) return attempt.is_suspended = true;
  }
  return false;
}

CommandReply WorkerHost::await_segments(const std::string& attempt_id) {
  std::unique_lock lock(mutex_);
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || !std::exchange(entry->second.is_suspended, false))
    throw Error(ErrorCode::kAborted, "attempt {} was cancelled", attempt_id);
  RunningAttempt& attempt = entry->second;
  lock.unlock();
  const ScopeExit unregister([&] { unregister_attempt(attempt_id); });
  return sync_results(attempt);
}

CommandReply WorkerHost::sync_results(RunningAttempt& attempt) {
  const std::stop_callback abort_blobs(attempt.stop_source.get_token(), [&] { attempt.blobs->abort(); });
  for (const BlobRef& blob : attempt.blobs->sync_blobs()) {
    for (WorkerResult& result : attempt.results) {
      if (result.search().segment().id() == blob.id()) *result.mutable_search()->mutable_segment() = blob;
    }
  }
  hit_crash_point("cluster.after_segment_sync");
  CommandReply reply;
  reply.mutable_results()->Assign(attempt.results.begin(), attempt.results.end());
  return reply;
}

// Sets `attempt.blobs` and `attempt.results`. The workers' memory is released when it returns.
void WorkerHost::run_local_workers(const RunWorkersCommand& command, CommandOrder order,
                                   RunningAttempt& attempt) {
  const std::stop_token stop_token = attempt.stop_source.get_token();
  const bool is_search = !command.graph_id().empty();
  if (!is_search) partitions_.release_partitions(order);
  const MemoryBudget::Lease lease =
      memory_.acquire_bytes(command.worker_share_bytes() * command.workers_size(), stop_token);
  const ScopeExit trim([is_search] {
    if (!is_search) schedule_memory_release();
  });
  const std::unique_ptr<AttemptBlobs>& blobs = attempt.blobs =
      blobs_.open_attempt(command.job_id() + "/" + command.attempt_id(), command.placement());
  if (is_search) blobs->enable_write_behind();
  const std::stop_callback abort_blobs(stop_token, [&blobs] { blobs->abort(); });
  const std::stop_callback abort_exchange(stop_token, [&] { attempt.exchange_stop_source.request_stop(); });

  std::vector<WorkerResult> results(command.workers_size());
  std::vector<std::optional<Error>> errors(results.size());
  const auto run_local_worker = [&](int local_index) {
    errors[local_index] = catch_error([&] {
      results[local_index] = run_worker(command, command.workers(local_index), local_index, attempt, *blobs);
    });
    if (errors[local_index]) attempt.stop_source.request_stop();
  };
  {
    std::vector<std::jthread> threads;
    if (const std::optional<Error> error = catch_error([&] {
          for (int local_index = 1; local_index < command.workers_size(); ++local_index)
            threads.emplace_back(run_local_worker, local_index);
        })) {
      // The workers that did start would wait for the others.
      attempt.stop_source.request_stop();
      throw Error(ErrorCode::kUnavailable, "cannot start {} worker threads: {}", results.size(),
                  error->what());
    }
    if (!results.empty()) run_local_worker(0);
  }
  std::erase(errors, std::nullopt);
  if (!errors.empty()) {
    throw *std::ranges::min(errors, {},
                            [](const auto& error) { return error->get_code() == ErrorCode::kAborted; });
  }
  attempt.results = std::move(results);
}

WorkerResult WorkerHost::run_worker(const RunWorkersCommand& command, const WorkerRequest& request,
                                    int local_index, RunningAttempt& attempt, BlobAccess& blobs) {
  const WorkerShare share =
      divide_worker_share(command.worker_share_bytes(), command.worker_addresses_size());
  const GroupMembership membership{command.attempt_id(),
                                   {command.worker_addresses().begin(), command.worker_addresses().end()},
                                   request.worker_index(),
                                   share.exchange_bytes};
  const std::filesystem::path spill_directory =
      spill_directory_ / fmt::format("{}-{}", command.attempt_id(), request.worker_index());
  const ScopeExit remove_spill_directory([&] {
    std::error_code ignored;
    std::filesystem::remove_all(spill_directory, ignored);
  });

  WorkerResult result;
  const std::stop_token stop_token = attempt.stop_source.get_token();
  exchange_service_.run_worker(membership, attempt.exchange_stop_source.get_token(), [&](Exchange& exchange) {
    const ComputePool::Slot slot(pool_, select_priority(request.search()));
    WorkerContext context{
        {blobs, share.program_bytes, spill_directory, stop_token, attempt.counters[local_index]}, exchange};
    const auto measure_cpu_seconds = start_thread_cpu_timer();
    const ScopeExit remove_timer([&] {
      const std::lock_guard lock(mutex_);
      attempt.cpu_timers.erase(local_index);
    });
    if (request.has_search()) {
      const std::lock_guard lock(mutex_);
      attempt.cpu_timers[local_index] = measure_cpu_seconds;
    }
    result = run_program(context, request, command.graph_id());
    result.set_cpu_seconds(measure_cpu_seconds());
  });
  return result;
}

WorkerResult WorkerHost::run_program(WorkerContext& context, const WorkerRequest& request,
                                     const std::string& graph_id) {
  WorkerResult result;
  switch (request.program_case()) {
    case WorkerRequest::kScc:
      *result.mutable_scc() = run_scc(context, request.scc());
      break;
    case WorkerRequest::kSearch:
      *result.mutable_search() =
          run_search(context, *partitions_.create_client(graph_id, context.stop_token), request.search());
      break;
    default:
      throw Error(ErrorCode::kInternal, "the worker's program is unknown to this version");
  }
  return result;
}

WorkerHost::RunningAttempt& WorkerHost::register_attempt(const RunWorkersCommand& command, uint64_t epoch) {
  const std::lock_guard lock(mutex_);
  const std::string& attempt_id = command.attempt_id();
  if (epoch < epoch_min_ || attempts_.contains(attempt_id) ||
      std::ranges::find(cancelled_ids_, attempt_id) != cancelled_ids_.end()) {
    throw Error(ErrorCode::kAborted, "attempt {} was cancelled", attempt_id);
  }
  RunningAttempt& attempt = attempts_[attempt_id];
  attempt.epoch = epoch;
  attempt.counters.resize(command.workers_size());
  return attempt;
}

void WorkerHost::unregister_attempt(const std::string& attempt_id) {
  decltype(attempts_)::node_type entry;  // destroyed after the lock
  const std::lock_guard lock(mutex_);
  entry = attempts_.extract(attempt_id);
  for (const WorkerCounters& counters : entry.mapped().counters)
    ended_spilled_bytes_ += counters.spilled_bytes;
}

// Erasing an attempt discards its unfinished copies.
void WorkerHost::erase_stopped_suspended_attempts() {
  std::vector<std::string> attempt_ids;
  {
    const std::lock_guard lock(mutex_);
    for (auto& [attempt_id, attempt] : attempts_) {
      if (attempt.stop_source.stop_requested() && std::exchange(attempt.is_suspended, false))
        attempt_ids.push_back(attempt_id);
    }
  }
  for (const std::string& attempt_id : attempt_ids) unregister_attempt(attempt_id);
}

void WorkerHost::cancel_attempt(const std::string& attempt_id) {
  std::stop_source stop_source(std::nostopstate);
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = attempts_.find(attempt_id); entry != attempts_.end()) {
      stop_source = entry->second.stop_source;
    } else {
      cancelled_ids_.push_back(attempt_id);
      if (cancelled_ids_.size() > kCancelledIdCountMax) cancelled_ids_.pop_front();
    }
  }
  stop_source.request_stop();
  erase_stopped_suspended_attempts();
}

void WorkerHost::interrupt_attempt(const std::string& attempt_id) {
  std::unique_lock lock(mutex_);
  const auto entry = attempts_.find(attempt_id);
  std::stop_source stop_source =
      entry == attempts_.end() ? std::stop_source(std::nostopstate) : entry->second.exchange_stop_source;
  lock.unlock();
  if (!stop_source.stop_possible()) cancel_attempt(attempt_id);
  stop_source.request_stop();
}

void WorkerHost::cancel_attempts_before(uint64_t epoch) {
  std::vector<std::stop_source> stop_sources;
  {
    const std::lock_guard lock(mutex_);
    epoch_min_ = std::max(epoch_min_, epoch);
    for (const auto& [attempt_id, attempt] : attempts_) {
      if (attempt.epoch < epoch) stop_sources.push_back(attempt.stop_source);
    }
  }
  for (const std::stop_source& stop_source : stop_sources) stop_source.request_stop();
  erase_stopped_suspended_attempts();
}

std::map<std::string, double> WorkerHost::get_progress_by_attempt() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, double> progress_by_attempt;
  for (const auto& [attempt_id, attempt] : attempts_) {
    double& progress = progress_by_attempt[attempt_id];
    for (const WorkerCounters& counters : attempt.counters) progress += counters.progress;
    for (const auto& [local_index, measure_cpu_seconds] : attempt.cpu_timers)
      progress += measure_cpu_seconds();
  }
  return progress_by_attempt;
}

void WorkerHost::measure_workers(NodeLoad& load) const {
  const std::lock_guard lock(mutex_);
  uint64_t spilled_bytes = ended_spilled_bytes_;
  uint32_t worker_count = 0;
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (!attempt.write_behind_lease) worker_count += attempt.counters.size();
    for (const WorkerCounters& counters : attempt.counters) spilled_bytes += counters.spilled_bytes;
  }
  load.set_spilled_bytes(spilled_bytes);
  load.set_worker_count(worker_count);
}

}  // namespace roundtrip
