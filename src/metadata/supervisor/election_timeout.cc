#include "metadata/supervisor/election_timeout.h"

#include <algorithm>
#include <utility>

#include "metadata/supervisor/start_rule.h"

namespace roundtrip {
namespace {

using std::chrono::seconds;

constexpr seconds kLongTimeout{8};
constexpr seconds kTimeoutMax{32};
// A stall is this long plus several timeouts without a commit.
constexpr seconds kStallDurationMin{3};
constexpr int kTimeoutsPerStall = 4;
constexpr seconds kLeaderLossInterval{8};
constexpr unsigned kLeaderLossLimit = 4;
constexpr seconds kReturnDelay{60};
constexpr seconds kReturnDelayPerMember{17};

}  // namespace

void ElectionTimeout::reset_timeout(Clock::time_point now) {
  timeout_ = kElectionTimeoutMin;
  stalled_revision_.reset();
  progress_time_ = review_time_ = now;
}

bool ElectionTimeout::is_stalled(Clock::time_point now) const {
  return now - progress_time_ > kStallDurationMin + kTimeoutsPerStall * timeout_;
}

bool ElectionTimeout::is_review_due(int64_t revision, bool has_leader, Clock::time_point now) {
  if (std::exchange(had_leader_, has_leader) && !has_leader) {
    const bool is_repeated = now - std::exchange(leader_loss_time_, now) < kLeaderLossInterval;
    leader_loss_count_ = is_repeated ? leader_loss_count_ + 1 : 1;
  }
  if (std::exchange(revision_, revision) != revision) progress_time_ = now;
  if (std::exchange(is_restarting_, false)) progress_time_ = now;
  return is_stalled(now) || leader_loss_count_ >= kLeaderLossLimit ||
         (timeout_ > kElectionTimeoutMin &&
          now - review_time_ > kReturnDelay + member_index_ * kReturnDelayPerMember);
}

bool ElectionTimeout::review_timeout(std::span<const int64_t> revisions, size_t raised_count,
                                     size_t member_count, Clock::time_point now) {
  const std::chrono::milliseconds previous = timeout_;
  const std::optional<int64_t> previous_revision = std::exchange(stalled_revision_, std::nullopt);
  const bool has_quorum =
      !revisions.empty() && revisions.size() + raised_count >= get_quorum_size(member_count);
  if (std::exchange(leader_loss_count_, 0) >= kLeaderLossLimit) {
    // If every member answers, the others elect a faster leader.
    if (has_quorum && revisions.size() < member_count)
      timeout_ = std::max<std::chrono::milliseconds>(timeout_, kLongTimeout);
  } else if (!is_stalled(now)) {
    if (revisions.size() == member_count) timeout_ = kElectionTimeoutMin;
  } else if (has_quorum) {
    stalled_revision_ = std::ranges::max(revisions);
    if (stalled_revision_ == previous_revision)
      timeout_ = timeout_ < kLongTimeout ? kLongTimeout : kTimeoutMax;
  }
  progress_time_ = review_time_ = now;
  is_restarting_ = timeout_ != previous;
  return is_restarting_;
}

}  // namespace roundtrip
