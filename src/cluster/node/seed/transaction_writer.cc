#include "cluster/node/seed/transaction_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"
#include "base/crash_point.h"
#include "base/error.h"

namespace roundtrip {
namespace {

// The next commit starts this long per item of the last one after it. Under load, the interval thereby grows
// to its limit, which bounds the metadata store's CPU time and fsync rate.
constexpr double kCommitIntervalSecondsPerItem = 0.003;
constexpr double kCommitIntervalSecondsMax = 0.02;
// etcd's time grows with the keys more than with the bytes, so a longer queue is written under fewer keys.
constexpr size_t kSeparateKeyCountMax = 32;

bool are_overlapping(const Transaction::Operation& left, const Transaction::Operation& right) {
  constexpr auto kDeletePrefix = Transaction::Operation::Kind::kDeletePrefix;
  return left.key == right.key || (left.kind == kDeletePrefix && right.key.starts_with(left.key)) ||
         (right.kind == kDeletePrefix && left.key.starts_with(right.key));
}

bool can_merge(const Transaction& group, size_t group_bytes, const Transaction& next) {
  if (group.operations.empty()) return true;
  return group.operations.size() + next.operations.size() <= kTransactionOperationsMax &&
         group.conditions.size() + next.conditions.size() <= kTransactionOperationsMax &&
         group_bytes + next.get_size_bytes() <= kTransactionBytesMax &&
         std::ranges::find_first_of(group.operations, next.operations, are_overlapping) ==
             group.operations.end();
}

}  // namespace

TransactionWriter::TransactionWriter(FencedStore& store, PositionLogger& positions)
    : store_(store), positions_(positions), thread_([this] { run_writer(); }) {}

TransactionWriter::~TransactionWriter() { store_.depose(); }

void TransactionWriter::queue_transaction(Transaction transaction, std::string_view step) {
  ++queued_count_;
  items_.push_event({std::move(transaction), std::string(step)});
}

void TransactionWriter::confirm_writes(std::function<void()> on_confirmed) {
  items_.push_event({.on_confirmed = std::move(on_confirmed)});
}

void TransactionWriter::run_writer() {
  const std::stop_callback on_deposed(store_.get_stop_token(), [this] { items_.wake_consumer(); });
  try {
    while (!store_.is_deposed()) {
      positions_.advance();
      std::vector<Item> items = items_.pop_events(PositionLogger::kAdvanceInterval);
      const double start_time = get_monotonic_seconds();
      const double interval_seconds = std::min(
          kCommitIntervalSecondsPerItem * static_cast<double>(items.size()), kCommitIntervalSecondsMax);
      if (items.size() > kSeparateKeyCountMax) concatenate_values(items);
      for (std::span<Item> rest = items; !rest.empty();) rest = rest.subspan(commit_group(rest));
      std::this_thread::sleep_for(
          std::chrono::duration<double>(start_time + interval_seconds - get_monotonic_seconds()));
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kAborted) spdlog::error("commit_failed error={:?}", error.what());
  }
  // The coordinator's state is ahead of the store, so only a new epoch may continue.
  store_.depose();
  items_.close();
}

void TransactionWriter::concatenate_values(std::vector<Item>& items) {
  for (Item& item : std::exchange(items, {})) {
    if (!items.empty() && items.back().transaction.try_concatenate(item.transaction)) {
      --queued_count_;
    } else {
      items.push_back(std::move(item));
    }
  }
}

size_t TransactionWriter::commit_group(std::span<Item> items) {
  Transaction group;
  size_t group_bytes = 0;
  size_t count = 0;
  for (; count < items.size() && can_merge(group, group_bytes, items[count].transaction); ++count) {
    Transaction& next = items[count].transaction;
    group_bytes += next.get_size_bytes();
    std::ranges::move(next.conditions, std::back_inserter(group.conditions));
    std::ranges::move(next.operations, std::back_inserter(group.operations));
  }
  const auto hit_crash_points = [&](std::string_view moment) {
    for (const Item& item : items.first(count)) {
      if (!item.step.empty()) hit_crash_point(fmt::format("cluster.{}_{}", moment, item.step));
    }
  };
  hit_crash_points("before");
  commit_with_retries(group);
  hit_crash_points("after");
  for (const Item& item : items.first(count)) {
    if (item.on_confirmed) {
      positions_.wait_until_secured();
      item.on_confirmed();
    } else {
      --queued_count_;
    }
  }
  return count;
}

// A committed transaction confirms the epoch too. The loop ends with the epoch at the latest.
void TransactionWriter::commit_with_retries(const Transaction& transaction) {
  while (true) {
    try {
      if (transaction.operations.empty()) {
        store_.confirm_epoch();
      } else if (CommitPosition position; store_.commit_transaction(transaction, &position)) {
        positions_.record_commit(position);
      } else {
        throw Error(ErrorCode::kConflict, "a record that must be written only once exists already");
      }
      return;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) throw;
    }
  }
}

}  // namespace roundtrip
