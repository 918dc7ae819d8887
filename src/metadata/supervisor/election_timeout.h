// Chooses the Raft election timeout of a running member. A short one makes a failover fast, but a leader
// steps down if no quorum answers within it, so a follower with a slower fsync allows no commit at all. etcd
// reads the timeout only when it starts. Not thread-safe.
#pragma once

#include <chrono>
#include <optional>
#include <span>

namespace roundtrip {

inline constexpr std::chrono::milliseconds kElectionTimeoutMin{500};

class ElectionTimeout {
 public:
  using Clock = std::chrono::steady_clock;

  // The members return to the short timeout at different times, so that a quorum keeps running.
  explicit ElectionTimeout(unsigned member_index) : member_index_(member_index) {}

  std::chrono::milliseconds get_timeout() const { return timeout_; }
  // For a start that follows a stop.
  void reset_timeout(Clock::time_point now);

  // Call it regularly with the member's revision, which the election's writes advance while a quorum works.
  // Returns whether the timeout may have to change.
  bool is_review_due(int64_t revision, bool has_leader, Clock::time_point now);
  // `revisions` are of those of the `member_count` etcd members that answer directly, this one included.
  // `raised_count` further members run with a longer timeout than this one. They restarted to raise it, and
  // etcd answers no client between its start and its first commit. Returns whether the timeout has changed.
  bool review_timeout(std::span<const int64_t> revisions, size_t raised_count, size_t member_count,
                      Clock::time_point now);

 private:
  bool is_stalled(Clock::time_point now) const;

  const unsigned member_index_;
  std::chrono::milliseconds timeout_ = kElectionTimeoutMin;
  int64_t revision_ = 0;
  // The highest revision at the last review, if a quorum answered. A pause of this process is no stall.
  std::optional<int64_t> stalled_revision_;
  // A slow leader commits, but its followers keep missing its heartbeats.
  unsigned leader_loss_count_ = 0;
  bool had_leader_ = false;
  // The member has not answered since the timeout changed. That time is no stall: its first answer shows a
  // commit.
  bool is_restarting_ = false;
  Clock::time_point leader_loss_time_;
  Clock::time_point progress_time_;
  Clock::time_point review_time_;
};

}  // namespace roundtrip
