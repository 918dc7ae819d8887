#include "ingest/stages/distinct_sorter.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "unit/support/memory_blobs.h"
#include "unit/support/pipeline_runner.h"

namespace roundtrip {
namespace {

// Returns the bytes spilled.
uint64_t run_as_task(std::function<void(TaskContext&)> function) {
  static std::function<void(TaskContext&)> current_function;
  current_function = std::move(function);
  const TaskProgram program{"test.sort", [](TaskContext& context) {
                              current_function(context);
                              return std::string();
                            }};
  MemoryBlobs blobs;
  PipelineRunner runner({&program, 1}, blobs, {});
  runner.run_stages([](std::span<const StageResults> stages) {
    return stages.empty() ? std::optional(StagePlan{.program = "test.sort", .tasks = {TaskPlan()}})
                          : std::nullopt;
  });
  return runner.counters.spilled_bytes;
}

// Sorts random keys below `key_limit` plus `slope` times their index, checks the result, and returns the
// bytes spilled.
uint64_t sort_random_keys(size_t key_count, uint64_t key_limit, size_t memory_bytes, uint64_t slope = 0) {
  const auto program = [&](TaskContext& context) {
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
  return run_as_task(program);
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
