#include "cluster/coordinator/search/search_forecast.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>
#include <utility>

#include "cluster/coordinator/planning/planner.h"
#include "cluster/coordinator/planning/search_size.h"
#include "cluster/job_status.h"
#include "search/search.h"

namespace roundtrip {
namespace {

// Until the sample is measured.
constexpr double kDefaultBytesPerCycle = 3;
constexpr double kForecastMax = 1e17;
// The sample has this many evenly spaced ranges. Cycles fall steeply over the first ranges, so it also has
// those whose position is a power of two.
constexpr size_t kEvenSampleCount = 6;
constexpr double kRoundingError = 1e-9;
// Bounds the error from a narrow slice that holds a hub.
constexpr double kExtrapolationFactorMax = 1e4;
constexpr double kUncorroboratedFactorMax = 16;

uint64_t to_count(double value) { return static_cast<uint64_t>(std::clamp(value, 0.0, kForecastMax)); }

}  // namespace

SearchForecaster::SearchForecaster(const Job& job) : job_(job) {
  ranges_by_phase_.fill(Ranges(job.ledger.get_ranges().size()));
  for (const auto& [task_id, open] : job.ledger.get_open_tasks()) {
    const double fraction = estimate_range_fraction(open.range_index, open.task);
    ranges_by_phase_[is_local_phase(open.task)][open.range_index].open_fraction += fraction;
    if (job.splits_phases() && open.task.phase() == SEARCH_PHASE_ALL && !open.task.has_slice())
      ranges_by_phase_[1][open.range_index].open_fraction += fraction;
  }
  for (Ranges& ranges : ranges_by_phase_) select_samples(ranges);
}

void SearchForecaster::select_samples(Ranges& ranges) {
  std::vector<RangeProgress*> open_ranges;
  for (RangeProgress& range : ranges) {
    if (range.open_fraction > 0) open_ranges.push_back(&range);
  }
  const size_t stride = open_ranges.size() / kEvenSampleCount + 1;
  for (size_t position = 0; position < open_ranges.size(); ++position) {
    open_ranges[position]->is_sample = position % stride == 0 ||
                                       (position < stride && std::has_single_bit(position)) ||
                                       position + 1 == open_ranges.size();
  }
}

double SearchForecaster::estimate_range_fraction(uint32_t range_index, const SearchTask& task) const {
  const TaskLedger::Range& range = job_.ledger.get_ranges()[range_index];
  return estimate_start_count(task) / (range.end_rank - range.first_rank);
}

bool SearchForecaster::needs_sample(uint32_t range_index, const SearchTask& task) const {
  const RangeProgress& range = ranges_by_phase_[is_local_phase(task)][range_index];
  return range.is_sample && !range.is_measured;
}

void SearchForecaster::record_results(std::span<const TaskId> task_ids, std::span<const WorkerResult> results,
                                      double elapsed_seconds) {
  const auto& open_tasks = job_.ledger.get_open_tasks();
  const auto& [range_index, first_task] = open_tasks.at(task_ids[0]);
  RangeProgress& range = ranges_by_phase_[is_local_phase(first_task)][range_index];
  // The local phase runs while the cells wait, so its elapsed time says nothing.
  const bool is_background = is_local_phase(first_task);
  double task_fraction = 0;
  for (const TaskId task_id : task_ids)
    task_fraction += estimate_range_fraction(range_index, open_tasks.at(task_id).task);
  double child_fraction = 0;
  for (const WorkerResult& result : results) {
    const SearchResult& search = result.search();
    for (const SearchTask& child : search.children())
      child_fraction += estimate_range_fraction(range_index, child);
    range.cycle_count += static_cast<double>(count_cycles(search.totals()));
    range.segment_bytes += static_cast<double>(search.segment().size());
    range.cpu_seconds += result.cpu_seconds();
    if (is_background) continue;
    total_cpu_seconds_ += result.cpu_seconds();
    total_elapsed_seconds_ += elapsed_seconds;
  }
  const double fraction = task_fraction - child_fraction;
  range.is_measured |= fraction > kRoundingError * task_fraction;
  range.open_fraction -= fraction;
  range.measured_fraction += fraction;
}

double SearchForecaster::extrapolate_rest(double RangeProgress::* total) const {
  return extrapolate_rest(ranges_by_phase_[0], total) + extrapolate_rest(ranges_by_phase_[1], total);
}

double SearchForecaster::extrapolate_rest(const Ranges& ranges, double RangeProgress::* total) {
  double rest = 0;
  size_t gap_begin = 0;
  std::optional<double> previous_logarithm;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const RangeProgress& range = ranges[index];
    if (!range.is_measured) continue;
    const double whole = range.*total / std::max(range.measured_fraction, 1 / kExtrapolationFactorMax);
    const double logarithm = std::log1p(whole);
    rest += whole * range.open_fraction;
    for (size_t gap_index = gap_begin; gap_index < index; ++gap_index) {
      const double weight =
          static_cast<double>(gap_index - gap_begin + 1) / static_cast<double>(index - gap_begin + 1);
      rest += ranges[gap_index].open_fraction *
              std::expm1(std::lerp(previous_logarithm.value_or(logarithm), logarithm, weight));
    }
    gap_begin = index + 1;
    previous_logarithm = logarithm;
  }
  return std::max(rest, 0.0);
}

// A range's first start vertices may be hubs that hold all of its cycles. So a range is extrapolated far only
// up to the estimate of the next measured one, and an unmeasured range gets the lower estimate of its
// neighbors.
double SearchForecaster::extrapolate_corroborated_bytes(const Ranges& ranges) {
  double rest = 0;
  double next_bytes = 0;
  double gap_fraction = 0;
  for (const RangeProgress& range : ranges | std::views::reverse) {
    if (!range.is_measured) {
      gap_fraction += range.open_fraction;
      continue;
    }
    const double bytes = range.segment_bytes / std::max(range.measured_fraction, 1 / kExtrapolationFactorMax);
    rest += std::exchange(gap_fraction, 0) * std::min(bytes, next_bytes);
    rest += range.open_fraction *
            std::min(bytes, std::max(next_bytes, kUncorroboratedFactorMax * range.segment_bytes));
    next_bytes = bytes;
  }
  return rest;
}

SearchForecast SearchForecaster::compute_planned_forecast(uint64_t thread_count) const {
  const auto& counts = job_.checkpoint.partition().plan().estimated_cycle_count_by_length();
  double cycle_count = -static_cast<double>(job_.ledger.get_cycle_count());
  for (int index = static_cast<int>(job_.get_spec().min_length()) - 1; index < counts.size(); ++index) {
    cycle_count += counts[index];
  }
  const double open_fraction =
      1 - job_.ledger.get_finished_range_count() / static_cast<double>(job_.ledger.get_ranges().size());
  const double cpu_seconds = estimate_search_cpu_seconds(estimate_searched_edge_count(job_.checkpoint),
                                                         job_.get_spec().max_length());
  return {.cycle_count = to_count(cycle_count),
          .segment_bytes = job_.get_spec().count_only() ? 0 : to_count(cycle_count * kDefaultBytesPerCycle),
          .seconds = open_fraction * cpu_seconds / static_cast<double>(std::max<uint64_t>(thread_count, 1))};
}

SearchForecast SearchForecaster::compute_forecast(uint64_t thread_count, uint64_t worker_count) const {
  for (const RangeProgress& range : ranges_by_phase_ | std::views::join) {
    if (range.is_sample && !range.is_measured) return compute_planned_forecast(thread_count);
  }
  const double slowdown = total_cpu_seconds_ > 0 ? total_elapsed_seconds_ / total_cpu_seconds_ : 1;
  return {.cycle_count = to_count(extrapolate_rest(&RangeProgress::cycle_count)),
          .segment_bytes = to_count(extrapolate_rest(&RangeProgress::segment_bytes)),
          .corroborated_segment_bytes = to_count(extrapolate_corroborated_bytes(ranges_by_phase_[0]) +
                                                 extrapolate_corroborated_bytes(ranges_by_phase_[1])),
          .seconds = std::max(extrapolate_rest(ranges_by_phase_[0], &RangeProgress::cpu_seconds) * slowdown /
                                  static_cast<double>(std::max<uint64_t>(worker_count, 1)),
                              extrapolate_rest(ranges_by_phase_[1], &RangeProgress::cpu_seconds) /
                                  static_cast<double>(std::max<uint64_t>(thread_count, 1))),
          .is_measured = true};
}

}  // namespace roundtrip
