#include "metadata/supervisor/timeline.h"

#include <algorithm>
#include <utility>

namespace roundtrip {
namespace {

bool has_passed_fork(const LogSummary& log, const Timeline::Fork& fork) {
  return std::pair(log.last_term(), log.last_index()) > std::pair(fork.term(), fork.index());
}

bool descends_from(const Timeline& timeline, uint64_t ancestor_id) {
  return timeline.id() == ancestor_id ||
         std::ranges::count(timeline.forks(), ancestor_id, &Timeline::Fork::parent_id) > 0;
}

// The ID of the timeline that the fork `fork_index` began.
uint64_t get_child_id(const Timeline& timeline, int fork_index) {
  return fork_index + 1 < timeline.forks_size() ? timeline.forks(fork_index + 1).parent_id() : timeline.id();
}

// The timeline in which the last entry of `log` was written. A member stores a fork before it has any entry
// of it, and that fork may never get one.
Timeline get_last_entry_timeline(const LogSummary& log) {
  Timeline timeline = log.timeline();
  timeline.clear_location_digests();
  while (!timeline.forks().empty() && !has_passed_fork(log, *timeline.forks().rbegin())) {
    timeline.set_id(timeline.forks().rbegin()->parent_id());
    timeline.mutable_forks()->RemoveLast();
  }
  return timeline;
}

// Whether `log` has stored a fork that `timeline` lacks, and after which one of `candidates` has entries.
bool has_joined_other_branch(const LogSummary& log, const Timeline& timeline,
                             std::span<const Timeline> candidates) {
  const uint64_t id = log.timeline().id();
  return !descends_from(timeline, id) && std::ranges::any_of(candidates, [id](const Timeline& candidate) {
    return descends_from(candidate, id);
  });
}

}  // namespace

Timeline fork_timeline(const LogSummary& log, uint64_t id, int64_t unix_time_ms) {
  Timeline timeline = get_last_entry_timeline(log);
  Timeline::Fork& fork = *timeline.add_forks();
  fork.set_parent_id(timeline.id());
  fork.set_term(log.last_term());
  fork.set_index(log.last_index());
  fork.set_unix_time_ms(unix_time_ms);
  timeline.set_id(id);
  timeline.mutable_forks()->DeleteSubrange(0, std::max(timeline.forks_size() - kTimelineForkCountMax, 0));
  return timeline;
}

bool is_log_on_timeline(const LogSummary& log, const Timeline& timeline) {
  const uint64_t id = get_last_entry_timeline(log).id();
  if (id == timeline.id()) return true;
  const auto next_fork = std::ranges::find(timeline.forks(), id, &Timeline::Fork::parent_id);
  if (next_fork == timeline.forks().end() || has_passed_fork(log, *next_fork)) return false;
  for (auto index = static_cast<int>(next_fork - timeline.forks().begin()); index < timeline.forks_size();
       ++index) {
    // Every restored log ends at the same term and index, whichever database it has.
    if (!descends_from(log.timeline(), get_child_id(timeline, index)))
      return !log.is_restored() && log.applied_index() <= timeline.forks(index).index();
  }
  return true;
}

bool is_member_machine(const MemberReport& report, unsigned member_index, const Timeline& timeline) {
  // A comparison may have given the ID to another machine.
  return !report.log().has_moved() &&
         (report.log().timeline().id() == timeline.id() ||
          (std::cmp_less(member_index, timeline.location_digests_size()) &&
           timeline.location_digests(static_cast<int>(member_index)) == report.location_digest()));
}

TimelineSelection select_timeline(std::span<const LogSummary* const> logs, size_t quorum_size) {
  std::vector<Timeline> candidates;
  for (const LogSummary* log : logs) {
    if (log != nullptr) candidates.push_back(get_last_entry_timeline(*log));
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const Timeline& timeline) {
    return timeline.forks().empty() ? 0 : timeline.forks().rbegin()->unix_time_ms();
  });
  std::vector<std::vector<bool>> supports;
  for (const Timeline& candidate : candidates) {
    std::vector<bool>& support = supports.emplace_back();
    for (const LogSummary* log : logs) {
      support.push_back(log != nullptr && is_log_on_timeline(*log, candidate) &&
                        !has_joined_other_branch(*log, candidate, candidates));
    }
  }
  if (supports.empty()) return {std::vector<bool>(logs.size())};
  const auto count_logs = [](const std::vector<bool>& support) {
    return static_cast<size_t>(std::ranges::count(support, true));
  };
  TimelineSelection selection{*std::ranges::max_element(supports, {}, count_logs)};
  for (const std::vector<bool>& support : supports) {
    for (size_t index = 0; index < logs.size(); ++index) {
      selection.is_contested |=
          count_logs(support) >= quorum_size && support[index] && !selection.is_selected[index];
    }
  }
  return selection;
}

}  // namespace roundtrip
