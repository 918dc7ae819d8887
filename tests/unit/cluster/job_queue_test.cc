// The order in which jobs run, and the names that mean the newest complete job.
#include <gmock/gmock.h>

#include "unit/cluster/random_faults.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr double kUrgentStartSecondsMax = 1;

void submit_with_priority(JobClient& job, int32_t priority) {
  job.spec.set_priority(priority);
  job.call_action(ACTION_SUBMIT);
}

TEST(JobQueueTest, HigherPrioritySuspendsTheRunningJobInEachPhase) {
  for (const JobPhase phase : {PHASE_INGEST, PHASE_SCC, PHASE_PARTITION, PHASE_SEARCH}) {
    SCOPED_TRACE(phase);
    SimulatedCluster cluster(4);
    JobClient nightly(cluster, "nightly");
    JobClient urgent(cluster, "urgent");
    nightly.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(nightly.wait_for_state(JOB_RUNNING));
    ASSERT_TRUE(nightly.wait_for_phase(phase));
    submit_with_priority(urgent, 2);
    ASSERT_TRUE(urgent.wait_for_state(JOB_RUNNING, kUrgentStartSecondsMax));
    const JobStatus suspended = nightly.fetch_status();
    EXPECT_EQ(suspended.state(), JOB_QUEUED);
    EXPECT_THAT(suspended.reason(), HasSubstr("waiting for job 'urgent' of the higher priority 2"));
    ASSERT_TRUE(urgent.wait_for_phase(PHASE_SEARCH));
    cluster.replace_coordinator();
    cluster.run_for(1);
    ASSERT_EQ(urgent.fetch_status().state(), JOB_RUNNING);
    const JobStatus later = nightly.fetch_status();
    EXPECT_EQ(later.committed_cycle_count(), suspended.committed_cycle_count());
    EXPECT_EQ(later.phase_costs(phase).seconds(), suspended.phase_costs(phase).seconds());
    if (phase == PHASE_SEARCH) nightly.expect_exact_results();
    urgent.expect_exact_completion();
    nightly.expect_exact_completion();
  }
}

TEST(JobQueueTest, NodesReleaseTheRunOfAJobThatIsSuspendedDuringAFailover) {
  for (const JobPhase phase : {PHASE_INGEST, PHASE_PARTITION}) {
    SCOPED_TRACE(phase);
    SimulatedCluster cluster(4);
    JobClient nightly(cluster, "nightly");
    JobClient urgent(cluster, "urgent");
    nightly.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(nightly.wait_for_phase(phase));
    const auto& outcomes_by_run = cluster.get_nodes().begin()->second.outcomes_by_run;
    ASSERT_TRUE(cluster.run_until([&] { return !outcomes_by_run.empty(); }));
    ASSERT_EQ(nightly.fetch_status().phase(), phase);
    const std::string run_id = outcomes_by_run.begin()->first;
    // The new coordinator executes the submission before it starts any job.
    cluster.replace_coordinator();
    submit_with_priority(urgent, 1);
    ASSERT_TRUE(urgent.wait_for_phase(PHASE_SEARCH));
    EXPECT_FALSE(outcomes_by_run.contains(run_id));
    urgent.expect_exact_completion();
    nightly.expect_exact_completion();
  }
}

TEST(JobQueueTest, RunsJobsByPriorityAndThenBySubmission) {
  SimulatedCluster cluster(4);
  std::vector<JobClient> jobs;
  for (const int32_t priority : {5, -1, 0, 5, 0, 3})
    submit_with_priority(jobs.emplace_back(cluster, std::to_string(jobs.size())), priority);
  EXPECT_EQ(jobs[3].fetch_status().reason(), "waiting for job '0'");
  int64_t previous_end_ms = 0;
  for (const size_t index : {0, 3, 5, 2, 4, 1}) {
    jobs[index].expect_exact_completion();
    const int64_t end_ms = jobs[index].fetch_status().finished_unix_ms();
    EXPECT_GT(end_ms, std::exchange(previous_end_ms, end_ms)) << "job " << index;
  }
}

TEST(JobQueueTest, SuspendedJobResumesWhenTheUrgentOneIsCancelled) {
  SimulatedCluster cluster(4);
  JobClient nightly(cluster, "nightly");
  JobClient urgent(cluster, "urgent");
  nightly.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(nightly.wait_for_phase(PHASE_SEARCH));
  submit_with_priority(urgent, 1);
  ASSERT_TRUE(urgent.wait_for_phase(PHASE_SEARCH));
  urgent.call_action(ACTION_CANCEL);
  ASSERT_TRUE(nightly.wait_for_state(JOB_RUNNING, kUrgentStartSecondsMax));
  urgent.call_action(ACTION_RESUME);
  urgent.expect_exact_completion();
  EXPECT_NE(nightly.fetch_status().state(), JOB_COMPLETE);
  nightly.expect_exact_completion();
}

TEST(JobQueueTest, SuspendedJobsStayExactUnderRandomFaults) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    SimulatedCluster cluster(3 + seed % 7, 1 + seed % 3, seed);
    std::vector<JobClient> jobs;
    submit_seeded_job(jobs.emplace_back(cluster, "0"), seed);
    ASSERT_TRUE(jobs[0].wait_for_phase(seed % 4 == 0 ? PHASE_SCC : PHASE_SEARCH));
    for (int step = 0; step < 20; ++step) {
      if (step % 10 == static_cast<int>(seed % 5)) {
        remove_faults(cluster);
        jobs.emplace_back(cluster, std::to_string(jobs.size())).spec.set_priority(step + 1);
        submit_seeded_job(jobs.back(), random());
      }
      inject_random_fault(cluster, random);
      cluster.run_for(static_cast<double>(random() % 100) / 100);
      for (JobClient& job : jobs) ASSERT_NE(job.fetch_status().state(), JOB_FAILED);
    }
    remove_faults(cluster);
    for (JobClient& job : jobs) job.expect_exact_completion();
  }
}

TEST(JobQueueTest, LatestOfASeriesSkipsOtherJobsAlsoAfterArchivingAndLossOfTheMetadata) {
  SimulatedCluster cluster(4);
  const auto resolve_name = [&](const std::string& name) {
    return JobClient(cluster, name).fetch_status().spec().name();
  };
  for (const auto& [name, series] :
       {std::pair("monday", "nightly"), {"tuesday", "nightly"}, {"week", "weekly"}, {"trial", ""}}) {
    JobClient job(cluster, name);
    job.spec.set_series(series);
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
  }
  JobClient cancelled(cluster, "wednesday");
  cancelled.spec.set_series("nightly");
  cancelled.call_action(ACTION_SUBMIT);
  cancelled.call_action(ACTION_CANCEL);
  for (const bool loses_metadata : {false, true}) {
    cluster.run_for(30);
    loses_metadata ? cluster.lose_metadata() : cluster.replace_coordinator();
    cluster.run_for(30);
    EXPECT_EQ(resolve_name("latest"), "trial");
    EXPECT_EQ(resolve_name("latest:nightly"), "tuesday");
    EXPECT_EQ(resolve_name("latest:weekly"), "week");
    for (const char* name : {"latest:", "latest:trial"})
      EXPECT_EQ(catch_error_code([&] { resolve_name(name); }), ErrorCode::kNotFound);
  }
  JobClient(cluster, "tuesday").call_action(ACTION_DELETE);
  EXPECT_EQ(resolve_name("latest:nightly"), "monday");
}

}  // namespace
}  // namespace roundtrip
