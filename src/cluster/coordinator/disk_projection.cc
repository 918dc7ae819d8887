#include "cluster/coordinator/disk_projection.h"

#include <algorithm>

#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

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

std::optional<Stall> check_disk_projection(const Membership& membership, const Job& job,
                                           unsigned copy_count) {
  const uint64_t written_bytes = job.ledger.get_segment_bytes() * copy_count;
  if (job.record.ignores_disk_projection() || written_bytes == 0) return std::nullopt;
  const uint64_t available_bytes = sum_available_bytes(membership);
  const uint64_t remaining_bytes = job.estimate_segment_bytes() * copy_count - written_bytes;
  if (written_bytes < available_bytes || remaining_bytes <= available_bytes) return std::nullopt;
  return Stall{
      ErrorCode::kDiskFull,
      fmt::format("the remaining cycles are projected to take {} MiB, but the disks have {} MiB free; free "
                  "space, add nodes, or resume the job to continue regardless",
                  remaining_bytes / kMebibyte, available_bytes / kMebibyte)};
}

}  // namespace roundtrip
