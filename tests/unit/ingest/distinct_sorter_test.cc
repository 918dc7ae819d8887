#include "ingest/distinct_sorter.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "unit/support/memory_blobs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

// Sorts random keys below `key_limit` plus `slope` times their index, checks the result, and returns the
// bytes spilled.
uint64_t sort_random_keys(size_t key_count, uint64_t key_limit, size_t memory_bytes, uint64_t slope = 0) {
  MemoryBlobs blobs;
  const auto program = [&](WorkerContext& context) {
    std::mt19937_64 random(1);
    std::set<uint64_t> expected;
    DistinctSorter sorter(context);
    for (size_t index = 0; index < key_count; ++index) {
      expected.insert(*sorter.append_keys(1, memory_bytes) = slope * index + random() % key_limit);
    }
    std::vector<uint64_t> sorted;
    sorter.drain_keys([&](auto keys) { sorted.insert(sorted.end(), keys.begin(), keys.end()); });
    EXPECT_EQ(sorted, std::vector(expected.begin(), expected.end()));
  };
  return run_worker_group({}, blobs, program).spilled_bytes;
}

TEST(DistinctSorterTest, MergesRunsOfSeveralBatches) {
  EXPECT_GT(sort_random_keys(100'000, 80'000, 100'000), 0);
}

TEST(DistinctSorterTest, MergesMoreRunsThanItKeepsOpen) {
  EXPECT_GT(sort_random_keys(30'000, 20'000, 1000), 0);
}

TEST(DistinctSorterTest, SortsKeysThatAreNearlySorted) {
  for (const uint64_t key_limit : {1, 2, 3, 5, 8, 20})
    sort_random_keys(10'000, key_limit, 1 << 20, /*slope=*/1);
}

TEST(DistinctSorterTest, DoesNotSpillDuplicates) { EXPECT_EQ(sort_random_keys(100'000, 500, 10'000), 0); }

}  // namespace
}  // namespace roundtrip
