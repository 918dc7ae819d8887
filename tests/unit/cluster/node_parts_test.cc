// The term guard, the memory budget and the transaction writer.
#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "cluster/node/advertised_address.h"
#include "cluster/node/memory_budget.h"
#include "cluster/node/term_guard.h"
#include "cluster/node/transaction_writer.h"
#include "metadata/election.h"
#include "unit/support/error_code.h"
#include "unit/support/memory_store.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

CoordinatorTerm make_term(uint64_t cluster_id, uint64_t epoch) {
  CoordinatorTerm term;
  term.set_cluster_id(cluster_id);
  term.set_epoch(epoch);
  return term;
}

TEST(TermGuardTest, RefusesEarlierEpochsAndOtherClustersAfterARestart) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "term";
  TermGuard before(path);
  EXPECT_TRUE(before.accept_term(make_term(7, 3)));
  before.save_term();

  TermGuard after(path);
  EXPECT_EQ(catch_error_code([&] { after.accept_term(make_term(7, 2)); }), ErrorCode::kConflict);
  EXPECT_EQ(catch_error_code([&] { after.accept_term(make_term(8, 4)); }), ErrorCode::kConflict);
  EXPECT_FALSE(after.accept_term(make_term(7, 3)));

  std::fstream(path, std::ios::in | std::ios::out).seekp(20).put('x');
  EXPECT_EQ(TermGuard(path).get_highest_term().epoch(), 0) << "a damaged epoch must not lock the node out";
}

TEST(AdvertisedAddressTest, AWildcardBecomesTheSeedThatNamesThisMachine) {
  NodeOptions options{.seeds = {"127.0.0.1:7000", "localhost:7400"}, .listen_address = {"0.0.0.0", 7400}};
  EXPECT_EQ(format_address(select_advertised_address(options)), "localhost:7400");
  options.listen_address.port = 7500;
  EXPECT_EQ(format_address(select_advertised_address(options)), "127.0.0.1:7500");
}

TEST(MemoryBudgetTest, WaitsForALeaseToEnd) {
  MemoryBudget budget(100);
  EXPECT_EQ(catch_error_code([&] { budget.acquire_bytes(101, {}); }), ErrorCode::kOutOfMemory);
  MemoryBudget::Lease lease = budget.acquire_bytes(60, {});
  const std::stop_source stopped;
  stopped.request_stop();
  EXPECT_EQ(catch_error_code([&] { budget.acquire_bytes(41, stopped.get_token()); }), ErrorCode::kAborted);
  std::future<MemoryBudget::Lease> next = std::async([&] { return budget.acquire_bytes(100, {}); });
  lease.reset();
  EXPECT_NE(next.get(), nullptr);
}

TEST(MemoryBudgetTest, LendsSpareMemoryOnlyWhileNoJobAsksForAny) {
  MemoryBudget budget(100, std::chrono::hours(1));
  const MemoryBudget::Lease spare = budget.try_acquire_spare_bytes(60);
  EXPECT_NE(spare, nullptr);
  EXPECT_EQ(budget.try_acquire_spare_bytes(41), nullptr);
  budget.acquire_bytes(1, {});
  EXPECT_EQ(budget.try_acquire_spare_bytes(1), nullptr);

  MemoryBudget idle_budget(100, std::chrono::milliseconds(0));
  idle_budget.acquire_bytes(100, {});
  EXPECT_NE(idle_budget.try_acquire_spare_bytes(100), nullptr);
}

class TransactionWriterTest : public testing::Test {
 protected:
  void wait_for_confirmation() {
    const auto confirmed = std::make_shared<std::promise<void>>();
    writer.confirm_writes([confirmed] { confirmed->set_value(); });
    confirmed->get_future().wait();
  }
  std::vector<KeyValue> read_keys() { return memory.read_range({"key", "kez", 0, SIZE_MAX}, {}).entries; }

  MemoryStore memory;
  FaultyStore connection{memory};
  Election election{connection, {.node = "node", .heartbeat_interval = std::chrono::milliseconds(5)}};
  std::shared_ptr<FencedStore> store = election.wait_until_elected({});
  TransactionWriter writer{*store};
};

TEST_F(TransactionWriterTest, GroupsQueuedTransactionsAndKeepsTheirOrder) {
  connection.set_connected(false);
  for (int index = 0; index < 500; ++index) {
    const std::string key = fmt::format("key/{:03}", index);
    writer.queue_transaction(Transaction().require_absent(key).put_value(key, "first"), "test");
  }
  writer.queue_transaction(Transaction().put_value("key/499", "second"), "test");
  writer.queue_transaction(Transaction().delete_prefix("key/0"), "test");
  writer.queue_transaction(Transaction().put_value("key/000", "third"), "test");
  connection.set_connected(true);
  wait_for_confirmation();

  const std::vector<KeyValue> entries = read_keys();
  ASSERT_EQ(entries.size(), 401);
  EXPECT_EQ(entries.front().value, "third");
  EXPECT_EQ(entries.back().value, "second");
  std::set<int64_t> revisions;
  for (const KeyValue& entry : entries) revisions.insert(entry.revision);
  EXPECT_LT(revisions.size(), 20);
  EXPECT_EQ(writer.get_queued_count(), 0);
}

TEST_F(TransactionWriterTest, AFailedConditionEndsTheEpochAndEveryLaterWrite) {
  writer.queue_transaction(Transaction().put_value("key/task", "first"), "test");
  wait_for_confirmation();
  std::promise<void> deposed;
  const std::stop_callback on_deposed(store->get_stop_token(), [&] { deposed.set_value(); });
  writer.queue_transaction(Transaction().require_absent("key/task").put_value("key/task", "second"), "test");
  writer.queue_transaction(Transaction().put_value("key/child", "orphan"), "test");
  writer.confirm_writes([] { ADD_FAILURE() << "a failed write was confirmed"; });
  deposed.get_future().wait();
  EXPECT_THAT(read_keys(), testing::ElementsAre(testing::Field(&KeyValue::value, "first")));
}

}  // namespace
}  // namespace roundtrip
