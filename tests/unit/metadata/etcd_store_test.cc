// The store, the log reader and the election with real etcd processes.
#include "metadata/etcd_store.h"

#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "metadata/adaptive_timeout.h"
#include "metadata/repair/etcd_log.h"
#include "metadata/repair/member_audit.h"
#include "unit/metadata/seed_cluster.h"
#include "unit/support/error_code.h"
#include "unit/support/memory_store.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

// Records what a store answers.
std::vector<std::string> run_script(KeyValueStore& store) {
  const std::string binary("\0\xFF\x80 =", 5);
  const std::vector<Transaction> script = {
      Transaction().put_value("k/a", "1").put_value("k/" + binary, binary).put_value("k/empty", ""),
      Transaction().require_absent("k/a").put_value("k/a", "2"),
      Transaction().require_value("k/a", "1").require_absent("k/b").put_value("k/b", "22"),
      Transaction().require_value("k/absent", "").put_value("k/c", ""),
      Transaction().require_value("k/empty", "").delete_key("k/a").put_value("k0", "outside"),
      Transaction().delete_prefix("k/"),
  };
  std::vector<std::string> answers;
  const auto record_entries = [&](const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) answers.push_back(entry.key + " -> " + entry.value);
  };
  std::vector<int64_t> revisions;
  for (Transaction transaction : script) {
    transaction.keys_to_read_on_failure = {"k/a", "k/absent", "k/" + binary};
    const TransactionResult result = store.commit_transaction(transaction, kTestRequestTimeout);
    answers.push_back(fmt::format("outcome {}", static_cast<int>(result.outcome)));
    record_entries(result.values);
    revisions.push_back(result.revision);
  }
  for (const int64_t revision : revisions) {
    RangePage page;
    wait_until([&] {
      return !catch_error_code(
          [&] { page = store.read_range({"k/", "k1", revision, 3}, kTestRequestTimeout); });
    });
    record_entries(page.entries);
    answers.push_back(fmt::format("has_more {}", page.has_more));
  }
  return answers;
}

TEST(EtcdStore, AnswersLikeTheMemoryStore) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  EtcdStore etcd_store({cluster.make_client(0), cluster.make_client(1), cluster.make_client(2)}, 2);
  MemoryStore memory_store;
  EXPECT_EQ(run_script(etcd_store), run_script(memory_store));
}

TEST(EtcdStore, DoesNotReportAnOutcomeThatOnlyOneMemberHas) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  // Another key prefix gives this member a state in which the key is absent.
  const auto diverged =
      std::make_shared<EtcdClient>(cluster.get_layout().client_addresses[0], nullptr, "diverged/");
  for (Transaction transaction :
       {Transaction().require_absent("test/progress"), Transaction().require_value("test/progress", "1")}) {
    EtcdStore store({diverged, cluster.make_client(1), cluster.make_client(2)}, 2);
    transaction.put_value("test/other", "");
    EXPECT_EQ(store.commit_transaction(transaction, kTestRequestTimeout).outcome,
              TransactionOutcome::kUnknown);
    wait_until([&] {
      return store.commit_transaction(transaction, kTestRequestTimeout).outcome !=
             TransactionOutcome::kUnknown;
    });
  }
}

// Delays a member's requests as a slow sync of its database does. Returns the thread that resumes it.
std::jthread pause_member(const SeedCluster& cluster, unsigned member_index) {
  static constexpr std::chrono::milliseconds kPauseDuration{2500};
  int process_id = 0;
  // The ID is 0 while the member restarts, and would then select this process group.
  wait_until([&] { return (process_id = cluster.get_status(member_index).process_id) > 0; });
  kill(process_id, SIGSTOP);
  return std::jthread([process_id] {
    std::this_thread::sleep_for(kPauseDuration);
    kill(process_id, SIGCONT);
  });
}

TEST(EtcdStore, ScansASlowMemberWithTheRaisedTimeout) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  const int64_t revision = cluster.wait_for_coordinator()->confirm_epoch(kTestRequestTimeout);
  EtcdStore store({cluster.make_client(0), cluster.make_client(1)}, 2, [] { return kTestRequestTimeout; });
  const std::jthread resume_thread = pause_member(cluster, 0);
  EXPECT_FALSE(store.has_damage(revision, {}));
}

TEST(EtcdStore, RaisesItsTimeoutsAfterASlowCommit) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  // A change of Raft's leader may drop either transaction.
  EXPECT_NO_THROW(wait_until([&] {
    const unsigned leader_index = cluster.find_raft_leader();
    const unsigned follower_index = (leader_index + 1) % 3;
    EtcdStore store({cluster.make_client(leader_index), cluster.make_client(follower_index)}, 2);
    const auto try_commit_slowly = [&](std::chrono::milliseconds timeout) {
      const std::jthread resume_thread = pause_member(cluster, follower_index);
      return store.commit_transaction(Transaction().put_value("test/progress", "1"), timeout).outcome ==
             TransactionOutcome::kCommitted;
    };
    return try_commit_slowly(kTestRequestTimeout) && try_commit_slowly(kRequestTimeoutMin);
  }));
}

TEST(EtcdClient, BoundsAPageThatEtcdWouldSendWhole) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  const std::string value(kPageBytesMax / 4 + 1, 'x');
  for (const char* key : {"a", "b", "c", "d"}) cluster.write_value(key, value);
  cluster.wait_for_member_value(0, "d", value);
  const RangePage page = cluster.make_client(0)->read_range({"test/", "test0", 0, 100}, kTestRequestTimeout);
  EXPECT_LE(page.get_size_bytes(), kPageBytesMax);
  EXPECT_TRUE(page.has_more);
}

TEST(EtcdStore, CommitsAtTheLimitsAndReadsBeyondTheResponseLimit) {
  constexpr unsigned kTransactionCount = 6;
  SeedCluster cluster;
  cluster.start_all_nodes();
  Values expected;
  for (unsigned batch = 0; batch < kTransactionCount; ++batch) {
    Transaction transaction;
    for (unsigned index = 0; index < kTransactionOperationsMax; ++index) {
      const std::string key = fmt::format("{}/{:03}", batch, index);
      expected[key] =
          std::string(kTransactionBytesMax / kTransactionOperationsMax - 20, static_cast<char>(index));
      transaction.require_absent("test/" + key).put_value("test/" + key, expected[key]);
    }
    ASSERT_LE(transaction.get_size_bytes(), kTransactionBytesMax);
    wait_until([&] {
      return !catch_error_code([&] { cluster.wait_for_coordinator()->commit_transaction(transaction); });
    });
  }
  EXPECT_TRUE(cluster.read_values() == expected);
}

TEST(EtcdStore, CoordinatorIsReplacedWhenItIsCutOffAndRaftsLeaderIsPaused) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  // These candidates have their own keys, and a link that can be cut.
  const auto make_store = [&] {
    std::vector<std::shared_ptr<EtcdClient>> clients;
    for (const Address& address : cluster.get_layout().client_addresses) {
      clients.push_back(std::make_shared<EtcdClient>(address, nullptr, "other/"));
    }
    return EtcdStore(clients, 2);
  };
  EtcdStore first_store = make_store();
  EtcdStore second_store = make_store();
  FaultyStore link(first_store);
  Election first(link, {.node = "first"});
  const auto old_handle = first.wait_until_elected({});
  ASSERT_TRUE(old_handle->commit_transaction(Transaction().put_value("progress", "1")));
  const int leader_process_id = cluster.get_status(cluster.find_raft_leader()).process_id;
  Election second(second_store, {.node = "second"});

  link.set_connected(false);
  kill(leader_process_id, SIGSTOP);
  const auto handle = second.wait_until_elected({});
  EXPECT_EQ(find_entry(handle->read_prefix("progress"), "progress").value, "1");
  kill(leader_process_id, SIGCONT);
  link.set_connected(true);
  EXPECT_EQ(catch_error_code([&] { old_handle->commit_transaction(Transaction().delete_key("progress")); }),
            ErrorCode::kAborted);
  EXPECT_EQ(handle->read_prefix("progress").size(), 1);
}

TEST(MetadataService, UsesExternalEndpointsUnderItsOwnKeyPrefix) {
  SeedCluster cluster({.uses_tls = true});
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  MetadataOptions options{.credentials = cluster.get_options().credentials, .key_prefix = "other/"};
  for (const Address& address : cluster.get_layout().client_addresses) {
    options.external_endpoints.push_back("https://" + format_address(address));
  }
  Transport transport({.cluster_secret = "secret"});
  MetadataService service(options, transport);
  EXPECT_TRUE(service.get_election().wait_until_elected({})->read_prefix("test/").empty());
  EXPECT_TRUE(service.get_member_statuses().empty());
}

TEST(MemberAudit, PausesBetweenThePagesOfAPass) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  for (size_t key_count = 0; key_count <= MemberAudit::kPageEntryCount;) {
    Transaction transaction;
    for (unsigned index = 0; index < kTransactionOperationsMax; ++index) {
      transaction.put_value(fmt::format("test/{}", key_count++), "");
    }
    wait_until([&] {
      return !catch_error_code([&] { cluster.wait_for_coordinator()->commit_transaction(transaction); });
    });
  }
  cluster.write_value("last", "1");
  for (const unsigned member_index : {0, 1, 2}) cluster.wait_for_member_value(member_index, "last", "1");
  const int64_t revision = cluster.make_client(0)->fetch_status(kTestRequestTimeout).revision;
  MemberAudit audit(cluster.make_client(0), {cluster.make_client(1), cluster.make_client(2)});
  EXPECT_EQ(audit.check_next_page(revision), MemberAudit::Finding::kNone);
  EXPECT_EQ(audit.check_next_page(revision), MemberAudit::Finding::kNone);
  wait_until([&] { return audit.check_next_page(revision) == MemberAudit::Finding::kIntact; });
}

TEST(EtcdLog, TellsATornTailFromDamage) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  const std::string marker = "last record ";
  cluster.write_value("first", "first record");
  cluster.write_value("last", marker + std::string(2000, 'x'));
  cluster.wait_for_member_value(0, "last", marker + std::string(2000, 'x'));
  const EtcdStatus status = cluster.make_client(0)->commit_empty_entry(kTestRequestTimeout);
  cluster.stop_all_nodes();
  const fs::path directory = cluster.get_data_directory(0) / "member" / "wal";
  const fs::path path = directory / "0000000000000000-0000000000000000.wal";
  const LogSummary intact = read_log_summary(directory, cluster.get_layout().peer_addresses);
  EXPECT_EQ(intact.etcd_cluster_id(), status.cluster_id);
  EXPECT_GE(intact.last_term(), status.raft_term);

  // A power loss leaves a sector of the record unwritten.
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  std::string bytes(size_t{1} << 20, '\0');
  file.read(bytes.data(), std::ssize(bytes));
  file.seekp(static_cast<std::streamoff>((bytes.find(marker) / 512 + 1) * 512))
      << std::string(512, '\0') << std::flush;
  const LogSummary torn = read_log_summary(directory, cluster.get_layout().peer_addresses);
  EXPECT_EQ(torn.condition(), LogSummary::READABLE);
  EXPECT_LT(torn.last_index(), intact.last_index());

  ASSERT_GT(flip_bit_in_text(path, "first record"), 0);
  EXPECT_EQ(catch_error_code([&] { read_log_summary(directory, cluster.get_layout().peer_addresses); }),
            ErrorCode::kCorrupt);
  EXPECT_EQ(read_log_summary(directory / "absent", cluster.get_layout().peer_addresses).condition(),
            LogSummary::EMPTY);
}

// A member that is further behind than the leader's log reaches receives a snapshot instead of entries.
TEST(EtcdLog, FindsTheEndOfALogThatContinuesAfterASnapshot) {
  constexpr unsigned kThreadCount = 32;
  constexpr unsigned kEntriesPerThread = 330;
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.stop_node(0);
  cluster.write_value("progress", "1");
  const auto client = cluster.make_client(1);
  std::vector<std::jthread> threads;
  for (unsigned thread = 0; thread < kThreadCount; ++thread) {
    threads.emplace_back([&] {
      for (unsigned count = 0; count < kEntriesPerThread;) {
        if (!catch_error_code([&] { client->commit_empty_entry(kTestRequestTimeout); })) ++count;
      }
    });
  }
  threads.clear();
  cluster.start_all_nodes();
  cluster.wait_for_member_value(0, "progress", "1");
  cluster.stop_all_nodes();
  EXPECT_GT(
      read_log_summary(cluster.get_data_directory(0) / "member" / "wal", cluster.get_layout().peer_addresses)
          .last_index(),
      kThreadCount * kEntriesPerThread);
  cluster.start_all_nodes();
  EXPECT_EQ(cluster.read_values(), (Values{{"progress", "1"}}));
}

}  // namespace
}  // namespace roundtrip
