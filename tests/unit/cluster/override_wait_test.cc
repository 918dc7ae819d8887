// For which nodes jobs wait after the operator's override.
#include <gmock/gmock.h>

#include "metadata/term_succession.h"
#include "unit/cluster/job_client.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

class OverrideWaitTest : public testing::Test {
 protected:
  OverrideWaitTest() { run_job("archived"); }

  void run_job(const std::string& name) {
    JobClient client(cluster, name);
    client.call_action(ACTION_SUBMIT);
    client.expect_exact_completion();
    cluster.run_for(5);
  }

  std::optional<ErrorCode> try_submit_job(const std::string& name) {
    return catch_error_code([&] { JobClient(cluster, name).call_action(ACTION_SUBMIT); });
  }

  void decommission_worker() {
    ClientRequest request;
    request.set_action(ACTION_DECOMMISSION);
    request.set_node(worker);
    cluster.call_coordinator(request);
    cluster.run_for(100);
  }

  // Afterward, only the manifest of the job "archived" names `worker` as a holder.
  void remove_worker() {
    decommission_worker();
    cluster.get_node(worker).is_dead = true;
    run_job("unarchived");
    cluster.run_for(100);
  }

  void replace_coordinator() {
    cluster.replace_coordinator();
    cluster.run_for(100);
  }

  void apply_override(SimulatedCluster::MetadataSnapshot snapshot, bool is_untracked = false) {
    skip_lost_terms({}, snapshot.term);
    if (is_untracked) snapshot.term.set_is_override_untracked(true);
    cluster.restore_metadata(snapshot);
    cluster.run_for(100);
  }

  SimulatedCluster cluster{6};
  const std::string worker = cluster.get_nodes().rbegin()->first;
};

TEST_F(OverrideWaitTest, ReadingAnArchivedJobDoesNotStartAWaitForItsFormerHolder) {
  remove_worker();
  auto snapshot = cluster.take_metadata_snapshot();
  const std::string key = std::string(kNodeKeyPrefix) + worker;
  ASSERT_EQ(std::erase_if(snapshot.entries, [&](const KeyValue& entry) { return entry.key == key; }), 1);
  apply_override(snapshot);
  run_job("before-read");
  JobClient(cluster, "archived").fetch_results();
  cluster.run_for(5);
  EXPECT_EQ(try_submit_job("after-read"), std::nullopt);
}

TEST_F(OverrideWaitTest, FailoverDoesNotEndTheWaitForAHolderInAnImportedManifest) {
  remove_worker();
  apply_override({cluster.take_metadata_snapshot().term, {}});
  EXPECT_EQ(try_submit_job("before-failover"), ErrorCode::kUnavailable);
  replace_coordinator();
  EXPECT_EQ(try_submit_job("after-failover"), ErrorCode::kUnavailable);
  decommission_worker();
  replace_coordinator();
  JobClient(cluster, "archived").fetch_results();
  run_job("after-read");
}

TEST_F(OverrideWaitTest, OneDownWorkerStopsJobsOnlyAfterATrackedOverride) {
  cluster.get_node(worker).is_dead = true;
  apply_override(cluster.take_metadata_snapshot(), /*is_untracked=*/true);
  run_job("after-upgrade");
  apply_override(cluster.take_metadata_snapshot());
  EXPECT_EQ(try_submit_job("after-override"), ErrorCode::kUnavailable);
}

TEST_F(OverrideWaitTest, TwoDownNodesStopJobsAfterAnUntrackedOverride) {
  cluster.get_node(worker).is_dead = true;
  std::next(cluster.get_nodes().rbegin())->second.is_dead = true;
  apply_override(cluster.take_metadata_snapshot(), /*is_untracked=*/true);
  EXPECT_EQ(try_submit_job("after-upgrade"), ErrorCode::kUnavailable);
}

// The override may directly precede the upgrade, and the worker may then have the only copy of a result.
TEST_F(OverrideWaitTest, OnlyWorkerIsAwaitedOnceAfterAnUntrackedOverride) {
  for (auto& [address, node] : cluster.get_nodes()) {
    node.info.set_is_metadata_member(address != worker);
    cluster.restart_node(address);
  }
  cluster.run_for(5);
  cluster.get_node(worker).is_dead = true;
  apply_override(cluster.take_metadata_snapshot(), /*is_untracked=*/true);
  EXPECT_EQ(try_submit_job("after-upgrade"), ErrorCode::kUnavailable);
  cluster.restart_node(worker);
  cluster.run_for(5);
  cluster.get_node(worker).is_dead = true;
  replace_coordinator();
  run_job("after-report");
}

}  // namespace
}  // namespace roundtrip
