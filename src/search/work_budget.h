// Decides when an attempt stops, and holds the work that it leaves to its child tasks. Whenever the kernel
// asks, the cycles of the attempt's task are the disjoint union of those written, those deferred and those
// still to do.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/compute_pool.h"
#include "base/cpu_clock.h"
#include "exchange/worker_context.h"
#include "search/slice.h"

namespace roundtrip {

class WorkBudget {
 public:
  WorkBudget(const WorkerContext& context, double quantum_seconds)
      : context_(context), quantum_seconds_(quantum_seconds) {}

  // Every loop whose length the graph decides calls this. Throws kAborted, and answers peers' queries.
  void poll_node() const {
    context_.throw_if_cancelled();
    ComputePool::run_pending_jobs();
  }

  // The time until the first call is the startup time, which every child task would take again.
  void record_progress() {
    if (startup_seconds_ == 0) startup_seconds_ = get_elapsed_seconds();
  }

  // In quanta, since the attempt began. While the attempt mostly waits, a quantum lasts up to
  // kStartupFactor startup times. Otherwise slow queries would divide a range into tasks of one search each.
  double get_elapsed_time() const {
    const double seconds = get_elapsed_seconds();
    const double extended_quantum_seconds = kStartupFactor * startup_seconds_;
    if (extended_quantum_seconds <= quantum_seconds_) return seconds / quantum_seconds_;
    return std::max(std::min(seconds, measure_busy_seconds()) / quantum_seconds_,
                    seconds / extended_quantum_seconds);
  }
  // Deferred tasks reach idle workers only when the attempt ends, so a few of them end it.
  // An attempt may overrun its quantum by half if it would then finish: `rest_per_done` times as much is
  // left. Its time counts in units of `quantum_count` quanta.
  bool is_spent(double rest_per_done = 1, double quantum_count = 1) const {
    if (deferred_tasks_.size() >= kDeferredCountMax || prefers_path_search_) return true;
    // The CPU clock takes a system call, so the monotonic clock is tested first.
    if (get_elapsed_seconds() < quantum_count * quantum_seconds_) return false;
    return get_elapsed_time() >= quantum_count * std::max(1.0, 1.5 / (1 + rest_per_done));
  }

  // For work that began at `start_time`, after a setup that a child task would repeat, and of which
  // `rest_per_done` times as much is left. Returns into how many tasks to divide that, or 0 to go on.
  double count_tasks_for_rest(double start_time, double rest_per_done) const {
    if (rest_per_done == 0) return 0;
    const double done_task_count = (get_elapsed_time() - start_time) / std::max(1.0, 2 * start_time);
    return done_task_count > 0.5 && done_task_count * rest_per_done > 2 ? done_task_count * rest_per_done : 0;
  }

  // These set the hints of the tasks that are deferred from now on. See search/paths/path_fallback.h.
  void prefer_path_search() { prefers_path_search_ = true; }
  void record_abandoned_start(Vertex start) { abandoned_starts_.insert(start); }
  bool is_path_search_preferred() const { return prefers_path_search_; }
  bool is_start_abandoned(Vertex start) const { return abandoned_starts_.contains(start); }
  // For split_range. The kernel's time does not predict that of the path search, whose range stays whole.
  // Time in which the attempt mostly waited does not count: more tasks would wait for the same replicas.
  double get_range_time() const {
    return prefers_path_search_ ? 0 : std::min(get_elapsed_time(), measure_busy_seconds() / quantum_seconds_);
  }

  void defer_task(SearchTask task) {
    if (is_start_abandoned(task.first_start())) {
      task.set_path_search_hint(PATH_SEARCH_HINT_ABANDONED);
    } else if (prefers_path_search_ && !task.has_slice()) {
      task.set_path_search_hint(PATH_SEARCH_HINT_PREFERRED);
    }
    deferred_tasks_.push_back(std::move(task));
  }
  void defer_slices(std::span<const Slice> slices) {
    for (const Slice& slice : slices) defer_task(slice.to_task());
  }
  const std::vector<SearchTask>& get_deferred_tasks() const { return deferred_tasks_; }

 private:
  static constexpr size_t kDeferredCountMax = 4;
  static constexpr double kStartupFactor = 4;
  // A worker that shares its core with one other gets 0.5.
  static constexpr double kBusyCpuShareMin = 0.25;

  double get_elapsed_seconds() const { return get_monotonic_seconds() - start_seconds_; }
  double measure_busy_seconds() const {
    return (measure_thread_cpu_seconds() - start_cpu_seconds_) / kBusyCpuShareMin;
  }

  const WorkerContext& context_;
  double quantum_seconds_;
  double start_seconds_ = get_monotonic_seconds();
  double start_cpu_seconds_ = measure_thread_cpu_seconds();
  double startup_seconds_ = 0;
  std::vector<SearchTask> deferred_tasks_;
  bool prefers_path_search_ = false;
  std::set<Vertex> abandoned_starts_;
};

}  // namespace roundtrip
