#include "cluster/coordinator/search/disk_projection.h"

#include <algorithm>
#include <unordered_map>

#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

// The least factor by which the forecast must exceed the free space.
constexpr double kDiskMarginMin = 2;
// Of the free space, at most this share is written to confirm a forecast.
constexpr double kConfirmationShareMax = 0.25;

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

// The margin shrinks as the job writes. A job that fits therefore stalls only if its forecast is too high by
// more than the ratio of its remaining to its written bytes, and one that does not fit stalls while space is
// left, because its shortfall grows relative to the free space.
//
// A stalled job measures nothing that could correct its forecast, so it first writes half as much again.
std::optional<Stall> DiskProjection::check_forecast(const Membership& membership, const Job& job,
                                                    unsigned copy_count) {
  const auto written_bytes = static_cast<double>(job.ledger.get_segment_bytes() * copy_count);
  if (job.record.ignores_disk_projection() || !job.forecast.is_measured || written_bytes == 0)
    return std::nullopt;
  const uint64_t available_bytes = sum_available_bytes(membership);
  const uint64_t remaining_bytes = job.forecast.corroborated_segment_bytes * copy_count;
  const double margin = std::max(kDiskMarginMin, static_cast<double>(available_bytes) / written_bytes);
  if (static_cast<double>(remaining_bytes) <= margin * static_cast<double>(available_bytes)) {
    confirmation_bytes_.reset();
    return std::nullopt;
  }
  if (!confirmation_bytes_) {
    confirmation_bytes_ =
        written_bytes +
        std::min(written_bytes / 2, kConfirmationShareMax * static_cast<double>(available_bytes));
  }
  if (written_bytes < *confirmation_bytes_) return std::nullopt;
  return Stall{
      .code = ErrorCode::kDiskFull,
      .reason = fmt::format("the remaining cycles are projected to take at least {} MiB, but the disks have "
                            "{} MiB free; delete old jobs, add nodes, or resume the job to continue "
                            "regardless",
                            remaining_bytes / kMebibyte, available_bytes / kMebibyte),
      .is_disk_projection = true};
}

}  // namespace roundtrip
