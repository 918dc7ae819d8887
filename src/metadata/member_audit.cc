#include "metadata/member_audit.h"

#include <algorithm>

#include "base/error.h"
#include "base/scope_exit.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

constexpr unsigned kAgreeingMemberCount = 2;
constexpr std::chrono::milliseconds kReadTimeout{1000};
constexpr std::chrono::seconds kDelayAfterFailure{1};
constexpr std::chrono::minutes kDelayBetweenPasses{10};
// etcd visits every remaining key for each page, and three supervisors read each member. Pausing for this
// many times the duration of a read keeps them to a twentieth of its time.
constexpr int kPauseFactor = 60;
constexpr Clock::duration kPauseMax = std::chrono::seconds(20);

}  // namespace

MemberAudit::MemberAudit(std::shared_ptr<EtcdClient> member,
                         std::vector<std::shared_ptr<EtcdClient>> other_members)
    : member_(std::move(member)), other_members_(std::move(other_members), kAgreeingMemberCount) {}

void MemberAudit::restart_pass() {
  next_key_.clear();
  due_time_ = {};
}

RangePage MemberAudit::read_own_page(const RangeRequest& request) {
  const ScopeExit pause([this, start_time = Clock::now()] {
    const Clock::time_point now = Clock::now();
    due_time_ = now + std::min(kPauseFactor * (now - start_time), kPauseMax);
  });
  return member_->read_range(request, kReadTimeout);
}

MemberAudit::Finding MemberAudit::check_next_page(int64_t revision) {
  if (Clock::now() < due_time_) return Finding::kNone;
  const RangeRequest request{next_key_, "\xFF", revision, kPageEntryCount};
  RangePage page;
  try {
    page = read_own_page(request);
    if (page != other_members_.read_range(request, kReadTimeout)) return Finding::kDiffers;
  } catch (const Error&) {
    due_time_ = std::max(due_time_, Clock::now() + kDelayAfterFailure);
    return Finding::kNone;
  }
  if (page.has_more) {
    next_key_ = page.entries.back().key + '\0';
    return Finding::kNone;
  }
  next_key_.clear();
  due_time_ = Clock::now() + kDelayBetweenPasses;
  return Finding::kIntact;
}

}  // namespace roundtrip
