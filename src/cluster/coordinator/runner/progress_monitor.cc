#include "cluster/coordinator/runner/progress_monitor.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/item_list.h"

namespace roundtrip {
namespace {

constexpr double kIdleSecondsMax = 60;
// A longer gap between two checks means that the coordinator itself did not run.
constexpr double kCheckGapSecondsMax = 1;
constexpr double kDataBytesPerSecondMin = 500e3;

}  // namespace

std::optional<Stall> ProgressMonitor::check_progress(const JobStep& step, bool has_other_stall) {
  const double now = context_.get_time_seconds();
  const double gap_seconds = std::min(now - std::exchange(check_time_, now), kCheckGapSecondsMax);
  if (const double progress_time = step.get_progress_time(); progress_time > progress_time_) {
    progress_time_ = progress_time;
    record_progress();
  }
  if (has_other_stall) return std::nullopt;
  idle_seconds_ += gap_seconds;
  if (idle_seconds_ <= kIdleSecondsMax) return std::nullopt;
  return make_node_stall(context_.membership, ErrorCode::kUnavailable,
                         fmt::format("the job has made no progress for over {} s, and waits for {}",
                                     kIdleSecondsMax, step.describe_wait()));
}

bool is_receiving_data(const Member& member) {
  return member.is_up && member.link_load.receive_rate() >= kDataBytesPerSecondMin;
}

std::string format_nodes(const Membership& membership, const std::set<NodeIndex>& nodes) {
  return fmt::format("{} {}", nodes.size() == 1 ? "node" : "the nodes",
                     format_items(membership.list_addresses(std::vector(nodes.begin(), nodes.end()))));
}

}  // namespace roundtrip
