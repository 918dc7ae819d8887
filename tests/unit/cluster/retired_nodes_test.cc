// A cluster whose metadata lists thousands of nodes that were decommissioned and removed.
#include <gtest/gtest.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

// Returns the time from a failover, at which one node has died, until a submission is confirmed.
double measure_failover_seconds(size_t retired_count) {
  SimulatedCluster cluster(8);
  SimulatedCluster::MetadataSnapshot snapshot = cluster.take_metadata_snapshot();
  for (size_t index = 0; index < retired_count; ++index) {
    NodeRecord record;
    record.mutable_info()->set_address(fmt::format("retired-{}:1", index));
    record.set_is_decommissioned(true);
    snapshot.entries.push_back(
        {std::string(kNodeKeyPrefix) + record.info().address(), record.SerializeAsString()});
  }
  cluster.get_nodes().begin()->second.is_dead = true;
  cluster.restore_metadata(snapshot);
  const double start_time = cluster.get_time_seconds();
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  const double seconds = cluster.get_time_seconds() - start_time;
  job.expect_exact_completion();
  return seconds;
}

TEST(RetiredNodesTest, FailoverTakesNoLonger) {
  EXPECT_NEAR(measure_failover_seconds(4400), measure_failover_seconds(0), 0.1);
}

}  // namespace
}  // namespace roundtrip
