#include "cluster/coordinator/membership/optional_exclusions.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace roundtrip {
namespace {

constexpr double kStableSecondsMin = 60;

}  // namespace

bool OptionalExclusions::try_exclude_node(NodeIndex node, Duration duration, std::string_view cause) {
  if (required_nodes_.contains(node)) {
    membership_.record_warning(node, cause);
    return false;
  }
  membership_.exclude_slow_node(node, cause);
  if (duration != Duration::kOnce || !contains(node))
    entries_[node] = {duration, std::string(cause), membership_[node].session,
                      environment_.get_time_seconds()};
  return true;
}

void OptionalExclusions::renew_exclusions() {
  const double now = environment_.get_time_seconds();
  for (auto& [node, entry] : entries_) {
    const Member& member = membership_[node];
    if (std::exchange(entry.session, member.session) != member.session || !member.is_up) {
      entry.outage_time = now;
      if (entry.duration == Duration::kWholeJob) entry.duration = Duration::kOnce;
    }
    if (entry.duration == Duration::kUntilStable && now > entry.outage_time + kStableSecondsMin)
      entry.duration = Duration::kOnce;
    if (entry.duration != Duration::kOnce && member.is_up) membership_.exclude_slow_node(node, entry.cause);
  }
  std::erase_if(entries_, [this](const auto& entry) {
    return entry.second.duration == Duration::kOnce && !membership_[entry.first].is_excluded;
  });
}

bool OptionalExclusions::try_lift_exclusions() {
  const size_t lifted_count = std::erase_if(entries_, [this](const auto& entry) {
    const Member& member = membership_[entry.first];
    if (!member.is_up || !member.is_excluded) return false;
    membership_.end_exclusion(entry.first);
    required_nodes_.insert(entry.first);
    spdlog::warn("exclusion_lifted node={}", member.get_address());
    return true;
  });
  return lifted_count > 0;
}

size_t OptionalExclusions::count_whole_job_exclusions() const {
  return std::ranges::count_if(
      entries_, [](const auto& entry) { return entry.second.duration == Duration::kWholeJob; });
}

void OptionalExclusions::end_job() {
  for (auto& [node, entry] : entries_) entry.duration = Duration::kOnce;
  required_nodes_.clear();
}

}  // namespace roundtrip
