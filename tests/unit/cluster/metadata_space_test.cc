// The coordinator when the seeds' disks have little space for etcd, and the seeds' reserve.
#include <gmock/gmock.h>

#include "base/catch_error.h"
#include "cluster/memory_plan.h"
#include "cluster/node/seed/metadata_disk_monitor.h"
#include "storage/file_system.h"
#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

constexpr int64_t kAmpleBytes = int64_t{1} << 40;

class MetadataSpaceTest : public testing::Test {
 protected:
  explicit MetadataSpaceTest(const HistoryLimits& limits = {}) : cluster(8, 1, 1, limits) {
    auto node = cluster.get_nodes().begin();
    for (int index = 0; index < 3; ++index, ++node) {
      node->second.info.set_is_metadata_member(true);
      cluster.restart_node(node->first);
      seeds.push_back(&node->second);
    }
    set_spare_bytes({kAmpleBytes, kAmpleBytes, kAmpleBytes});
  }

  void set_spare_bytes(const std::array<int64_t, 3>& bytes) {
    for (size_t index = 0; index < seeds.size(); ++index) seeds[index]->metadata_spare_bytes = bytes[index];
    cluster.run_for(1);
  }

  // The specification has about 1 MB.
  std::optional<ErrorCode> submit_large_job(const std::string& name) {
    JobClient client(cluster, name);
    for (int index = 0; index < 1000; ++index)
      client.spec.mutable_input()->add_excluded_accounts(fmt::format("{:x<1000}", index));
    const std::optional<Error> error = catch_error([&] { client.call_action(ACTION_SUBMIT); });
    return error ? std::optional(error->get_code()) : std::nullopt;
  }

  void expect_stall(const std::string& text) {
    ASSERT_TRUE(job.wait_for_state(JOB_STALLED));
    EXPECT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kDiskFull));
    EXPECT_THAT(job.fetch_status().reason(), testing::HasSubstr(text));
  }

  SimulatedCluster cluster;
  JobClient job{cluster};
  std::vector<SimulatedNode*> seeds;
};

TEST_F(MetadataSpaceTest, JobStallsInEveryPhaseUntilAMajorityHasSpace) {
  job.call_action(ACTION_SUBMIT);
  for (const JobPhase phase : {PHASE_INGEST, PHASE_SCC, PHASE_PARTITION, PHASE_SEARCH}) {
    ASSERT_TRUE(job.wait_until([phase](const JobStatus& status) { return status.phase() >= phase; }));
    set_spare_bytes({-1, kAmpleBytes, -1});
    expect_stall("the metadata needs 1 MiB more");
    const size_t entry_count = cluster.read_entries(kJobKeyPrefix).size();
    cluster.run_for(100);
    EXPECT_EQ(cluster.read_entries(kJobKeyPrefix).size(), entry_count);
    set_spare_bytes({-1, kAmpleBytes, kAmpleBytes});
    EXPECT_EQ(job.fetch_status().state(), JOB_RUNNING);
  }
  job.expect_exact_completion();
}

TEST_F(MetadataSpaceTest, ResumeDuringTheStallKeepsTheDiskProjection) {
  cluster.segment_bytes_per_cycle = 1'000'000;
  cluster.available_disk_bytes = 100'000'000;
  set_spare_bytes({-1, -1, -1});
  job.call_action(ACTION_SUBMIT);
  expect_stall("the metadata needs");
  job.call_action(ACTION_RESUME);
  set_spare_bytes({kAmpleBytes, kAmpleBytes, kAmpleBytes});
  expect_stall("are projected to take");
  job.call_action(ACTION_RESUME);
  job.expect_exact_completion();
}

TEST_F(MetadataSpaceTest, SeedThatIsDownIsNoPartOfTheMajority) {
  seeds[0]->is_dead = true;
  set_spare_bytes({kAmpleBytes, kAmpleBytes, -1});
  cluster.run_for(10);
  EXPECT_EQ(submit_large_job("first"), ErrorCode::kDiskFull);
  cluster.replace_coordinator();
  cluster.run_for(10);
  EXPECT_EQ(submit_large_job("first"), ErrorCode::kDiskFull);
}

TEST_F(MetadataSpaceTest, OnlyNewJobsAreRefused) {
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  set_spare_bytes({-1, -1, -1});
  EXPECT_EQ(submit_large_job("later"), ErrorCode::kDiskFull);
  EXPECT_EQ(job.call_action(ACTION_SUBMIT).status().state(), JOB_COMPLETE);
  job.call_action(ACTION_DELETE);
  EXPECT_TRUE(cluster.run_until([this] { return list_copies(cluster).empty(); }));
}

TEST_F(MetadataSpaceTest, BoundedNumberOfSmallJobsIsQueuedWithoutSpareSpace) {
  set_spare_bytes({-1, -1, -1});
  job.call_action(ACTION_SUBMIT);
  expect_stall("the metadata needs");
  int job_count = 1;
  const auto submit_job = [&] {
    JobClient(cluster, fmt::format("job-{}", job_count)).call_action(ACTION_SUBMIT);
  };
  while (job_count < 1000 && !catch_error(submit_job)) ++job_count;
  EXPECT_THAT(job_count, testing::AllOf(testing::Gt(400), testing::Le(512)));
  set_spare_bytes({kAmpleBytes, kAmpleBytes, kAmpleBytes});
  submit_job();
  job.expect_exact_completion();
}

TEST_F(MetadataSpaceTest, WritesCountUntilTheSeedsHaveReportedThem) {
  constexpr int64_t kSpareBytes = 7 * kMebibyte;
  set_spare_bytes({kSpareBytes, kSpareBytes, kSpareBytes});
  EXPECT_EQ(submit_large_job("first"), std::nullopt);
  EXPECT_EQ(submit_large_job("second"), ErrorCode::kDiskFull);
  cluster.run_for(5);
  EXPECT_EQ(submit_large_job("second"), std::nullopt);
}

class CheckpointLimitTest : public MetadataSpaceTest {
 protected:
  CheckpointLimitTest() : MetadataSpaceTest({.checkpoint_bytes_max = 2'500'000}) {}
};

TEST_F(CheckpointLimitTest, RefusesAJobUntilAnotherIsDeleted) {
  job.call_action(ACTION_SUBMIT);
  EXPECT_EQ(submit_large_job("first"), std::nullopt);
  EXPECT_EQ(submit_large_job("second"), std::nullopt);
  EXPECT_EQ(submit_large_job("third"), ErrorCode::kDiskFull);
  JobClient(cluster, "first").call_action(ACTION_DELETE);
  EXPECT_EQ(submit_large_job("third"), std::nullopt);
}

TEST(SeedReserveTest, FullDiskLeavesSpareBytesWithEveryRoutineLogSize) {
  constexpr uint64_t kLogFileBytes = 64'000'000;
  // The blobs fill the disk while the log has two files, and it then grows.
  for (const uint64_t added_file_count : {0, 1, 2}) {
    EXPECT_GT(compute_spare_bytes({.free_bytes = kDiskReserveBytes - added_file_count * kLogFileBytes,
                                   .log_bytes = (2 + added_file_count) * kLogFileBytes}),
              0);
  }
  EXPECT_LT(compute_spare_bytes({.free_bytes = kLogFileBytes, .log_bytes = 20 * kLogFileBytes}), 0);
  EXPECT_LT(compute_spare_bytes({.free_bytes = 2 * kLogFileBytes, .log_bytes = 2 * kLogFileBytes}), 0);
}

TEST(SeedReserveTest, GrowsWithTheBlobsAndTheDatabase) {
  EXPECT_EQ(compute_metadata_reserve_bytes({.database_bytes = kMebibyte}), 0);
  EXPECT_EQ(compute_metadata_reserve_bytes({.blob_bytes = 800 * kMebibyte}), 100 * kMebibyte);
  EXPECT_EQ(compute_metadata_reserve_bytes({.blob_bytes = uint64_t{1} << 40}), 8192 * kMebibyte);
  EXPECT_EQ(
      compute_metadata_reserve_bytes({.blob_bytes = 800 * kMebibyte, .database_bytes = 104 * kMebibyte}),
      400 * kMebibyte);
}

// The database keeps its size when jobs are deleted.
TEST(SeedReserveTest, ShrinksWithTheBlobsBesideALargeDatabase) {
  EXPECT_EQ(compute_metadata_reserve_bytes({.database_bytes = 104 * kMebibyte}), 0);
  EXPECT_EQ(compute_metadata_reserve_bytes({.blob_bytes = 80 * kMebibyte, .database_bytes = 104 * kMebibyte}),
            90 * kMebibyte);
}

}  // namespace
}  // namespace roundtrip
