// Where and how often the tasks of a search run.
#include <gtest/gtest.h>

#include "unit/cluster/random_faults.h"

namespace roundtrip {
namespace {

class SearchSchedulerTest : public testing::Test {
 protected:
  // The search attempts so far for which `matches(node, task)` holds.
  double count_attempts(const std::function<bool(const std::string&, const SearchTask&)>& matches) const {
    return static_cast<double>(std::ranges::count_if(cluster.sent_commands, [&](const auto& sent) {
      const RunWorkersCommand& run = sent.second.run_workers();
      return !run.graph_id().empty() && matches(sent.first, run.workers(0).search().task());
    }));
  }

  double compute_stolen_share() const {
    std::set<std::pair<std::string, uint32_t>> replicas;
    for (const auto& [node, command] : cluster.sent_commands) {
      for (const PieceRecord& piece : command.load_partitions().pieces())
        replicas.emplace(node, piece.index() % job.spec.partition_count());
    }
    const double stolen_count = count_attempts([&](const std::string& node, const SearchTask& task) {
      return !replicas.contains({node, task.first_start() % job.spec.partition_count()});
    });
    return stolen_count / count_attempts([](auto&&...) { return true; });
  }

  SimulatedCluster cluster{8};
  JobClient job{cluster};
};

TEST_F(SearchSchedulerTest, RunsTasksInTheirHomePartitionsAndFinishesRangesInOrder) {
  cluster.follows_communities = true;
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) {
    EXPECT_LE(status.finished_ranges_size(), 4) << "four ranges run at a time";
    return status.state() == JOB_COMPLETE;
  }));
  job.expect_exact_results();
  EXPECT_LT(compute_stolen_share(), 0.2) << "a random choice gives 0.75";
}

TEST_F(SearchSchedulerTest, StealsFromAPartitionWhoseNodesAreSlow) {
  cluster.follows_communities = true;
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) {
    return status.partitions_size() > 0 && status.partitions(0).serving_nodes_size() == 2;
  }));
  const JobStatus status = job.fetch_status();
  for (const std::string& node : status.partitions(0).serving_nodes()) cluster.get_node(node).slowdown = 3;
  job.expect_exact_completion();
  // Twelve workers have the full speed, and four a third of it. Without stealing the factor is 2.5.
  const double ideal_seconds = kSimulatedVertexCount * kSimulatedSecondsPerStart / (12 + 4.0 / 3);
  EXPECT_LT(job.fetch_status().phase_costs(PHASE_SEARCH).seconds(), 1.2 * ideal_seconds);
}

TEST_F(SearchSchedulerTest, MovesCellsOffASlowNodeAndLoadsItsPartitionElsewhere) {
  job.spec.set_strategy(STRATEGY_DFS);
  job.call_action(ACTION_SUBMIT);
  const auto wait_for_replicas = [&](int count) {
    return job.wait_until([&](const JobStatus& status) {
      return status.partitions_size() > 0 && status.partitions(0).serving_nodes_size() >= count;
    });
  };
  ASSERT_TRUE(wait_for_replicas(2));
  const std::string slow_node = job.fetch_status().partitions(0).serving_nodes(0);
  cluster.get_node(slow_node).slowdown = 3;
  ASSERT_TRUE(wait_for_replicas(3));
  cluster.sent_commands.clear();
  job.expect_exact_completion();
  EXPECT_GT(count_attempts([](auto&&...) { return true; }), 0);
  EXPECT_EQ(count_attempts([&](const std::string& node, const SearchTask&) { return node == slow_node; }), 0);
}

TEST_F(SearchSchedulerTest, GivesEachThreadOneSliceBeforeAnyGetsTwo) {
  cluster.first_start_seconds = 5;
  cluster.first_start_slice_count = 8;
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  for (const auto& [address, node] : cluster.get_nodes()) {
    EXPECT_EQ(count_attempts([&](const std::string& host, const SearchTask& task) {
                return host == address && task.has_slice();
              }),
              1)
        << address;
  }
}

TEST_F(SearchSchedulerTest, ReusesAWorkerWhileItsSegmentIsSyncedAndCommitsOnlyAfterwards) {
  cluster.segment_sync_seconds = 1.5;
  job.spec.set_range_count(200);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(
      job.wait_until([&](const JobStatus&) { return count_attempts([](auto&&...) { return true; }) > 0; }));
  cluster.run_for(1);
  EXPECT_GT(count_attempts([](auto&&...) { return true; }), 3 * 16) << "there are 16 workers";
  EXPECT_EQ(job.fetch_status().finished_ranges_size(), 0);
  job.expect_exact_completion();
}

TEST_F(SearchSchedulerTest, DoesNotRepeatTheLastAttemptsWhileAllDisksAreBusy) {
  cluster.segment_sync_seconds = 2.5;
  job.spec.set_range_count(16);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  std::set<std::string> tasks;
  EXPECT_EQ(count_attempts([&](auto&&, const SearchTask& task) {
              return !tasks.insert(task.SerializeAsString()).second;
            }),
            0);
}

TEST_F(SearchSchedulerTest, RepeatsTheSyncingAttemptsOfANodeThatDies) {
  cluster.segment_sync_seconds = 1.5;
  job.call_action(ACTION_SUBMIT);
  SimulatedNode& node = cluster.get_nodes().rbegin()->second;
  ASSERT_TRUE(job.wait_until([&](const JobStatus&) { return !node.syncing_attempts.empty(); }));
  node.is_dead = true;
  job.expect_exact_completion();
}

TEST_F(SearchSchedulerTest, DoesNotRepeatALongAttemptThatComputes) {
  cluster.first_start_seconds = 20;
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  EXPECT_EQ(count_attempts([](auto&&, const SearchTask& task) { return task.first_start() == 0; }), 1);
}

TEST_F(SearchSchedulerTest, RepeatsALongAttemptOnceItGetsLittleCpuTime) {
  cluster.first_start_seconds = 20;
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
  cluster.run_for(5);
  for (auto& [address, node] : cluster.get_nodes()) {
    if (!node.cpu_seconds_by_attempt.empty()) node.slowdown = 3.5;
  }
  cluster.run_for(2);
  EXPECT_EQ(count_attempts([](auto&&, const SearchTask& task) { return task.first_start() == 0; }), 2);
  job.expect_exact_completion();
}

TEST(SearchSchedulerFaultTest, StridedTasksStayExactUnderRandomFaults) {
  for (uint64_t seed = 0; seed < 20; seed += 2) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    SimulatedCluster cluster(3 + seed % 7, 1 + seed % 3, seed);
    cluster.follows_communities = true;
    JobClient job(cluster);
    submit_seeded_job(job, seed);
    ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
    for (int step = 0; step < 20; ++step) {
      inject_random_fault(cluster, random);
      cluster.run_for(0.3);
      job.fetch_status();
    }
    remove_faults(cluster);
    job.expect_exact_completion();
  }
}

}  // namespace
}  // namespace roundtrip
