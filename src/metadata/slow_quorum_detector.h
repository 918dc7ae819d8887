// Raises the timeouts of a store whose own commits show that the quorum needs a slow disk. A slow member may
// keep the short election timeout, so that timeout does not tell its seed how long a request takes.
//
// A long timeout would delay a failover, so the finding lasts only while one commit follows another, as those
// of a candidate and a coordinator do. Thread-safe.
#pragma once

#include <chrono>
#include <mutex>

namespace roundtrip {

inline constexpr std::chrono::milliseconds kSlowQuorumTimeout{16000};

class SlowQuorumDetector {
 public:
  using Clock = std::chrono::steady_clock;

  // For a request that starts at `now`. Zero unless the quorum is slow.
  std::chrono::milliseconds get_timeout_min(Clock::time_point now) const;

  void start_commit(Clock::time_point now);
  // Call it once for each start_commit, which got `start_time`.
  void finish_commit(Clock::time_point start_time, bool is_confirmed, Clock::time_point now);

 private:
  // Requires the mutex.
  bool is_quorum_slow(Clock::time_point now) const;

  mutable std::mutex mutex_;
  bool were_commits_slow_ = false;
  unsigned running_commit_count_ = 0;
  Clock::time_point finish_time_;  // of the last commit
};

}  // namespace roundtrip
