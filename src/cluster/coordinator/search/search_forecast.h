// Estimates what a running search will produce and how long it will take. Only progress reports, quanta
// and the disk projection depend on it.
//
// A model of the degrees is off by orders of magnitude on graphs with local structure, and a few hubs may
// hold most cycles. The scheduler therefore starts one task of each of a few sample ranges first. A range
// with committed work is extrapolated from the fraction of it that is done, and the others are interpolated.
#pragma once

#include <array>
#include <vector>

#include "cluster/control.pb.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

inline bool is_local_phase(const SearchTask& task) { return task.phase() == SEARCH_PHASE_LOCAL; }

class SearchForecaster {
 public:
  explicit SearchForecaster(const Job& job);

  // Whether the range is in the sample, and has no measurement for the phase of `task` yet.
  bool needs_sample(uint32_t range_index, const SearchTask& task) const;
  // Call it before `results` are committed. `elapsed_seconds` is how long their attempt took.
  void record_results(std::span<const TaskId> task_ids, std::span<const WorkerResult> results,
                      double elapsed_seconds);
  // `thread_count` compute slots run `worker_count` workers.
  SearchForecast compute_forecast(uint64_t thread_count, uint64_t worker_count) const;

 private:
  // The totals cover the results that this object has recorded.
  struct RangeProgress {
    bool is_sample = false;
    bool is_measured = false;
    double open_fraction = 0;
    double measured_fraction = 0;
    double cycle_count = 0;
    double segment_bytes = 0;
    double cpu_seconds = 0;  // unlike elapsed time, independent of the tasks that ran beside it
  };
  using Ranges = std::vector<RangeProgress>;

  double estimate_range_fraction(uint32_t range_index, const SearchTask& task) const;
  static void select_samples(Ranges& ranges);
  double extrapolate_rest(double RangeProgress::* total) const;
  static double extrapolate_rest(const Ranges& ranges, double RangeProgress::* total);
  static double extrapolate_corroborated_bytes(const Ranges& ranges);
  SearchForecast compute_planned_forecast(uint64_t thread_count) const;

  const Job& job_;
  // The local phase of the strategy dfs has most of the cycles and little of the time, so it is estimated
  // separately. The index is is_local_phase(task).
  std::array<Ranges, 2> ranges_by_phase_;
  double total_cpu_seconds_ = 0;
  double total_elapsed_seconds_ = 0;
};

}  // namespace roundtrip
