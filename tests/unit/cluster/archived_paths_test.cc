// An archived job whose input paths exceed a metadata record.
#include <gmock/gmock.h>

#include "base/catch_error.h"
#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

class ArchivedPathsTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 200; ++index)
      job.spec.mutable_input()->add_paths(fmt::format("/{:03000}.csv", index));
    JobClient later_job(cluster, "later");
    for (JobClient* client : {&job, &later_job}) {
      client->call_action(ACTION_SUBMIT);
      client->expect_exact_completion();
    }
    cluster.run_for(10);
    prefix = get_paths_prefix(job.fetch_status().job_id());
    ASSERT_EQ(cluster.read_entries(prefix).size(), 2);
  }

  void expect_whole_job() {
    const JobStatus status = job.fetch_status();
    EXPECT_EQ(status.state(), JOB_COMPLETE);
    EXPECT_TRUE(status.spec().SerializeAsString() == job.spec.SerializeAsString());
    const JobList list = job.call_action(ACTION_LIST_JOBS).jobs();
    EXPECT_TRUE(list.jobs(0).spec().SerializeAsString() == job.spec.SerializeAsString());
    job.expect_exact_results();
  }

  SimulatedCluster cluster{6};
  JobClient job{cluster};
  std::string prefix;
};

TEST_F(ArchivedPathsTest, LaterCoordinatorReportsThePathsAndDeletesThemWithTheJob) {
  cluster.replace_coordinator();
  expect_whole_job();
  job.call_action(ACTION_DELETE);
  EXPECT_TRUE(cluster.read_entries(prefix).empty());
}

TEST_F(ArchivedPathsTest, ConcurrentStatusesShareOneRead) {
  ClientRequest request;
  request.set_action(ACTION_GET_STATUS);
  request.set_job_name(job.spec.name());
  cluster.history_read_seconds = 1;
  cluster.prefix_read_count = 0;
  for (int index = 0; index < 8; ++index) cluster.send_request(request);
  EXPECT_EQ(job.fetch_status().spec().input().paths_size(), job.spec.input().paths_size());
  EXPECT_EQ(cluster.prefix_read_count, 1);
}

TEST_F(ArchivedPathsTest, LostPartIsRestoredFromTheManifest) {
  auto snapshot = cluster.take_metadata_snapshot();
  std::erase_if(snapshot.entries, [&](const KeyValue& entry) { return entry.key == prefix + "0001"; });
  cluster.restore_metadata(snapshot);
  cluster.run_for(5);
  // A node repeats this request.
  ASSERT_TRUE(cluster.run_until([&] { return !catch_error([&] { job.fetch_status(); }); }, 5));
  expect_whole_job();
}

}  // namespace
}  // namespace roundtrip
