// Decides when an attempt stops, and holds the work that it leaves to its child tasks. Whenever the kernel
// asks, the cycles of the attempt's task are the disjoint union of those written, those deferred and those
// still to do.
#pragma once

#include <vector>

#include "base/clock.h"
#include "base/compute_pool.h"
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

  // In quanta, since the attempt began.
  double get_elapsed_time() const { return (get_monotonic_seconds() - start_seconds_) / quantum_seconds_; }
  // Deferred tasks reach idle workers only when the attempt ends, so a few of them end it.
  bool is_spent() const { return deferred_tasks_.size() >= kDeferredCountMax || get_elapsed_time() >= 1; }

  void defer_task(SearchTask task) { deferred_tasks_.push_back(std::move(task)); }
  void defer_slices(std::span<const Slice> slices) {
    for (const Slice& slice : slices) defer_task(slice.to_task());
  }
  const std::vector<SearchTask>& get_deferred_tasks() const { return deferred_tasks_; }

 private:
  static constexpr size_t kDeferredCountMax = 4;

  const WorkerContext& context_;
  double quantum_seconds_;
  double start_seconds_ = get_monotonic_seconds();
  std::vector<SearchTask> deferred_tasks_;
};

}  // namespace roundtrip
