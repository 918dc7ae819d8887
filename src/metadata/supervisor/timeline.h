// Tells the histories of one etcd cluster apart. docs/internals/metadata.md has the argument.
//
// A term and an index identify a Raft entry only within one history, and a restore or a rollback of all seeds
// begins another. Every comparison of the logs therefore forks a timeline with a random ID at the end of the
// most advanced log.
#pragma once

#include <span>
#include <vector>

#include "metadata/supervisor/supervisor.pb.h"

namespace roundtrip {

// A log that is older than this many forks is discarded.
inline constexpr int kTimelineForkCountMax = 64;

// The timeline `id`, which begins after the last entry of `log`. The caller adds the locations.
Timeline fork_timeline(const LogSummary& log, uint64_t id, int64_t unix_time_ms);

// Whether Raft may continue `log` on `timeline`: neither the log nor its database has an entry of another
// branch.
bool is_log_on_timeline(const LogSummary& log, const Timeline& timeline);

// Whether the process of `report` is on the one machine that may have the ID in its log on `timeline`. Only
// there does the directory's lock prove that the last process with that ID has ended.
bool is_member_machine(const MemberReport& report, unsigned member_index, const Timeline& timeline);

struct TimelineSelection {
  // By index in `logs`: whether the log is on the selected timeline.
  std::vector<bool> is_selected;
  // `quorum_size` logs are also on a timeline that contradicts the selected one.
  bool is_contested = false;
};

// Selects the timeline with the most logs, and among those the one that was forked last. A null entry of
// `logs` is on no timeline.
TimelineSelection select_timeline(std::span<const LogSummary* const> logs, size_t quorum_size);

}  // namespace roundtrip
