// Commits a coordinator's transactions in order on a thread of its own. Whatever is queued while one commit
// is in flight shares the next. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <string>
#include <thread>

#include "base/event_queue.h"
#include "metadata/fenced_store.h"
#include "metadata/position/position_logger.h"

namespace roundtrip {

class TransactionWriter {
 public:
  // `positions` must outlive this object, whose thread drives it.
  TransactionWriter(FencedStore& store, PositionLogger& positions);
  // Deposes the store.
  ~TransactionWriter();

  // See CoordinatorEnvironment. `on_confirmed` runs on the writer's thread.
  void queue_transaction(Transaction transaction, std::string_view step);
  void confirm_writes(std::function<void()> on_confirmed);
  size_t get_queued_count() const { return queued_count_; }

 private:
  // Either a transaction with its step, or a callback.
  struct Item {
    Transaction transaction;
    std::string step;
    std::function<void()> on_confirmed;
  };

  void run_writer();
  void concatenate_values(std::vector<Item>& items);
  // Commits as many of the first items as fit one transaction, and returns their number.
  size_t commit_group(std::span<Item> items);
  void commit_with_retries(const Transaction& transaction);

  FencedStore& store_;
  PositionLogger& positions_;
  EventQueue<Item> items_;
  std::atomic<size_t> queued_count_ = 0;
  std::jthread thread_;
};

}  // namespace roundtrip
