#include "cluster/coordinator/search/partition_work.h"

#include <algorithm>

#include "search/search.h"

namespace roundtrip {
namespace {

// Of the search's CPU time, the part in which replicas answer queries. See journal/search-scheduling.md.
constexpr double kQueryShare = 0.42;

double estimate_range_fraction(const Job& job, uint32_t range_index, const SearchTask& task) {
  const TaskLedger::Range& range = job.ledger.get_ranges()[range_index];
  return estimate_start_count(task) / (range.end_rank - range.first_rank);
}

}  // namespace

void PartitionWorkEstimator::record_result(TaskId task_id, const WorkerResult& result) {
  const auto& [range_index, task] = job_.ledger.get_open_tasks().at(task_id);
  const auto& children = result.search().children();
  if (std::ranges::any_of(children, &SearchTask::has_slice)) return;
  Totals& totals = task.has_slice() ? slice_totals_ : range_totals_;
  totals.cpu_seconds += result.cpu_seconds();
  totals.count += task.has_slice() ? 1 : estimate_range_fraction(job_, range_index, task);
  for (const SearchTask& child : children) totals.count -= estimate_range_fraction(job_, range_index, child);
}

WorkShares PartitionWorkEstimator::estimate_work_shares() const {
  const GraphLayout& layout = job_.get_layout();
  const double partition_count = layout.partition_count();
  // The unit of work is a range. A slice counts as a range's task for one partition until both are measured.
  const bool is_measured =
      slice_totals_.count > 0 && range_totals_.count > 0 && range_totals_.cpu_seconds > 0;
  const double slice_work = is_measured ? slice_totals_.cpu_seconds / slice_totals_.count /
                                              (range_totals_.cpu_seconds / range_totals_.count)
                                        : 1 / partition_count;
  std::vector<double> shares(layout.partition_count());
  double unsplit_work = 0;
  double sliced_work = 0;
  double total_work = 0;
  for (const auto& [task_id, open] : job_.ledger.get_open_tasks()) {
    const SearchTask& task = open.task;
    const double work = task.has_slice() ? slice_work : estimate_range_fraction(job_, open.range_index, task);
    total_work += work;
    if (task.has_slice()) sliced_work += work;
    const std::optional<uint32_t> home = find_home_partition(layout, task);
    const bool is_unsplit = get_start_stride(task) == 1 && task.end_start() > task.first_start() + 1;
    if (home) (is_unsplit ? unsplit_work : shares[*home]) += work;
  }
  for (double& share : shares) {
    const double task_share = total_work > 0 ? (share + unsplit_work / partition_count) / total_work : 0;
    share = kQueryShare / partition_count + (1 - kQueryShare) * task_share;
  }
  return {std::move(shares), total_work > 0 ? sliced_work / total_work : 0};
}

}  // namespace roundtrip
