// What a fault costs the phases that run on the task pipeline.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr size_t kNodeCount = 8;
constexpr double kLinkRate = 1e8;
const char* const kFaultyNode = "node-001:1";

class TaskSchedulerTest : public testing::TestWithParam<JobPhase> {
 protected:
  // Returns when the first tasks of the phase's last stage have been started.
  void reach_last_stage() {
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(cluster.run_until([this] {
      const auto executions = list_executions();
      return !executions.empty() && executions.back().second.program().ends_with(".build");
    }));
  }

  // With their nodes.
  std::vector<std::pair<std::string, RunTaskCommand>> list_executions() const {
    std::vector<std::pair<std::string, RunTaskCommand>> executions;
    for (const auto& [node, command] : cluster.sent_commands) {
      if (command.has_run_task() && get_task_phase(command.run_task()) == GetParam())
        executions.emplace_back(node, command.run_task());
    }
    return executions;
  }

  // The nodes of the executions that were followed by another of the same task, in a stage before the last.
  std::set<std::string> list_nodes_of_repeated_tasks() const {
    std::map<std::pair<std::string, uint32_t>, std::string> node_by_task;
    std::set<std::string> nodes;
    for (const auto& [node, command] : list_executions()) {
      const auto [entry, is_first] =
          node_by_task.try_emplace({command.program(), command.task_index()}, node);
      if (!is_first && !command.program().ends_with(".build"))
        nodes.insert(std::exchange(entry->second, node));
    }
    return nodes;
  }

  // Makes every execution report a long wait for kFaultyNode.
  void report_long_waits(double send_rate) {
    for (const auto& [address, command] : list_executions()) {
      ChunkWait& wait = cluster.get_node(address).chunk_waits.emplace_back();
      wait.set_execution_id(command.execution_id());
      wait.set_source_node(kFaultyNode);
      wait.set_lag_seconds(10);
    }
    for (auto& [address, node] : cluster.get_nodes()) node.link_load.set_peak_receive_rate(kLinkRate);
    cluster.get_node(kFaultyNode).link_load.set_send_rate(send_rate);
  }

  std::map<std::string, std::string> fetch_warnings() {
    std::map<std::string, std::string> warnings;
    const ClientReply reply = job.call_action(ACTION_GET_CLUSTER);
    for (const NodeStatus& node : reply.cluster().nodes()) {
      if (!node.warning().empty()) warnings[node.info().address()] = node.warning();
    }
    return warnings;
  }

  void expect_completion_after_runs(uint32_t run_count) {
    job.expect_exact_completion();
    EXPECT_EQ(job.fetch_status().phase_costs(GetParam()).attempt_count(), run_count);
  }

  SimulatedCluster cluster{kNodeCount};
  JobClient job{cluster};
};

INSTANTIATE_TEST_SUITE_P(Phases, TaskSchedulerTest, testing::Values(PHASE_INGEST, PHASE_PARTITION));

TEST_P(TaskSchedulerTest, RecomputesOnlyTheChunksOfADeadNode) {
  reach_last_stage();
  cluster.get_node(kFaultyNode).is_dead = true;
  expect_completion_after_runs(1);
  EXPECT_THAT(list_nodes_of_repeated_tasks(), testing::ElementsAre(kFaultyNode));
}

TEST_P(TaskSchedulerTest, RecomputesChunksThatALiveNodeHasLost) {
  reach_last_stage();
  cluster.get_node(kFaultyNode).outcomes_by_run.clear();
  expect_completion_after_runs(1);
  EXPECT_THAT(list_nodes_of_repeated_tasks(), testing::ElementsAre(kFaultyNode));
}

TEST_P(TaskSchedulerTest, NewCoordinatorAdoptsFinishedTasksAlthoughTheClusterHasGrown) {
  reach_last_stage();
  cluster.run_for(0.1);
  cluster.add_node("machine-0");
  cluster.replace_coordinator();
  expect_completion_after_runs(1);
  EXPECT_THAT(list_nodes_of_repeated_tasks(), testing::IsEmpty());
}

TEST_P(TaskSchedulerTest, RepeatsNoTaskBecauseOfACutLink) {
  cluster.get_node(kFaultyNode).cut_peers = {"node-002:1", "node-005:1"};
  reach_last_stage();
  expect_completion_after_runs(1);
  EXPECT_THAT(list_nodes_of_repeated_tasks(), testing::IsEmpty());
}

TEST_P(TaskSchedulerTest, FinishesAlthoughANodeRestartsSeveralTimesPerPhase) {
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(GetParam()));
  for (int restart_count = 0; restart_count < 20 && job.fetch_status().phase() == GetParam();
       ++restart_count) {
    cluster.restart_node(kFaultyNode);
    cluster.run_for(3 * kSimulatedTaskSeconds);
  }
  EXPECT_GT(job.fetch_status().phase(), GetParam());
  expect_completion_after_runs(1);
}

TEST_P(TaskSchedulerTest, RunsTheTasksOfAHungNodeElsewhere) {
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(GetParam()));
  cluster.get_node(kFaultyNode).task_delay_seconds = 10000;
  expect_completion_after_runs(1);
}

TEST_P(TaskSchedulerTest, RunsTheTasksOfAHungNodeElsewhereAlthoughItsLinkIsBusy) {
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(GetParam()));
  cluster.get_node(kFaultyNode).task_delay_seconds = 10000;
  cluster.get_node(kFaultyNode).link_load.set_send_rate(kLinkRate);
  expect_completion_after_runs(1);
}

TEST_P(TaskSchedulerTest, RecomputesLostChunksBesideTheirReadersAndSendsTheNewLocations) {
  for (auto& [address, node] : cluster.get_nodes()) node.task_delay_seconds = 8;
  reach_last_stage();
  for (auto& [address, node] : cluster.get_nodes()) node.task_delay_seconds = 0;
  std::set<std::string> uninformed_nodes;
  for (const auto& [node, command] : list_executions()) {
    if (command.program().ends_with(".build") && node != kFaultyNode) uninformed_nodes.insert(node);
  }
  cluster.sent_commands.clear();
  cluster.restart_node(kFaultyNode);
  cluster.run_for(7);
  for (const auto& [node, command] : cluster.sent_commands) {
    EXPECT_FALSE(command.has_cancel_execution() && uninformed_nodes.contains(node));
    if (!command.move_chunks().stages().empty()) uninformed_nodes.erase(node);
  }
  EXPECT_THAT(uninformed_nodes, testing::IsEmpty());
}

TEST_P(TaskSchedulerTest, SendsTheCommonPartAgainToANodeThatLacksIt) {
  cluster.input_bytes *= 10;
  reach_last_stage();
  cluster.get_node(kFaultyNode).common_parts = std::make_shared<CommonPartCache>();
  expect_completion_after_runs(1);
  EXPECT_THAT(fetch_warnings(), testing::IsEmpty());
}

TEST_P(TaskSchedulerTest, StartsANewRunIfRecomputedChunksDiffer) {
  reach_last_stage();
  ++cluster.edge_digest;
  cluster.restart_node(kFaultyNode);
  expect_completion_after_runs(2);
}

TEST_P(TaskSchedulerTest, ReplacesAndNamesASourceForWhichMostNodesWait) {
  reach_last_stage();
  report_long_waits(kLinkRate / 20);
  // The job outlasts an ordinary exclusion.
  cluster.load_delay_seconds = 100;
  expect_completion_after_runs(1);
  EXPECT_TRUE(std::ranges::none_of(cluster.sent_commands, [](const auto& sent) {
    return sent.first == kFaultyNode && sent.second.has_load_partitions();
  }));
  EXPECT_THAT(list_nodes_of_repeated_tasks(), testing::ElementsAre(kFaultyNode));
  EXPECT_THAT(fetch_warnings(), testing::ElementsAre(testing::Pair(kFaultyNode, HasSubstr("slowly"))));
}

TEST_P(TaskSchedulerTest, KeepsASourceWhoseLinkIsSaturated) {
  reach_last_stage();
  report_long_waits(kLinkRate / 2);
  expect_completion_after_runs(1);
  EXPECT_THAT(list_nodes_of_repeated_tasks(), testing::IsEmpty());
  EXPECT_THAT(fetch_warnings(), testing::IsEmpty());
}

TEST_P(TaskSchedulerTest, KeepsANodeWithLateHeartbeatsWhileItsOtherBytesArrive) {
  reach_last_stage();
  cluster.get_node(kFaultyNode).are_heartbeats_delayed = true;
  const auto fetch_node_state = [this] {
    return job.call_action(ACTION_GET_CLUSTER).cluster().nodes(1).state();
  };
  cluster.run_for(6);
  EXPECT_EQ(fetch_node_state(), NODE_UP);
  cluster.run_for(10);
  EXPECT_EQ(fetch_node_state(), NODE_DOWN);
}

TEST_P(TaskSchedulerTest, BlamesTheNodeForInputThatOthersAccept) {
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(GetParam()));
  cluster.get_node(kFaultyNode).worker_error_code = ErrorCode::kInvalidInput;
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.phase() > GetParam(); }));
  EXPECT_THAT(fetch_warnings(), testing::ElementsAre(testing::Pair(kFaultyNode, "the disk is broken")));
}

TEST_P(TaskSchedulerTest, NodesKeepNoChunksOfACancelledJob) {
  reach_last_stage();
  job.call_action(ACTION_CANCEL);
  cluster.run_for(2);
  for (const auto& [address, node] : cluster.get_nodes())
    EXPECT_THAT(node.outcomes_by_run, testing::IsEmpty());
}

TEST_P(TaskSchedulerTest, NamesANodeThatKeepsRestartingAndOneWithoutDescriptors) {
  reach_last_stage();
  cluster.get_node("node-002:1").lacks_descriptors = true;
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster.restart_node(kFaultyNode);
    cluster.run_for(1);
  }
  EXPECT_THAT(fetch_warnings(), testing::ElementsAre(testing::Pair(kFaultyNode, HasSubstr("restarting")),
                                                     testing::Pair("node-002:1", HasSubstr("descriptor"))));
  expect_completion_after_runs(1);
}

TEST(ThrottledNodeTest, GetsNoWorkForTheRestOfTheJob) {
  SimulatedCluster cluster(kNodeCount);
  for (auto& [address, node] : cluster.get_nodes()) node.cpu_share = 0.3;
  cluster.get_node(kFaultyNode).slowdown = 3;
  cluster.load_delay_seconds = 100;
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_PARTITION));
  cluster.sent_commands.clear();
  job.expect_exact_completion();
  for (const auto& [node, command] : cluster.sent_commands)
    EXPECT_FALSE(node == kFaultyNode && (command.has_run_task() || command.has_run_workers()));
}

// The parameter is the phase in which one node's tasks begin to take several times as long.
class BottleneckTest : public testing::TestWithParam<JobPhase> {};

INSTANTIATE_TEST_SUITE_P(Phases, BottleneckTest, testing::Values(PHASE_INGEST, PHASE_PARTITION));

TEST_P(BottleneckTest, GetsNoFurtherTasksAndServesOnlyIfTheSearchWasPlannedWithIt) {
  SimulatedCluster cluster(32);
  cluster.input_bytes *= 20;
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(GetParam()));
  cluster.get_node(kFaultyNode).task_delay_seconds = 3 * kSimulatedTaskSeconds;
  job.expect_exact_completion();
  bool serves_partition = false;
  for (const auto& [node, command] : cluster.sent_commands) {
    if (node != kFaultyNode) continue;
    EXPECT_NE(command.run_task().program(), "partition.build");
    serves_partition |= command.has_load_partitions();
  }
  EXPECT_EQ(serves_partition, GetParam() == PHASE_PARTITION);
}

// The parameter is the thread count of each node.
class LargeClusterTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(Threads, LargeClusterTest, testing::Values(2, 64));

TEST_P(LargeClusterTest, SendsTheLocationsOfAStageOncePerNode) {
  constexpr size_t kLargeNodeCount = 400;
  constexpr size_t kShortCommandBytesMax = 1024;
  SimulatedCluster cluster(kLargeNodeCount, kLargeNodeCount);
  for (auto& [address, node] : cluster.get_nodes()) {
    node.info.set_thread_count(GetParam());
    node.info.set_memory_bytes(uint64_t{GetParam()} * 3 << 30);
    cluster.restart_node(address);
  }
  cluster.run_for(1);
  cluster.input_bytes = uint64_t{1} << 40;
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SCC));
  std::set<std::pair<std::string, uint64_t>> informed_nodes;
  for (const auto& [node, command] : cluster.sent_commands) {
    if (command.has_run_task() && command.ByteSizeLong() > kShortCommandBytesMax) {
      ASSERT_TRUE(informed_nodes.emplace(node, command.run_task().stage_id()).second)
          << command.run_task().program();
    }
  }
  EXPECT_GE(informed_nodes.size(), kLargeNodeCount);
}

}  // namespace
}  // namespace roundtrip
