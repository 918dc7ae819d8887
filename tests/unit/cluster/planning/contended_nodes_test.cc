// Machines that lose CPU time to other virtual machines.
#include <gmock/gmock.h>

#include <numeric>
#include <sstream>

#include "cluster/coordinator/membership/steal_time_table.h"
#include "cluster/node/machine_times.h"
#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(MachineTimesTest, AveragesOverTheCoresAndOmitsIdleTime) {
  std::istringstream text(
      "cpu  100 20 30 5000 700 4 6 40 11 0\ncpu0 1 2 3 4 5 6 7 8 0 0\ncpu1 1 2 3 4 5 6 7 8 0 0\nintr 7 8\n");
  const MachineTimes times = parse_machine_times(text, /*ticks_per_second=*/100);
  EXPECT_DOUBLE_EQ(times.busy_seconds(), 1);
  EXPECT_DOUBLE_EQ(times.stolen_seconds(), 0.2);
}

TEST(MachineTimesTest, IsZeroForAnEmptyText) {
  std::istringstream text;
  EXPECT_EQ(parse_machine_times(text, /*ticks_per_second=*/100).ByteSizeLong(), 0);
}

class StealTimeTableTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 30;

  // Every machine is busy for `seconds`.
  void run_machines(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      ++now;
      for (NodeIndex node = 0; node < kNodeCount; ++node) {
        times[node].set_busy_seconds(times[node].busy_seconds() + 1);
        times[node].set_stolen_seconds(times[node].stolen_seconds() + stolen_shares[node]);
        table.record_times(node, times[node], now);
      }
    }
  }
  std::set<NodeIndex> select_nodes(size_t node_count = kNodeCount) const {
    std::vector<NodeIndex> nodes(node_count);
    std::iota(nodes.begin(), nodes.end(), 0);
    return table.select_contended_nodes(nodes);
  }

  StealTimeTable table;
  double now = 0;
  std::vector<double> stolen_shares = std::vector<double>(kNodeCount, 0.05);
  std::vector<MachineTimes> times{kNodeCount};
};

TEST_F(StealTimeTableTest, SelectsAtMostATenthWithTheHighestShares) {
  for (const NodeIndex node : {2, 3, 5, 7, 11}) stolen_shares[node] = 0.3 + 0.02 * node;
  run_machines(5);
  EXPECT_THAT(select_nodes(), ElementsAre(5, 7, 11));
  EXPECT_THAT(select_nodes(/*node_count=*/9), IsEmpty());
}

TEST_F(StealTimeTableTest, SelectsNoNodeIfAllLoseMuchTime) {
  for (NodeIndex node = 0; node < kNodeCount; ++node) stolen_shares[node] = 0.4 + 0.005 * node;
  run_machines(5);
  EXPECT_THAT(select_nodes(), IsEmpty());
}

TEST_F(StealTimeTableTest, ForgetsALossAfterSomeSeconds) {
  stolen_shares[4] = 0.6;
  run_machines(100);
  EXPECT_THAT(select_nodes(), ElementsAre(4));
  stolen_shares[4] = 0.05;
  run_machines(6);
  EXPECT_THAT(select_nodes(), IsEmpty());
}

TEST_F(StealTimeTableTest, IgnoresTheTimeBeforeTheFirstSampleAndBeforeAReboot) {
  times[4].set_busy_seconds(1000);
  times[4].set_stolen_seconds(900);
  run_machines(2);
  EXPECT_THAT(select_nodes(), IsEmpty());
  times[4].Clear();
  stolen_shares[4] = 0.6;
  run_machines(2);
  EXPECT_THAT(select_nodes(), ElementsAre(4));
}

class ContendedNodeTest : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 12;
  static constexpr std::string_view kContendedNode = "node-005:1";

  ContendedNodeTest() {
    cluster.input_bytes *= 20;
    cluster.get_node(std::string(kContendedNode)).stolen_share = 0.5;
    cluster.run_for(5);
  }

  // Of the commands that `kContendedNode` has received or that name it as a holder.
  std::set<std::string> list_roles() const {
    std::set<std::string> roles;
    for (const auto& [node, command] : cluster.sent_commands) {
      const bool is_scc = command.has_run_workers() && command.run_workers().workers(0).has_scc();
      const bool is_task = command.has_run_task() && !command.run_task().program().starts_with("index.");
      if (node == kContendedNode && is_task) roles.insert(command.run_task().program());
      if (node == kContendedNode && command.has_run_workers()) roles.insert(is_scc ? "scc" : "search");
      if (!is_scc && !is_task) continue;
      const BlobPlacement& placement =
          is_scc ? command.run_workers().placement() : command.run_task().placement();
      if (std::ranges::count(placement.candidates(), kContendedNode, &BlobPlacement::Candidate::address) > 0)
        roles.insert("holder");
    }
    return roles;
  }

  SimulatedCluster cluster{kNodeCount, /*machine_count=*/kNodeCount};
  JobClient job{cluster};
};

TEST_F(ContendedNodeTest, OnlySearches) {
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  EXPECT_THAT(list_roles(), ElementsAre("search"));
}

TEST_F(ContendedNodeTest, RunsAnSccWorkerIfTheOthersLackMemory) {
  cluster.fits_memory = [this](JobPhase phase, uint32_t) {
    return phase != PHASE_SCC || list_roles().contains("scc");
  };
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  EXPECT_EQ(job.fetch_status().phase_costs(PHASE_SCC).attempt_count(), 2);
}

TEST(ContendedMachineTest, StoresCopiesIfItIsTheOnlyOtherMachine) {
  SimulatedCluster cluster(/*node_count=*/12);
  SimulatedNode& contended = cluster.add_node("other");
  contended.stolen_share = 0.5;
  cluster.run_for(5);
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  EXPECT_EQ(job.fetch_status().phase_costs(PHASE_INGEST).attempt_count(), 1);
  EXPECT_THAT(contended.blobs, testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace roundtrip
