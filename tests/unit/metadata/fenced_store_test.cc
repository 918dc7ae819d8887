#include "metadata/fenced_store.h"

#include <gtest/gtest.h>

#include <future>
#include <random>
#include <thread>

#include "unit/support/error_code.h"
#include "unit/support/memory_store.h"

namespace roundtrip {
namespace {

using Fault = FaultyStore::Fault;

CoordinatorTerm store_term(KeyValueStore& store, uint64_t epoch) {
  CoordinatorTerm term;
  term.set_epoch(epoch);
  store.commit_transaction(Transaction()
                               .put_value(std::string(kTermKey), term.SerializeAsString())
                               .delete_prefix(std::string(kWriterPrefix)),
                           {});
  return term;
}

// Runs a hook after each request.
class ObservedStore : public KeyValueStore {
 public:
  explicit ObservedStore(KeyValueStore& store) : store_(store) {}

  TransactionResult commit_transaction(const Transaction& transaction,
                                       std::chrono::milliseconds timeout) override {
    TransactionResult result = store_.commit_transaction(transaction, timeout);
    after_request();
    return result;
  }
  RangePage read_range(const RangeRequest& request, std::chrono::milliseconds timeout) override {
    RangePage page = store_.read_range(request, timeout);
    requested_entry_count_max = std::max(requested_entry_count_max, request.entry_count_max);
    after_request();
    return page;
  }

  std::function<void()> after_request = [] {};
  size_t requested_entry_count_max = 0;

 private:
  KeyValueStore& store_;
};

class FencedStoreTest : public testing::Test {
 protected:
  std::string read_value(const std::string& key) {
    return find_entry(store.read_range({key, key + '\0'}, {}).entries, key).value;
  }

  MemoryStore store;
  FaultyStore link{store};
  ObservedStore observed{link};
  FencedStore handle{observed, store_term(store, 1)};
};

TEST_F(FencedStoreTest, ReportsAFailedCondition) {
  const Transaction transaction = Transaction().require_absent("task").put_value("task", "done");
  EXPECT_TRUE(handle.commit_transaction(transaction));
  EXPECT_FALSE(handle.commit_transaction(transaction));
  EXPECT_FALSE(handle.is_deposed());
}

TEST_F(FencedStoreTest, RefusesEverythingAfterALaterElection) {
  store_term(store, 2);
  EXPECT_EQ(catch_error_code([&] { handle.commit_transaction(Transaction().put_value("task", "done")); }),
            ErrorCode::kAborted);
  EXPECT_EQ(read_value("task"), "");
  EXPECT_TRUE(handle.get_stop_token().stop_requested());
  EXPECT_EQ(catch_error_code([&] { handle.confirm_epoch(); }), ErrorCode::kAborted);
  EXPECT_EQ(catch_error_code([&] { handle.read_prefix("task"); }), ErrorCode::kAborted);
}

TEST_F(FencedStoreTest, CommitsExactlyOnceUnderEverySequenceOfThreeFaults) {
  constexpr unsigned kFaultKindCount = 4;
  store.commit_transaction(Transaction().put_value("count", "0"), {});
  for (unsigned schedule = 0; schedule < kFaultKindCount * kFaultKindCount * kFaultKindCount; ++schedule) {
    FaultyStore schedule_link(store);
    FencedStore schedule_handle(schedule_link, store_term(store, schedule + 2));
    for (unsigned rest = schedule; rest != 0; rest /= kFaultKindCount) {
      schedule_link.queue_fault(static_cast<Fault>(rest % kFaultKindCount));
    }
    const Transaction transaction = Transaction().require_value("count", "0").put_value("count", "1");
    ASSERT_TRUE(schedule_handle.commit_transaction(transaction)) << schedule;
    ASSERT_EQ(read_value("count"), "1");
    // The condition holds again, so only the cancellation stops a delayed copy.
    store.commit_transaction(Transaction().put_value("count", "0"), {});
    schedule_link.deliver_delayed_requests();
    ASSERT_EQ(read_value("count"), "0") << schedule;
  }
}

TEST_F(FencedStoreTest, DelayedTransactionCannotCommitAfterItsConditionFailed) {
  ASSERT_TRUE(handle.commit_transaction(Transaction().put_value("task", "first")));
  link.queue_fault(Fault::kDelayRequest);
  EXPECT_FALSE(handle.commit_transaction(Transaction().require_absent("task").put_value("task", "second")));
  ASSERT_TRUE(handle.commit_transaction(Transaction().delete_key("task")));
  link.deliver_delayed_requests();
  EXPECT_EQ(read_value("task"), "");
}

TEST_F(FencedStoreTest, ConcurrentCallersEachCommitOnceUnderRandomFaults) {
  constexpr unsigned kThreadCount = 16;
  constexpr unsigned kCommitsPerThread = 20;
  std::mt19937 random(1);
  for (unsigned index = 0; index < 200; ++index) link.queue_fault(static_cast<Fault>(random() % 4));
  std::vector<std::jthread> threads;
  for (unsigned thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&, thread] {
      for (unsigned index = 0; index < kCommitsPerThread; ++index) {
        const std::string key = fmt::format("task/{}/{}", thread, index);
        EXPECT_TRUE(handle.commit_transaction(Transaction().require_absent(key).put_value(key, "")));
        link.deliver_delayed_requests();
      }
    });
  }
  threads.clear();
  EXPECT_EQ(handle.read_prefix("task/").size(), kThreadCount * kCommitsPerThread);
}

TEST_F(FencedStoreTest, DeposingEndsAWaitForAnUnreachableStore) {
  link.set_connected(false);
  EXPECT_EQ(catch_error_code([&] { handle.confirm_epoch(std::chrono::milliseconds(1)); }),
            ErrorCode::kUnavailable);
  unsigned request_count = 0;
  observed.after_request = [&] {
    if (++request_count == 3) handle.depose();
  };
  EXPECT_EQ(catch_error_code([&] { handle.commit_transaction(Transaction().put_value("task", "")); }),
            ErrorCode::kAborted);
}

TEST_F(FencedStoreTest, ConfirmationInFlightDoesNotCountForALaterCaller) {
  std::future<std::optional<ErrorCode>> later_call;
  observed.after_request = [&, is_first = true]() mutable {
    if (!std::exchange(is_first, false)) return;
    store_term(store, 2);
    later_call =
        std::async(std::launch::async, [&] { return catch_error_code([&] { handle.confirm_epoch(); }); });
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  };
  handle.confirm_epoch();
  EXPECT_EQ(later_call.get(), ErrorCode::kAborted);
}

TEST_F(FencedStoreTest, SlowConfirmationInFlightDoesNotTimeOutALaterCaller) {
  constexpr std::chrono::milliseconds kTimeout{20};
  std::future<int64_t> later_call;
  observed.after_request = [&, is_first = true]() mutable {
    if (!std::exchange(is_first, false)) return;
    later_call = std::async(std::launch::async, [&] { return handle.confirm_epoch(kTimeout); });
    std::this_thread::sleep_for(5 * kTimeout);
  };
  const int64_t first_revision = handle.confirm_epoch();
  EXPECT_GT(later_call.get(), first_revision);
}

TEST_F(FencedStoreTest, ReadsEveryPageAtOneRevision) {
  constexpr unsigned kKeyCount = 20000;
  for (unsigned index = 0; index < kKeyCount; ++index) {
    store.commit_transaction(Transaction().put_value(fmt::format("task/{}", index), ""), {});
  }
  store.commit_transaction(Transaction().put_value("task0", "outside the prefix"), {});
  observed.after_request = [&] { store.commit_transaction(Transaction().delete_prefix("task/"), {}); };
  EXPECT_EQ(handle.read_prefix("task/").size(), kKeyCount);
}

TEST_F(FencedStoreTest, RequestsNoPageThatLongValuesWouldOverflow) {
  constexpr unsigned kKeyCount = 8;
  const std::string value(kTransactionBytesMax / 2, 'x');
  for (unsigned index = 0; index < kKeyCount; ++index)
    handle.commit_transaction(Transaction().put_value(fmt::format("paths/{}", index), value));
  EXPECT_EQ(handle.read_prefix("paths/").size(), kKeyCount);
  EXPECT_LE(observed.requested_entry_count_max * value.size(), kPageBytesMax);
}

TEST_F(FencedStoreTest, CountsOnlyLargeTransfers) {
  handle.commit_transaction(Transaction().put_value("short", "x"));
  handle.read_prefix("short");
  EXPECT_EQ(handle.get_large_transfer_count(), 0U);
  handle.commit_transaction(Transaction().put_value("long", std::string(kTransactionBytesMax / 2, 'x')));
  EXPECT_EQ(handle.get_large_transfer_count(), 1U);
  handle.read_prefix("long");
  EXPECT_EQ(handle.get_large_transfer_count(), 2U);
}

TEST_F(FencedStoreTest, CountsASlowCommitUnlessItsOutcomeIsUnknown) {
  observed.after_request = [] { std::this_thread::sleep_for(std::chrono::seconds(3)); };
  link.queue_fault(Fault::kLoseReply);
  EXPECT_FALSE(handle.send_heartbeat());
  EXPECT_EQ(handle.get_large_transfer_count(), 0U);
  EXPECT_TRUE(handle.send_heartbeat());
  EXPECT_EQ(handle.get_large_transfer_count(), 1U);
}

TEST(Transaction, RejectsWhatEtcdWouldReject) {
  Transaction too_many;
  for (unsigned index = 0; index < 129; ++index) too_many.put_value(std::to_string(index), "");
  for (const Transaction& transaction :
       {Transaction(), too_many, Transaction().put_value("", "x"),
        Transaction().put_value("a", "1").put_value("a", "2"),
        Transaction().delete_key("a").put_value("a", ""),
        Transaction().put_value("a/b", "").delete_prefix("a/"),
        Transaction().put_value("a", std::string(2 * kTransactionBytesMax, 'x'))}) {
    EXPECT_EQ(catch_error_code([&] { validate_transaction(transaction); }), ErrorCode::kInvalidInput);
  }
  validate_transaction(Transaction().delete_key("a").put_value("ab", "").delete_prefix("b"));
}

}  // namespace
}  // namespace roundtrip
