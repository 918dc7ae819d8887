// The supervisor with real etcd processes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <random>

#include "base/catch_error.h"
#include "base/sleep.h"
#include "metadata/etcd_store.h"
#include "metadata/supervisor/etcd_member.h"
#include "net/tls_context.h"
#include "unit/metadata/seed_cluster.h"
#include "unit/support/error_code.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

const Values kNewestValues = {{"progress", "2"}};
constexpr const char* kFirstLogFile = "member/wal/0000000000000000-0000000000000000.wal";
constexpr const char* kDatabaseFile = "member/snap/db";
// Long enough for members that ignore the rule to start and to elect a leader.
constexpr std::chrono::milliseconds kObservationTime{700};

// Stops all nodes with progress=2 acknowledged by the members `holder` and `witness` alone. The saved disk of
// `witness`, and the disk of the third member, have progress=1.
void prepare_lagging_member(SeedCluster& cluster, unsigned holder, unsigned witness) {
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  for (const unsigned index : {0, 1, 2}) cluster.wait_for_member_value(index, "progress", "1");
  cluster.stop_node(witness);
  cluster.save_disk(witness);
  cluster.start_all_nodes();
  cluster.stop_node(3 - holder - witness);
  cluster.write_value("progress", "2");
  cluster.stop_all_nodes();
}

void expect_members_wait(const SeedCluster& cluster, const std::vector<unsigned>& members,
                         const std::string& reason) {
  for (const unsigned index : members) cluster.wait_for_reason(index, reason);
  std::this_thread::sleep_for(kObservationTime);
  for (const unsigned index : members) EXPECT_EQ(cluster.get_status(index).process_id, 0);
}

void expect_all_members_have(SeedCluster& cluster, const Values& values) {
  EXPECT_EQ(cluster.read_values(), values);
  for (unsigned index = 0; index < cluster.get_options().seeds.size(); ++index) {
    for (const auto& [key, value] : values) cluster.wait_for_member_value(index, key, value);
  }
}

TEST(BareEtcd, LosesAnAcknowledgedWriteWhenARolledBackMemberMeetsALaggingOne) {
  SeedCluster cluster;
  prepare_lagging_member(cluster, 2, 0);
  cluster.restore_disk(0);
  EtcdMember rolled_back(cluster.get_layout(), 0);
  EtcdMember lagging(cluster.get_layout(), 1);
  rolled_back.start_process(std::nullopt);
  lagging.start_process(std::nullopt);

  Transaction probe = Transaction().require_value("test/progress", "1").put_value("test/progress", "reused");
  const auto client = cluster.make_client(0);
  wait_until([&] { return !catch_error_code([&] { client->commit_empty_entry(kTestRequestTimeout); }); });
  EXPECT_EQ(client->commit_transaction(probe, kTestRequestTimeout).outcome, TransactionOutcome::kCommitted);
}

TEST(Supervisor, RolledBackAndLaggingMembersWaitForTheCurrentOne) {
  SeedCluster cluster;
  prepare_lagging_member(cluster, 2, 0);
  cluster.restore_disk(0);
  cluster.start_nodes({0, 1});
  expect_members_wait(cluster, {0, 1}, "unreachable: member 2");
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, WipedMemberWaitsBesideARunningLaggingOne) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  const int lagging_process_id = cluster.get_status(1).process_id;
  kill(lagging_process_id, SIGSTOP);
  cluster.write_value("progress", "2");
  cluster.stop_node(0);
  cluster.stop_node(2);
  kill(lagging_process_id, SIGCONT);
  cluster.wipe_disk(0);
  cluster.start_node(0);
  expect_members_wait(cluster, {0}, "unreachable: member 2");
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, LiveQuorumAdmitsRolledBackAndWipedMembers) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.stop_node(0);
  cluster.save_disk(0);
  cluster.start_all_nodes();
  cluster.write_value("progress", "2");
  cluster.wait_for_member_value(0, "progress", "2");
  const int surviving_process_id = cluster.get_status(2).process_id;

  cluster.stop_node(0);
  cluster.restore_disk(0);
  cluster.start_all_nodes();
  cluster.wait_for_member_value(0, "progress", "2");
  // Bare etcd panics here, because the leader remembers how far the member had acknowledged.
  EXPECT_FALSE(exists(cluster.get_member_directory(0) / "data.discarded"));

  cluster.stop_node(1);
  cluster.wipe_disk(1);
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
  EXPECT_EQ(cluster.get_status(2).process_id, surviving_process_id);
}

TEST(Supervisor, FormsNoClusterWhileASeedIsUnreachable) {
  SeedCluster cluster;
  cluster.start_nodes({0, 1});
  expect_members_wait(cluster, {0, 1}, "a new cluster is formed only after every seed");
  cluster.start_all_nodes();
  EXPECT_EQ(cluster.read_values(), Values());
}

TEST(Supervisor, TwoWipedDisksNeedTheOverride) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  const CoordinatorTerm old_term = cluster.wait_for_coordinator()->get_term();
  cluster.write_value("progress", "2");
  cluster.wait_for_member_value(2, "progress", "2");
  cluster.stop_all_nodes();
  cluster.wipe_disk(0);
  cluster.wipe_disk(1);
  cluster.start_nodes({0, 1, 2});
  expect_members_wait(cluster, {0, 1, 2}, "an operator must decide");

  const fs::path override_path = cluster.get_member_directory(2) / "accept-data-loss";
  std::ofstream(override_path).close();
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
  EXPECT_FALSE(exists(override_path));
  const CoordinatorTerm term = cluster.wait_for_coordinator()->get_term();
  EXPECT_EQ(term.cluster_id(), old_term.cluster_id());
  EXPECT_GT(term.epoch(), old_term.epoch());
}

TEST(Supervisor, OverrideRestartsWithoutALostMember) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.write_value("progress", "2");
  cluster.stop_node(0);
  cluster.stop_node(1);
  cluster.start_node(1);
  cluster.wait_for_reason(1, "unreachable: member 0");
  std::ofstream(cluster.get_member_directory(1) / "accept-data-loss").close();
  EXPECT_EQ(cluster.read_values(), kNewestValues);
}

TEST(Supervisor, DiscardsALogWithAFlippedBit) {
  SeedCluster cluster;
  prepare_lagging_member(cluster, 1, 0);
  ASSERT_GT(flip_bit_in_text(cluster.get_data_directory(0) / kFirstLogFile, "test/progress"), 0);
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
  EXPECT_TRUE(exists(cluster.get_member_directory(0) / "data.discarded" / kFirstLogFile));
}

TEST(Supervisor, NeverServesAndThenRepairsADatabaseWithAFlippedBit) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  const Values expected = {{"record", "manifest of a segment"}};
  cluster.write_value("record", expected.at("record"));
  const unsigned coordinator = cluster.get_node_index(cluster.wait_for_coordinator()->get_term());
  const fs::path database_path = cluster.get_data_directory(coordinator) / kDatabaseFile;
  // etcd maps the file, so a flip takes effect at once. It writes the file in batches.
  wait_until([&] { return flip_bit_in_text(database_path, expected.at("record")) > 0; });
  wait_until([&] {
    const KeyValue entry = cluster.make_client(coordinator)->read_key("test/record", 0, kTestRequestTimeout);
    return entry.integrity == Integrity::kCorrected;
  });
  EXPECT_EQ(cluster.read_values(), expected);

  cluster.stop_all_nodes();
  cluster.start_nodes({0, 1, 2});
  expect_all_members_have(cluster, expected);
  EXPECT_TRUE(exists(cluster.get_member_directory(coordinator) / "data.discarded"));
}

TEST(Supervisor, DiscardsADatabaseThatEtcdCannotOpen) {
  SeedCluster cluster;
  prepare_lagging_member(cluster, 1, 0);
  std::ofstream(cluster.get_data_directory(0) / kDatabaseFile) << std::string(size_t{64} << 10, 'x');
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
}

TEST(EtcdMember, FindsTheCauseOfAnExitThatIsMissingFromTheLogFile) {
  SeedCluster cluster({.wraps_etcd = true});
  cluster.start_all_nodes();
  cluster.stop_all_nodes();
  // As on a disk that was full at the exit, and has free space again when the exit is collected.
  cluster.set_etcd_failure(0, "echo 'write db: no space left on device' >&2; : > etcd.log; exit 1");
  EtcdMember member(cluster.get_layout(), 0);
  for (int exit_count = 0; exit_count < 5; ++exit_count) {
    member.start_process(std::nullopt);
    std::optional<std::string> cause;
    wait_until([&] { return (cause = member.collect_exit()).has_value(); });
    EXPECT_THAT(cause, testing::Optional(HasSubstr("no space left on device")));
  }
  EXPECT_EQ(member.read_log().condition(), LogSummary::READABLE);
}

TEST(Supervisor, RetriesTheDataOfAMajorityAfterUnexplainedExits) {
  SeedCluster cluster({.wraps_etcd = true});
  prepare_lagging_member(cluster, 0, 1);
  for (const unsigned index : {0, 1, 2}) cluster.set_etcd_failure(index, "exit 2");
  cluster.start_nodes({0, 1, 2});
  cluster.wait_for_reason(2, "no member has usable metadata");
  for (const unsigned index : {0, 1, 2}) cluster.set_etcd_failure(index, "");
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, RetriesSuspectedDataWhileAnOperatorMustDecide) {
  SeedCluster cluster({.wraps_etcd = true});
  prepare_lagging_member(cluster, 0, 1);
  // With only two logs left, no refill may discard that of member 0.
  cluster.wipe_disk(1);
  cluster.set_etcd_failure(0, "exit 2");
  cluster.start_nodes({0, 1, 2});
  cluster.wait_for_reason(2, "an operator must decide");
  cluster.set_etcd_failure(0, "");
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, LaggingMemberStartsWithTheLogOfAMajorityThatKeepsExiting) {
  SeedCluster cluster({.wraps_etcd = true});
  prepare_lagging_member(cluster, 0, 1);
  for (const unsigned index : {0, 1}) cluster.set_etcd_failure(index, "exit 2");
  cluster.start_nodes({0, 1, 2});
  cluster.wait_for_reason(2, "etcd is starting");
  for (const unsigned index : {0, 1}) cluster.set_etcd_failure(index, "");
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, TwoMembersEndAnOutageWithoutAThirdWhoseDiskIsFull) {
  SeedCluster cluster({.wraps_etcd = true});
  cluster.start_all_nodes();
  // The disks of members 2 and 1 are saved in this order, so member 1 has the second most advanced log.
  for (const unsigned index : {2, 1}) {
    const std::string value = std::to_string(index);
    cluster.write_value("saved", value);
    cluster.wait_for_member_value(index, "saved", value);
    cluster.stop_node(index);
    cluster.save_disk(index);
    cluster.start_all_nodes();
  }
  cluster.write_value("saved", "0");
  cluster.wait_for_member_value(0, "saved", "0");
  cluster.stop_all_nodes();
  for (const unsigned index : {2, 1}) cluster.restore_disk(index);
  cluster.set_etcd_failure(1, "echo 'no space left on device' >&2; exit 1");
  cluster.start_nodes({0, 1, 2});
  EXPECT_EQ(cluster.read_values(), Values({{"saved", "0"}}));
}

TEST(Supervisor, WritesResumeAfterSupersededValuesHaveFilledTheQuota) {
  SeedCluster cluster({.wraps_etcd = true});
  for (const unsigned index : {0, 1, 2}) {
    fs::create_directories(cluster.get_member_directory(index));
    cluster.set_etcd_failure(index, R"(set -- "$@" --quota-backend-bytes=4000000)");
  }
  cluster.start_all_nodes();
  const std::string value(size_t{500} << 10, 'x');
  const auto client = cluster.make_client(0);
  // Only etcd's refusal shows that the quota is full: it counts a value once it has written its batch.
  wait_until([&] {
    const std::optional<Error> error = catch_error(
        [&] { client->commit_transaction(Transaction().put_value("filler", value), kTestRequestTimeout); });
    return error && std::string_view(error->what()).find("database space exceeded") != std::string_view::npos;
  });
  wait_until([&] {
    return !catch_error(
        [&] { client->commit_transaction(Transaction().put_value("filler", ""), kTestRequestTimeout); });
  });
  cluster.write_value("progress", "2");
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, RestartsAKilledEtcd) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  const int process_id = cluster.get_status(1).process_id;
  kill(process_id, SIGKILL);
  cluster.write_value("progress", "2");
  expect_all_members_have(cluster, kNewestValues);
  wait_until([&] { return cluster.get_status(1).process_id != process_id; });
}

TEST(Supervisor, OneNodeRunsThreeMembersWithTlsAcrossARestart) {
  SeedCluster cluster({.member_nodes = {0, 0, 0}, .uses_tls = true});
  cluster.start_all_nodes();
  cluster.write_value("progress", "2");
  cluster.stop_all_nodes();
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);

  const Address& address = cluster.get_layout().client_addresses[0];
  EtcdClient plain_client(address, nullptr);
  EtcdClient anonymous_client(
      address, create_client_tls_context(cluster.get_options().credentials->ca_certificate_path));
  for (EtcdClient* client : {&plain_client, &anonymous_client}) {
    EXPECT_EQ(catch_error_code([&] { client->fetch_status(kTestRequestTimeout); }), ErrorCode::kUnavailable);
  }
}

TEST(Supervisor, FiveMembersSurviveTwoWipedDisksInAnOutage) {
  SeedCluster cluster({.member_nodes = {0, 1, 2, 3, 4}});
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  cluster.stop_node(0);
  cluster.stop_node(1);
  cluster.write_value("progress", "2");
  cluster.stop_all_nodes();
  cluster.wipe_disk(2);
  cluster.wipe_disk(3);
  cluster.start_all_nodes();
  expect_all_members_have(cluster, kNewestValues);
}

TEST(Supervisor, RollingRestartKeepsWritesAndFencesEachOldCoordinator) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  Values expected;
  for (const std::string key : {"a", "b", "c"}) {
    const CoordinatorTerm old_term = cluster.wait_for_coordinator()->get_term();
    cluster.stop_node(cluster.get_node_index(old_term));
    cluster.write_value(key, expected[key] = "written");
    cluster.start_all_nodes();

    EtcdStore store({cluster.make_client(0)}, 1);
    FencedStore old_handle(store, old_term);
    EXPECT_EQ(catch_error_code([&] { old_handle.commit_transaction(Transaction().delete_prefix("test/")); }),
              ErrorCode::kAborted);
  }
  expect_all_members_have(cluster, expected);
}

// Other schedules: --gtest_random_seed=N.
TEST(Supervisor, KeepsEveryAcknowledgedWriteUnderARandomSchedule) {
  constexpr unsigned kRoundCount = 4;
  std::mt19937 random(GTEST_FLAG_GET(random_seed));
  const auto sleep_randomly = [&] { std::this_thread::sleep_for(std::chrono::milliseconds(random() % 200)); };
  SeedCluster cluster;
  cluster.start_all_nodes();
  EtcdStore store({cluster.make_client(0), cluster.make_client(1), cluster.make_client(2)}, 2);
  Values acknowledged;
  std::jthread writer([&](const std::stop_token& stop_token) {
    for (unsigned index = 0; sleep_unless_stopped(std::chrono::milliseconds(1), stop_token); ++index) {
      const std::string key = std::to_string(index);
      const auto result =
          store.commit_transaction(Transaction().put_value("test/" + key, key), kRequestTimeoutMin);
      if (result.outcome == TransactionOutcome::kCommitted) acknowledged[key] = key;
    }
  });
  for (unsigned round = 0; round < kRoundCount; ++round) {
    // One member's disk fails, while the members stop and start in any order, also during an admission.
    const unsigned faulty_member = random() % 3;
    cluster.stop_node(faulty_member);
    cluster.save_disk(faulty_member);
    cluster.start_all_nodes();
    std::array<bool, 3> is_running = {true, true, true};
    bool has_disk_failed = false;
    for (unsigned step = 0; step < 8; ++step) {
      sleep_randomly();
      const unsigned index = random() % 3;
      is_running[index] ? cluster.stop_node(index) : cluster.start_node(index);
      is_running[index] = !is_running[index];
      if (index == faulty_member && !is_running[index] && !std::exchange(has_disk_failed, true)) {
        random() % 2 == 0 ? cluster.restore_disk(index) : cluster.wipe_disk(index);
      }
    }
    cluster.start_all_nodes();
  }
  writer = {};
  ASSERT_FALSE(acknowledged.empty());
  EXPECT_TRUE(std::ranges::includes(cluster.read_values(), acknowledged));
}

TEST(MetadataService, RejectsBadOptions) {
  const SeedCluster cluster;
  Transport transport({.cluster_secret = "secret"});
  const auto get_error = [&](const std::function<void(MetadataOptions&)>& change_options) -> std::string {
    MetadataOptions options = cluster.get_options();
    change_options(options);
    try {
      const MetadataService service(options, transport);
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  };
  EXPECT_THAT(get_error([](auto& options) { options.seeds.pop_back(); }), HasSubstr("3 or 5"));
  EXPECT_THAT(get_error([](auto& options) { options.listen_host = "0.0.0.0"; }), HasSubstr("credentials"));
  EXPECT_THAT(get_error([](auto& options) { options.etcd_program = options.directory / "absent"; }),
              HasSubstr("executable"));
  EXPECT_THAT(get_error([&](auto& options) {
                options.seeds[1] = format_address(cluster.get_layout().peer_addresses[0]);
              }),
              HasSubstr("further apart"));
  EXPECT_THAT(get_error([](auto& options) { options.external_endpoints = {options.seeds[0]}; }),
              HasSubstr("http://"));
}

}  // namespace
}  // namespace roundtrip
