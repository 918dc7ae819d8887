#include "metadata/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace roundtrip {
namespace {

constexpr std::chrono::seconds kWarningInterval{5};

}  // namespace

EtcdStore::EtcdStore(std::vector<std::shared_ptr<EtcdClient>> members, unsigned agreeing_member_count)
    : agreeing_member_count_(agreeing_member_count),
      members_(std::move(members)),
      // Failures are expected while the members start.
      next_warning_time_(std::chrono::steady_clock::now() + kWarningInterval) {}

TransactionResult EtcdStore::commit_transaction(const Transaction& transaction,
                                                std::chrono::milliseconds timeout) {
  validate_transaction(transaction);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const auto& member : get_members()) {
    bool may_be_sent = false;
    try {
      member->ensure_connected(timeout);
      may_be_sent = true;
      return member->commit_transaction(transaction, timeout);
    } catch (const Error& error) {
      // No error proves that the transaction failed: etcd even applies some that it rejects for its quota.
      record_failure(member, error);
      if (may_be_sent || std::chrono::steady_clock::now() >= deadline) break;
    }
  }
  return {TransactionOutcome::kUnknown};
}

RangePage EtcdStore::read_range(const RangeRequest& request, std::chrono::milliseconds timeout) {
  const unsigned required_count = request.revision == 0 ? 1 : agreeing_member_count_;
  std::vector<RangePage> pages;
  std::string cause = "their copies differ";
  for (const auto& member : get_members()) {
    try {
      RangePage page = member->read_range(request, timeout);
      if (std::ranges::count(pages, page) + 1 >= required_count) return page;
      pages.push_back(std::move(page));
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kNotFound) throw;
      cause = error.what();
      // A member that is slightly behind has not failed.
      if (error.get_code() == ErrorCode::kConflict) continue;
      record_failure(member, error);
      if (request.revision == 0) break;
    }
  }
  throw Error(ErrorCode::kUnavailable, "fewer than {} etcd members returned the same keys at revision {}: {}",
              required_count, request.revision, cause);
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
  spdlog::warn("metadata.request_failed member={} error=\"{}\"", format_address(member->get_address()),
               error.what());
}

}  // namespace roundtrip
