#include "metadata/repair/member_audit.h"

#include <algorithm>

#include "base/catch_error.h"
#include "base/error.h"
#include "base/scope_exit.h"
#include "metadata/repair/entry_repair.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

constexpr unsigned kAgreeingMemberCount = 2;
constexpr std::chrono::milliseconds kReadTimeout{1000};
constexpr std::chrono::seconds kDelayAfterFailure{1};
// Each difference costs a scan of the other members, and possibly an election.
constexpr std::chrono::seconds kDelayAfterDifference{5};
constexpr std::chrono::seconds kDelayBetweenHistoryChecks{1};
constexpr std::chrono::minutes kDelayBetweenPasses{10};
// etcd visits every remaining key for each page, and three supervisors read each member. Pausing for this
// many times the duration of a read keeps them to a twentieth of its time.
constexpr int kPauseFactor = 60;
constexpr Clock::duration kPauseMax = std::chrono::seconds(20);
// etcd sends a snapshot only to a member that lags by over 5,000 entries.
constexpr int64_t kSnapshotRevisionGapMin = 1000;

}  // namespace

MemberAudit::MemberAudit(std::shared_ptr<EtcdClient> member,
                         std::vector<std::shared_ptr<EtcdClient>> other_members)
    : member_(std::move(member)),
      other_clients_(std::move(other_members)),
      other_members_(other_clients_, kAgreeingMemberCount) {}

void MemberAudit::restart_pass() {
  next_key_.clear();
  due_time_ = {};
}

std::vector<int64_t> MemberAudit::fetch_other_revisions() const {
  std::vector<int64_t> revisions;
  for (const auto& client : other_clients_) {
    catch_error([&] { revisions.push_back(client->fetch_current_revision(kReadTimeout)); });
  }
  return revisions;
}

bool MemberAudit::has_different_history() {
  // Linearizable reads of intact members return revisions that never decrease.
  const std::vector<int64_t> earlier_revisions = fetch_other_revisions();
  if (earlier_revisions.size() < kAgreeingMemberCount) return false;
  const int64_t revision = member_->fetch_current_revision(kReadTimeout);
  const auto is_higher = [revision](int64_t other) { return other > revision; };
  const auto is_lower = [revision](int64_t other) { return other < revision; };
  if (std::ranges::count_if(earlier_revisions, is_higher) >= kAgreeingMemberCount ||
      std::ranges::count_if(fetch_other_revisions(), is_lower) >= kAgreeingMemberCount) {
    return true;
  }
  // Concurrent writes hide a small offset from that comparison, but each revision has its own receipt.
  const RangeRequest request{kReceiptKey, get_prefix_end(kReceiptKey), revision};
  const RangePage expected = other_members_.read_range(request, kReadTimeout);
  try {
    return member_->read_range(request, kReadTimeout) != expected;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;
  }
  // Throws unless this member alone claims to have compacted the revision.
  return other_members_.read_range(request, kReadTimeout) == expected;
}

bool MemberAudit::has_diverged() {
  if (Clock::now() < history_due_time_) return false;
  bool is_different = false;
  catch_error([&] { is_different = has_different_history(); });
  history_due_time_ = Clock::now() + kDelayBetweenHistoryChecks;
  return is_different;
}

RangePage MemberAudit::read_own_page(const RangeRequest& request) {
  const ScopeExit pause([this, start_time = Clock::now()] {
    const Clock::time_point now = Clock::now();
    due_time_ = now + std::min(kPauseFactor * (now - start_time), kPauseMax);
  });
  return member_->read_range(request, kReadTimeout);
}

// Throws kUnavailable if the evidence is incomplete.
MemberAudit::Finding MemberAudit::classify_difference(int64_t revision, bool do_others_agree) const {
  unsigned intact_count = 0;
  for (const auto& client : other_clients_) {
    bool is_damaged = false;
    if (catch_error([&] { is_damaged = has_damaged_entry(*client, revision, {}); })) continue;
    if (is_damaged) return Finding::kNeedsRepair;
    ++intact_count;
  }
  if (do_others_agree && intact_count >= kAgreeingMemberCount) return Finding::kDiffers;
  throw Error(ErrorCode::kUnavailable, "fewer than {} other members are known to be intact",
              kAgreeingMemberCount);
}

MemberAudit::Finding MemberAudit::check_next_page(int64_t revision) {
  if (revision - std::exchange(previous_revision_, revision) >= kSnapshotRevisionGapMin) restart_pass();
  if (Clock::now() < due_time_) return Finding::kNone;
  const RangeRequest request{next_key_, "\xFF", revision, entry_count_};
  RangePage page;
  try {
    page = read_own_page(request);
    RangePage expected;
    const std::optional<Error> error =
        catch_error([&] { expected = other_members_.read_range(request, kReadTimeout); });
    if (error && !page.has_damaged_entry()) throw Error(*error);
    if (error || page != expected) {
      due_time_ = Clock::now() + kDelayAfterDifference;
      return classify_difference(revision, !error);
    }
  } catch (const Error&) {
    if (page.entries.empty()) entry_count_ = std::max<size_t>(entry_count_ / kPageGrowthFactor, 1);
    due_time_ = std::max(due_time_, Clock::now() + kDelayAfterFailure);
    return Finding::kNone;
  }
  if (page.has_more) {
    next_key_ = page.entries.back().key + '\0';
    entry_count_ = page.get_next_entry_count(kPageEntryCount);
    return Finding::kNone;
  }
  next_key_.clear();
  due_time_ = Clock::now() + kDelayBetweenPasses;
  return Finding::kIntact;
}

}  // namespace roundtrip
