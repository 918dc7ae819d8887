#include "partition/rank_mapping.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace roundtrip {
namespace {

RankMapping interleave_sequences(const std::vector<uint32_t>& lengths) {
  PartitionParameters parameters;
  GraphLayout& layout = *parameters.mutable_layout();
  layout.set_follows_communities(true);
  layout.set_partition_count(lengths.size());
  for (const uint32_t length : lengths) {
    parameters.add_sequence_lengths(length);
    layout.set_vertex_count(layout.vertex_count() + length);
  }
  return RankMapping(parameters);
}

TEST(RankMappingTest, RanksAreDenseAndOnlyTheLastVerticesChangePartition) {
  std::mt19937 random;
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<uint32_t> lengths(2 + random() % 6);
    uint32_t vertex_count = 0;
    for (uint32_t& length : lengths) vertex_count += length = random() % 8;
    const RankMapping mapping = interleave_sequences(lengths);
    std::set<Vertex> ranks;
    for (uint32_t partition = 0; partition < lengths.size(); ++partition) {
      for (uint32_t position = 0; position < lengths[partition]; ++position) {
        const Vertex rank = mapping.get_rank(partition, position);
        const Vertex interleaved_rank = position * lengths.size() + partition;
        ASSERT_LT(rank, vertex_count);
        ASSERT_TRUE(ranks.insert(rank).second);
        ASSERT_TRUE(rank == interleaved_rank || interleaved_rank >= vertex_count);
      }
    }
  }
}

TEST(RankMappingTest, RanksReach32Bits) {
  EXPECT_EQ(interleave_sequences({3'000'000'000, 1'000'000'000}).get_rank(0, 2'999'999'999), 3'999'999'999);
}

TEST(RankMappingTest, MergedBucketsStartWithTheHubsOfAllPartitions) {
  const std::vector<std::vector<DegreeBucket>> buckets = {{{1, 900}, {99, 4}}, {{1, 100}, {49, 2}}};
  const std::vector<DegreeBucket> merged = interleave_sequences({100, 50}).merge_buckets(buckets);
  EXPECT_EQ(merged[0].vertex_count, 2);
  EXPECT_DOUBLE_EQ(merged[0].degree_product, 500);
  EXPECT_DOUBLE_EQ(merged[1].degree_product, 3);
  EXPECT_DOUBLE_EQ(merged.back().degree_product, 4);
}

}  // namespace
}  // namespace roundtrip
