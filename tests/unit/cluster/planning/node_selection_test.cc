#include "cluster/coordinator/planning/node_selection.h"

#include <gtest/gtest.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/node_resources.h"

namespace roundtrip {
namespace {

uint64_t select_mebibytes(const std::vector<uint64_t>& node_mebibytes, uint64_t edge_count) {
  JobSpec spec;
  spec.set_max_length(6);
  std::vector<NodeInfo> nodes;
  for (const uint64_t mebibytes : node_mebibytes) {
    nodes.emplace_back().set_memory_bytes(mebibytes * kMebibyte);
    nodes.back().set_thread_count(2);
  }
  return select_node_memory_bytes_min(spec, 8 * edge_count, edge_count, nodes, 125e6) / kMebibyte;
}

TEST(NodeSelectionTest, OmitsASmallNodeOnlyIfTheGraphIsTooLargeForIt) {
  const std::vector<uint64_t> mebibytes = {2048, 2048, 128, 2048, 2048, 2048, 2048};
  EXPECT_EQ(select_mebibytes(mebibytes, 30'000'000), 2048);
  EXPECT_EQ(select_mebibytes(mebibytes, 100'000), 0);
}

TEST(NodeSelectionTest, KeepsNodesOfSimilarSizeAndAMajorityOfSmallOnes) {
  EXPECT_EQ(select_mebibytes({2000, 2010, 2020, 2030, 2040, 2048}, 300'000'000), 0);
  EXPECT_EQ(select_mebibytes({128, 128, 128, 128, 2048, 2048, 2048}, 30'000'000), 0);
}

TEST(NodeSelectionTest, ASmallNodeDoesNotRaiseThePartitionCountOfAJob) {
  const auto run_job = [](const std::vector<uint64_t>& mebibytes) {
    SimulatedCluster cluster(mebibytes.size());
    set_node_resources(cluster, mebibytes);
    JobClient job(cluster);
    job.spec.set_partition_count(0);
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
    return job.fetch_status().partitions_size();
  };
  EXPECT_EQ(run_job({2048, 2048, 2048, 128, 2048, 2048, 2048}), run_job(std::vector<uint64_t>(6, 2048)));
}

}  // namespace
}  // namespace roundtrip
