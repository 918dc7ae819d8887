// Nodes without --machine that advertise an address each, but run on few kernels.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 9;
constexpr const char* kOtherHostNode = "node-008:1";

// All nodes but the last have one boot ID.
class ContainerHostsTest : public testing::Test {
 protected:
  void set_machine_keys(bool are_clones) {
    size_t index = 0;
    for (auto& [address, node] : cluster.get_nodes()) {
      ++index;
      node.info.add_machine_keys(node.info.machine());
      node.info.add_machine_keys(fmt::format("{} net:[{}] 10.0.0.{}", address == kOtherHostNode ? "b" : "a",
                                             are_clones ? 1 : index, index));
      cluster.restart_node(address);
    }
    cluster.run_for(5);
  }

  void run_jobs() {
    for (const char* name : {"archived", "newest"}) {
      JobClient job(cluster, name);
      job.call_action(ACTION_SUBMIT);
      job.expect_exact_completion();
    }
    cluster.run_for(100);
  }

  size_t count_blobs_on_one_host() {
    return std::ranges::count_if(list_copies(cluster), [](const auto& entry) {
      return entry.second.size() == 1 || !entry.second.contains(kOtherHostNode);
    });
  }

  SimulatedCluster cluster{kNodeCount, kNodeCount};
};

TEST_F(ContainerHostsTest, EachBlobIsOnTwoHosts) {
  set_machine_keys(/*are_clones=*/false);
  run_jobs();
  EXPECT_EQ(count_blobs_on_one_host(), 0);
}

TEST_F(ContainerHostsTest, JobsRunOnOneHostAndAreCopiedWhenTheOtherReturns) {
  set_machine_keys(/*are_clones=*/false);
  cluster.get_node(kOtherHostNode).is_dead = true;
  cluster.run_for(20);
  run_jobs();
  cluster.restart_node(kOtherHostNode);
  cluster.run_for(100);
  const auto is_segment_on_one_host = [](const auto& entry) {
    return entry.first.find("segment") != std::string::npos && !entry.second.contains(kOtherHostNode);
  };
  EXPECT_EQ(std::ranges::count_if(list_copies(cluster), is_segment_on_one_host), 0);
}

TEST_F(ContainerHostsTest, DrainWaitsForCopiesOnTwoHosts) {
  set_machine_keys(/*are_clones=*/false);
  cluster.get_node(kOtherHostNode).is_dead = true;
  cluster.run_for(20);
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  cluster.run_for(10);
  SimulatedNode& other_host_node = cluster.get_node(kOtherHostNode);
  cluster.restart_node(kOtherHostNode);
  other_host_node.copy_delay_seconds = 1;
  cluster.run_for(1);
  SimulatedNode& leaving_node = cluster.get_nodes().begin()->second;
  const auto leaving_blobs = leaving_node.blobs;
  leaving_node.is_draining = true;
  ASSERT_TRUE(cluster.run_until([&] { return leaving_node.is_dead; }));
  const auto is_segment_on_one_host = [&](const auto& entry) {
    return entry.first.find("segment") != std::string::npos && !other_host_node.blobs.contains(entry.first);
  };
  EXPECT_EQ(std::ranges::count_if(leaving_blobs, is_segment_on_one_host), 0);
}

TEST_F(ContainerHostsTest, ClonedVirtualMachinesRemainSeparate) {
  set_machine_keys(/*are_clones=*/true);
  run_jobs();
  EXPECT_GT(count_blobs_on_one_host(), 0);
  for (const auto& [id, holders] : list_copies(cluster)) EXPECT_GE(holders.size(), 3) << id;
}

}  // namespace
}  // namespace roundtrip
