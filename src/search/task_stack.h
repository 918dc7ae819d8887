#pragma once

#include <chrono>
#include <vector>

#include "search/slice.h"

namespace roundtrip {

// The work that an attempt has not done yet. At every moment between two pieces of work, the cycles of the
// attempt's task are the disjoint union of those collected and those of the tasks on this stack.
class TaskStack {
 public:
  using Clock = std::chrono::steady_clock;

  explicit TaskStack(const SearchRequest& request)
      : time_slice_seconds_(request.time_slice_seconds()), sends_paths_(request.send_paths()) {}

  // In units of the time slice.
  double get_time_since(Clock::time_point time) const {
    return std::chrono::duration<double>(Clock::now() - time).count() / time_slice_seconds_;
  }
  double get_elapsed_time() const { return get_time_since(start_time_); }

  const std::vector<SearchTask>& get_tasks() const { return tasks_; }
  void push_task(const SearchTask& task) { tasks_.push_back(task); }
  void insert_task(size_t position, const SearchTask& task) {
    tasks_.insert(tasks_.begin() + static_cast<ptrdiff_t>(position), task);
  }
  void push_slices(const std::vector<Slice>& slices) {
    for (const Slice& slice : slices) push_task(slice.to_task());
  }
  // Pushes the cycles of `slice` from `first_meeting_vertex` on as new slices, if its path pass has run for
  // `elapsed_time` and is expected to need `remaining_ratio` times as long again. Children repeat the
  // blocking pass, so each must be worth several times `blocking_time`. Times are in time slices.
  bool try_defer_remainder(Slice slice, Vertex first_meeting_vertex, double blocking_time,
                           double elapsed_time, double remaining_ratio) {
    double child_count = elapsed_time * remaining_ratio / std::max(2.0, 4 * blocking_time);
    // A slice begins with its hubs, which have the most cycles per edge. The strategy dfs takes time for each
    // cycle, so `remaining_ratio` is far too high for it, and only the elapsed time justifies children.
    // See journal/dfs-traffic.md.
    if (sends_paths_ && blocking_time > 0)
      child_count = std::min(child_count, elapsed_time / (kWaveTimePerBlockingTime * blocking_time));
    if (elapsed_time <= std::max(1.0, blocking_time) || child_count <= 1) return false;
    slice.first_meeting_vertex = first_meeting_vertex;
    push_slices(slice.split_meeting_class(std::min(child_count, kRemainderChildCountMax)));
    return true;
  }
  SearchTask pop_task() {
    SearchTask task = std::move(tasks_.back());
    tasks_.pop_back();
    return task;
  }

 private:
  static constexpr double kRemainderChildCountMax = 16;
  // Four times the factor for the strategy join, because a wave mostly waits for the other workers.
  static constexpr double kWaveTimePerBlockingTime = 16;

  Clock::time_point start_time_ = Clock::now();
  double time_slice_seconds_;
  bool sends_paths_;
  std::vector<SearchTask> tasks_;
};

}  // namespace roundtrip
