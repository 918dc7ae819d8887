// A KeyValueStore on an etcd cluster. Requests go to the member whose last failure is the oldest, so they
// stay with the first member until it fails.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "metadata/etcd_client.h"
#include "metadata/slow_quorum_detector.h"

namespace roundtrip {

class EtcdStore : public KeyValueStore {
 public:
  // A value's checksum cannot show that an entry is missing or outdated. So a read at a fixed revision counts
  // only when `agreeing_member_count` members return the same undamaged page, and a transaction's outcome is
  // unknown unless that many members have the same result. `get_timeout_min` raises the timeout of every
  // request, and so do slow commits.
  EtcdStore(
      std::vector<std::shared_ptr<EtcdClient>> members, unsigned agreeing_member_count,
      std::function<std::chrono::milliseconds()> get_timeout_min = [] {
        return std::chrono::milliseconds(0);
      });

  TransactionResult commit_transaction(const Transaction& transaction,
                                       std::chrono::milliseconds timeout) override;
  // `timeout` applies to each member that is asked.
  RangePage read_range(const RangeRequest& request, std::chrono::milliseconds timeout) override;
  bool confirm_position(const CommitPosition& position, bool needs_all_members,
                        std::chrono::milliseconds timeout) override;
  // Scans as many members as have to agree.
  bool has_damage(int64_t revision, std::span<const std::string_view> skipped_prefixes) override;
  std::vector<Transaction::Operation> plan_repair(int64_t revision) override;

 private:
  TransactionResult commit_on_any_member(const Transaction& transaction, std::chrono::milliseconds timeout);
  // Throws kUnavailable unless enough other members confirm the result that `member` reports.
  TransactionResult commit_and_confirm(const std::shared_ptr<EtcdClient>& member,
                                       const Transaction& transaction, std::chrono::milliseconds timeout);
  std::chrono::milliseconds get_timeout_min() const;
  std::vector<std::shared_ptr<EtcdClient>> get_members() const;
  void record_failure(const std::shared_ptr<EtcdClient>& member, const std::exception& error);

  const unsigned agreeing_member_count_;
  const std::function<std::chrono::milliseconds()> get_timeout_min_;
  SlowQuorumDetector slow_quorum_detector_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<EtcdClient>> members_;  // in order of preference
  std::chrono::steady_clock::time_point next_warning_time_;
};

}  // namespace roundtrip
