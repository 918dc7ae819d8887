#include "metadata/slow_quorum_detector.h"

#include "metadata/adaptive_timeout.h"

namespace roundtrip {
namespace {

// Longer than a commit that waits for a Raft election with the short timeout.
constexpr std::chrono::seconds kSlowCommitLatencyMin{2};
// Longer than the interval between two heartbeats.
constexpr std::chrono::seconds kCommitGapMax{1};

}  // namespace

bool SlowQuorumDetector::is_quorum_slow(Clock::time_point now) const {
  return were_commits_slow_ && (running_commit_count_ > 0 || now - finish_time_ <= kCommitGapMax);
}

std::chrono::milliseconds SlowQuorumDetector::get_timeout_min(Clock::time_point now) const {
  const std::lock_guard lock(mutex_);
  return is_quorum_slow(now) ? kSlowQuorumTimeout : std::chrono::milliseconds(0);
}

void SlowQuorumDetector::start_commit(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  were_commits_slow_ = is_quorum_slow(now);
  ++running_commit_count_;
}

void SlowQuorumDetector::finish_commit(Clock::time_point start_time, bool is_confirmed,
                                       Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  --running_commit_count_;
  finish_time_ = now;
  const auto latency = now - start_time;
  if (is_confirmed && latency >= kSlowCommitLatencyMin) {
    were_commits_slow_ = true;
  } else if (is_confirmed ? latency < kRequestTimeoutMin : latency >= kSlowQuorumTimeout) {
    // Either the short timeout suffices, or the long one does not.
    were_commits_slow_ = false;
  }
}

}  // namespace roundtrip
