#include "metadata/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "base/random_id.h"
#include "base/scope_exit.h"
#include "metadata/repair/entry_repair.h"

namespace roundtrip {
namespace {

constexpr std::chrono::seconds kWarningInterval{5};
constexpr std::chrono::microseconds kApplyPollIntervalMin{250};
constexpr std::chrono::milliseconds kFallbackPollInterval{10};

// Whether `member` has applied the transaction at the same revision and with the same result.
bool has_same_result(EtcdClient& member, const Transaction& transaction, uint64_t transaction_id,
                     const TransactionResult& result, std::chrono::milliseconds timeout) {
  const KeyValue receipt{kReceiptKey, format_receipt(transaction_id, result.outcome), result.revision};
  if (member.read_key(kReceiptKey, result.revision, timeout) != receipt) return false;
  return result.outcome == TransactionOutcome::kCommitted ||
         std::ranges::all_of(transaction.keys_to_read_on_failure, [&](const std::string& key) {
           return member.read_key(key, result.revision, timeout) == find_entry(result.values, key);
         });
}

}  // namespace

EtcdStore::EtcdStore(std::vector<std::shared_ptr<EtcdClient>> members, unsigned agreeing_member_count,
                     std::function<std::chrono::milliseconds()> get_timeout_min)
    : agreeing_member_count_(agreeing_member_count),
      get_timeout_min_(std::move(get_timeout_min)),
      members_(std::move(members)),
      // Failures are expected while the members start.
      next_warning_time_(std::chrono::steady_clock::now() + kWarningInterval) {}

TransactionResult EtcdStore::commit_transaction(const Transaction& transaction,
                                                std::chrono::milliseconds timeout) {
  validate_transaction(transaction);
  const auto start_time = std::chrono::steady_clock::now();
  TransactionOutcome outcome = TransactionOutcome::kUnknown;
  slow_quorum_detector_.start_commit(start_time);
  const ScopeExit finish([&] {
    slow_quorum_detector_.finish_commit(start_time, outcome != TransactionOutcome::kUnknown,
                                        std::chrono::steady_clock::now());
  });
  TransactionResult result = commit_on_any_member(transaction, std::max(timeout, get_timeout_min()));
  outcome = result.outcome;
  return result;
}

TransactionResult EtcdStore::commit_on_any_member(const Transaction& transaction,
                                                  std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const auto& member : get_members()) {
    bool may_be_sent = false;
    try {
      member->ensure_connected(timeout);
      may_be_sent = true;
      if (agreeing_member_count_ == 1) return member->commit_transaction(transaction, timeout);
      return commit_and_confirm(member, transaction, timeout);
    } catch (const Error& error) {
      // No error proves that the transaction failed: etcd even applies some that it rejects for its quota.
      record_failure(member, error);
      if (may_be_sent || std::chrono::steady_clock::now() >= deadline) break;
    }
  }
  return {TransactionOutcome::kUnknown};
}

TransactionResult EtcdStore::commit_and_confirm(const std::shared_ptr<EtcdClient>& member,
                                                const Transaction& transaction,
                                                std::chrono::milliseconds timeout) {
  const uint64_t transaction_id = generate_random_id();
  TransactionResult result = member->commit_transaction(transaction, timeout, transaction_id);
  result.receipt_id = transaction_id;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  auto pending_members = get_members();
  std::erase(pending_members, member);
  unsigned agreeing_count = 1;
  for (auto delay = kApplyPollIntervalMin;; delay = delay * 3 / 2) {
    for (const auto& other : std::exchange(pending_members, {})) {
      // A later member has failed more recently and may cost a timeout, so a short lag is awaited first.
      if (!pending_members.empty() && delay < kFallbackPollInterval) {
        pending_members.push_back(other);
        continue;
      }
      try {
        agreeing_count += has_same_result(*other, transaction, transaction_id, result, timeout);
        if (agreeing_count < agreeing_member_count_) continue;
        for (const auto& lagging_member : pending_members) {
          record_failure(lagging_member,
                         Error(ErrorCode::kConflict, "revision {} is not applied yet", result.revision));
        }
        return result;
      } catch (const Error& error) {
        if (error.get_code() == ErrorCode::kConflict) {
          pending_members.push_back(other);
        } else {
          record_failure(other, error);
        }
      }
    }
    if (pending_members.empty() ||
        (delay >= kFallbackPollInterval && std::chrono::steady_clock::now() >= deadline)) {
      throw Error(ErrorCode::kUnavailable,
                  "fewer than {} etcd members confirm the transaction at revision {}", agreeing_member_count_,
                  result.revision);
    }
    std::this_thread::sleep_for(delay);
  }
}

RangePage EtcdStore::read_range(const RangeRequest& request, std::chrono::milliseconds timeout) {
  timeout = std::max(timeout, get_timeout_min());
  const unsigned required_count = request.revision == 0 ? 1 : agreeing_member_count_;
  std::vector<RangePage> pages;
  ErrorCode error_code = ErrorCode::kUnavailable;
  std::string cause = "their copies differ";
  bool has_damaged_page = false;
  for (const auto& member : get_members()) {
    try {
      RangePage page = member->read_range(request, timeout);
      if (page.has_damaged_entry()) {
        has_damaged_page = true;
        continue;
      }
      if (std::ranges::count(pages, page) + 1 >= required_count) return page;
      pages.push_back(std::move(page));
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kNotFound) error_code = ErrorCode::kNotFound;
      cause = error.what();
      // A member that is slightly behind has not failed.
      if (error.get_code() == ErrorCode::kConflict) continue;
      record_failure(member, error);
      if (request.revision == 0) break;
    }
  }
  if (has_damaged_page) {
    error_code = ErrorCode::kCorrupt;
    cause = "an entry does not match its checksum";
  }
  throw Error(error_code, "fewer than {} etcd members returned the same keys at revision {}: {}",
              required_count, request.revision, cause);
}

bool EtcdStore::confirm_position(const CommitPosition& position, bool needs_all_members,
                                 std::chrono::milliseconds timeout) {
  timeout = std::max(timeout, get_timeout_min());
  const auto members = get_members();
  size_t confirming_count = 0;
  bool is_denied = false;
  for (const auto& member : members) {
    try {
      // A member applies entries while it writes them to its log, but answers the next linearizable read only
      // after that write.
      if (needs_all_members) member->fetch_current_revision(timeout);
      const bool has_receipt = member->has_current_receipt(position, timeout);
      confirming_count += has_receipt;
      is_denied |= !has_receipt;
      if (confirming_count == (needs_all_members ? members.size() : 1)) return true;
    } catch (const Error& error) {
      record_failure(member, error);
      if (needs_all_members) break;
    }
  }
  if (confirming_count > 0 || !is_denied) return false;
  throw Error(ErrorCode::kAborted, "the metadata no longer has the transaction at revision {}",
              position.revision);
}

bool EtcdStore::has_damage(int64_t revision, std::span<const std::string_view> skipped_prefixes) {
  unsigned intact_count = 0;
  for (const auto& member : get_members()) {
    try {
      if (has_damaged_entry(*member, revision, skipped_prefixes, get_timeout_min())) return true;
      if (++intact_count == agreeing_member_count_) return false;
    } catch (const Error& error) {
      record_failure(member, error);
    }
  }
  throw Error(ErrorCode::kUnavailable, "fewer than {} etcd members returned their keys at revision {}",
              agreeing_member_count_, revision);
}

std::vector<Transaction::Operation> EtcdStore::plan_repair(int64_t revision) {
  return plan_entry_repair(get_members(), revision, get_timeout_min());
}

std::chrono::milliseconds EtcdStore::get_timeout_min() const {
  return std::max(get_timeout_min_(),
                  slow_quorum_detector_.get_timeout_min(std::chrono::steady_clock::now()));
}

std::vector<std::shared_ptr<EtcdClient>> EtcdStore::get_members() const {
  const std::lock_guard lock(mutex_);
  return members_;
}

void EtcdStore::record_failure(const std::shared_ptr<EtcdClient>& member, const std::exception& error) {
  const std::lock_guard lock(mutex_);
  const auto position = std::ranges::find(members_, member);
  std::rotate(position, position + 1, members_.end());
  const auto now = std::chrono::steady_clock::now();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn("metadata.request_failed member={} error={:?}", format_address(member->get_address()),
               error.what());
}

}  // namespace roundtrip
