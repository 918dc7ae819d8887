// An in-memory KeyValueStore with injectable faults.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "base/error.h"
#include "metadata/key_value_store.h"

namespace roundtrip {

class MemoryStore : public KeyValueStore {
 public:
  TransactionResult commit_transaction(const Transaction& transaction, std::chrono::milliseconds) override {
    validate_transaction(transaction);
    const std::lock_guard lock(mutex_);
    TransactionResult result{TransactionOutcome::kConditionFailed, revision_};
    for (const auto& condition : transaction.conditions) {
      if (is_satisfied(condition)) continue;
      for (const auto& key : transaction.keys_to_read_on_failure) {
        if (auto entry = find_version(key, revision_)) result.values.push_back(*entry);
      }
      return result;
    }
    bool has_changed = false;
    for (const auto& operation : transaction.operations) has_changed |= apply_operation(operation);
    if (has_changed) ++revision_;
    return {TransactionOutcome::kCommitted, revision_};
  }

  RangePage read_range(const RangeRequest& request, std::chrono::milliseconds) override {
    const std::lock_guard lock(mutex_);
    RangePage page;
    for (auto key = versions_.lower_bound(request.begin_key);
         key != versions_.end() && key->first < request.end_key && !page.has_more; ++key) {
      const auto entry = find_version(key->first, request.revision == 0 ? revision_ : request.revision);
      if (!entry) continue;
      page.has_more = page.entries.size() == request.entry_count_max;
      if (!page.has_more) page.entries.push_back(*entry);
    }
    return page;
  }

 private:
  std::optional<KeyValue> find_version(const std::string& key, int64_t revision) const {
    const auto versions = versions_.find(key);
    if (versions == versions_.end()) return std::nullopt;
    auto version = versions->second.upper_bound(revision);
    if (version == versions->second.begin() || !(--version)->second) return std::nullopt;
    return KeyValue{key, *version->second, version->first};
  }

  bool is_satisfied(const Transaction::Condition& condition) const {
    const auto entry = find_version(condition.key, revision_);
    if (condition.kind == Transaction::Condition::Kind::kValueEquals) {
      return entry && entry->value == condition.value;
    }
    return (entry ? entry->revision : 0) == condition.revision;
  }

  // Returns whether a key changed.
  bool apply_operation(const Transaction::Operation& operation) {
    using Kind = Transaction::Operation::Kind;
    if (operation.kind == Kind::kPut) {
      versions_[operation.key][revision_ + 1] = operation.value;
      return true;
    }
    const auto end = operation.kind == Kind::kDelete ? versions_.upper_bound(operation.key)
                                                     : versions_.lower_bound(get_prefix_end(operation.key));
    bool has_changed = false;
    for (auto key = versions_.lower_bound(operation.key); key != end; ++key) {
      if (!find_version(key->first, revision_)) continue;
      key->second[revision_ + 1] = std::nullopt;
      has_changed = true;
    }
    return has_changed;
  }

  std::mutex mutex_;
  int64_t revision_ = 1;
  // By key, then by revision. A deletion has no value.
  std::map<std::string, std::map<int64_t, std::optional<std::string>>> versions_;
};

// One client's unreliable connection to a shared store.
class FaultyStore : public KeyValueStore {
 public:
  enum class Fault : uint8_t { kNone, kLoseRequest, kLoseReply, kDelayRequest };

  explicit FaultyStore(KeyValueStore& store) : store_(store) {}

  // While disconnected, every transaction is lost and every read fails.
  void set_connected(bool is_connected) { is_connected_ = is_connected; }
  // Each later transaction takes the next of the queued faults.
  void queue_fault(Fault fault) {
    const std::lock_guard lock(mutex_);
    faults_.push_back(fault);
  }
  // Submits the transactions that kDelayRequest held back.
  void deliver_delayed_requests() {
    const std::lock_guard lock(mutex_);
    for (const auto& transaction : std::exchange(delayed_, {})) store_.commit_transaction(transaction, {});
  }

  TransactionResult commit_transaction(const Transaction& transaction,
                                       std::chrono::milliseconds timeout) override {
    if (!is_connected_) return {};
    const Fault fault = take_fault(transaction);
    if (fault == Fault::kLoseRequest || fault == Fault::kDelayRequest) return {};
    TransactionResult result = store_.commit_transaction(transaction, timeout);
    return fault == Fault::kLoseReply ? TransactionResult() : result;
  }

  RangePage read_range(const RangeRequest& request, std::chrono::milliseconds timeout) override {
    if (!is_connected_) throw Error(ErrorCode::kUnavailable, "the store is disconnected");
    return store_.read_range(request, timeout);
  }

 private:
  Fault take_fault(const Transaction& transaction) {
    const std::lock_guard lock(mutex_);
    if (faults_.empty()) return Fault::kNone;
    const Fault fault = faults_.front();
    faults_.pop_front();
    if (fault == Fault::kDelayRequest) delayed_.push_back(transaction);
    return fault;
  }

  KeyValueStore& store_;
  std::atomic<bool> is_connected_ = true;
  std::mutex mutex_;
  std::deque<Fault> faults_;
  std::vector<Transaction> delayed_;
};

}  // namespace roundtrip
