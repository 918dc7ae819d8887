#include "cluster/coordinator/search_forecast.h"

#include <algorithm>

#include "cluster/coordinator/planner.h"
#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

// Until segments are committed.
constexpr double kDefaultBytesPerCycle = 3;
constexpr double kForecastMax = 1e17;
// The planner's estimate of the time per range weighs as much as this many finished ranges.
constexpr double kPlannedRangeWeight = 4;
constexpr size_t kSampledRangeCount = 8;
// The projection counts once the job has written this many times the bytes that are still free.
constexpr uint64_t kWrittenPerFreeByteMin = 3;

double forecast_cycle_count(const Job& job) {
  const TaskLedger& ledger = job.ledger;
  const auto& counts = job.checkpoint.partition().plan().estimated_cycle_count_by_length();
  double planned_count = 0;
  for (int index = static_cast<int>(job.get_spec().min_length()) - 1; index < counts.size(); ++index) {
    planned_count += counts[index];
  }
  const double planned_rest =
      std::clamp(planned_count - static_cast<double>(ledger.get_cycle_count()), 0.0, kForecastMax);

  // Cycles per range fall with the rank, so the last finished ranges bound those of the rest.
  double sampled_cycle_count = 0;
  double sample_size = 0;
  const std::vector<TaskLedger::Range>& ranges = ledger.get_ranges();
  for (auto range = ranges.rbegin(); range != ranges.rend() && sample_size < kSampledRangeCount; ++range) {
    if (!range->is_finished()) continue;
    sampled_cycle_count += static_cast<double>(range->cycle_count);
    ++sample_size;
  }
  if (sample_size == 0) return planned_rest;
  const double measured_rest = sampled_cycle_count / sample_size *
                               static_cast<double>(ranges.size() - ledger.get_finished_range_count());
  // Once the plan's figure is exceeded, it bounds nothing.
  return planned_rest == 0 ? measured_rest : std::min(planned_rest, measured_rest);
}

uint64_t sum_available_bytes(const Membership& membership) {
  std::unordered_map<std::string_view, uint64_t> bytes_by_volume;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    const Member& member = membership[node];
    if (member.record.is_decommissioned()) continue;
    uint64_t& bytes = bytes_by_volume[member.get_info().volume()];
    if (member.is_up) bytes = std::max(bytes, member.load.available_disk_bytes());
  }
  uint64_t sum = 0;
  for (const auto& [volume, bytes] : bytes_by_volume) sum += bytes;
  return sum;
}

}  // namespace

SearchForecast SearchForecaster::update_forecast(const Job& job, uint64_t thread_count) {
  const TaskLedger& ledger = job.ledger;
  const double cycle_count = forecast_cycle_count(job);
  double bytes_per_cycle = job.get_spec().count_only() ? 0 : kDefaultBytesPerCycle;
  if (ledger.get_cycle_count() > 0) {
    bytes_per_cycle =
        static_cast<double>(ledger.get_segment_bytes()) / static_cast<double>(ledger.get_cycle_count());
  }

  const double elapsed_seconds = job.record.phase_costs(PHASE_SEARCH).seconds();
  const uint32_t finished_count = ledger.get_finished_range_count();
  if (!rate_start_range_count_) {
    rate_start_seconds_ = elapsed_seconds;
    if (finished_count > 0) rate_start_range_count_ = finished_count;
  }
  const auto range_count = static_cast<double>(ledger.get_ranges().size());
  const double planned_range_seconds =
      estimate_search_cpu_seconds(job.get_layout().edge_count(), job.get_spec().max_length()) /
      static_cast<double>(std::max<uint64_t>(thread_count, 1)) / range_count;
  const double range_seconds =
      (elapsed_seconds - rate_start_seconds_ + kPlannedRangeWeight * planned_range_seconds) /
      (finished_count - rate_start_range_count_.value_or(0) + kPlannedRangeWeight);
  return {static_cast<uint64_t>(cycle_count),
          static_cast<uint64_t>(std::min(cycle_count * bytes_per_cycle, kForecastMax)),
          range_seconds * (range_count - finished_count)};
}

std::optional<Stall> check_disk_projection(const Membership& membership, const Job& job,
                                           unsigned copy_count) {
  const uint64_t written_bytes = job.ledger.get_segment_bytes() * copy_count;
  if (job.record.ignores_disk_projection() || written_bytes == 0) return std::nullopt;
  const uint64_t available_bytes = sum_available_bytes(membership);
  const uint64_t remaining_bytes = job.forecast.segment_bytes * copy_count;
  if (written_bytes / kWrittenPerFreeByteMin < available_bytes || remaining_bytes <= available_bytes)
    return std::nullopt;
  return Stall{
      ErrorCode::kDiskFull,
      fmt::format("the remaining cycles are projected to take {} MiB, but the disks have {} MiB free; free "
                  "space, add nodes, or resume the job to continue regardless",
                  remaining_bytes / kMebibyte, available_bytes / kMebibyte)};
}

}  // namespace roundtrip
