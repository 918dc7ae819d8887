#include "metadata/member_audit.h"

#include "base/error.h"

namespace roundtrip {
namespace {

constexpr size_t kPageEntryCount = 512;
constexpr unsigned kAgreeingMemberCount = 2;
constexpr std::chrono::milliseconds kReadTimeout{1000};
constexpr std::chrono::seconds kDelayAfterFailure{1};
constexpr std::chrono::minutes kDelayBetweenPasses{10};

}  // namespace

MemberAudit::MemberAudit(std::shared_ptr<EtcdClient> member,
                         std::vector<std::shared_ptr<EtcdClient>> other_members)
    : member_(std::move(member)), other_members_(std::move(other_members), kAgreeingMemberCount) {}

void MemberAudit::restart_pass() {
  next_key_.clear();
  due_time_ = {};
}

MemberAudit::Finding MemberAudit::check_next_page(int64_t revision) {
  if (std::chrono::steady_clock::now() < due_time_) return Finding::kNone;
  const RangeRequest request{next_key_, "\xFF", revision, kPageEntryCount};
  RangePage page;
  try {
    page = member_->read_range(request, kReadTimeout);
    if (page != other_members_.read_range(request, kReadTimeout)) return Finding::kDiffers;
  } catch (const Error&) {
    due_time_ = std::chrono::steady_clock::now() + kDelayAfterFailure;
    return Finding::kNone;
  }
  if (page.has_more) {
    next_key_ = page.entries.back().key + '\0';
    return Finding::kNone;
  }
  next_key_.clear();
  due_time_ = std::chrono::steady_clock::now() + kDelayBetweenPasses;
  return Finding::kIntact;
}

}  // namespace roundtrip
