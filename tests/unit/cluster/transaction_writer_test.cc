#include "cluster/node/seed/transaction_writer.h"

#include <gmock/gmock.h>

#include <future>

#include "metadata/election.h"
#include "net/transport.h"
#include "unit/support/memory_store.h"

namespace roundtrip {
namespace {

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
  Transport transport{{.cluster_secret = "secret"}};
  PositionLogger positions{transport, *store, [](const std::string&) {}};
  TransactionWriter writer{*store, positions};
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

TEST_F(TransactionWriterTest, ConcatenatesALongQueueWithinEachDirectory) {
  connection.set_connected(false);
  std::map<std::string, std::string> expected;
  for (int index = 0; index < 2000; ++index) {
    const std::string directory = index % 1000 < 500 ? "key/a/" : "key/b/";
    const std::string value = fmt::format("{:04}", index);
    expected[directory] += value;
    writer.queue_transaction(Transaction{.is_concatenable = true}.put_value(directory + value, value),
                             "test");
  }
  connection.set_connected(true);
  wait_for_confirmation();

  std::map<std::string, std::string> stored;
  for (const KeyValue& entry : read_keys()) stored[entry.key.substr(0, 6)] += entry.value;
  EXPECT_EQ(stored, expected);
  EXPECT_LT(read_keys().size(), 50);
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
