#include "pipeline/transfer_sorter.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/support/memory_blobs.h"
#include "unit/support/pipeline_runner.h"

namespace roundtrip {
namespace {

// Account, amount bucket, time, amount, neighbor, attachment and flags.
using RecordKey = std::tuple<uint32_t, uint64_t, int64_t, double, Vertex, std::string, uint8_t>;

TransferRule make_bucket_rule() {
  TransferRuleRecord record;
  record.set_min_ratio(0.9);
  record.set_max_ratio(1);
  return TransferRule(record);
}

// Each field has few values or its whole range, so there are ties at every position, and keys that do not fit
// 64 bits.
std::vector<RecordKey> draw_records(size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_field = [&](unsigned field, unsigned bit_count) {
    return (seed >> field) % 2 == 0 ? random() % 3 : random() >> (64 - bit_count) >> random() % bit_count;
  };
  std::vector<RecordKey> records;
  while (records.size() < count) {
    const double amount = static_cast<double>(draw_field(0, 60)) / (random() % 2 == 0 ? 100 : 7);
    records.push_back({draw_field(1, 32), make_bucket_rule().get_amount_bucket(amount), draw_field(2, 61),
                       amount, draw_field(3, 32), std::string(random() % 3, 'a' + random() % 2),
                       random() % 4});
  }
  return records;
}

// The arguments are the record count and the seed.
std::string sort_records(TaskContext& context) {
  const auto [count, seed] = load_unaligned<std::array<uint64_t, 2>>(as_bytes(context.arguments).data());
  std::vector<RecordKey> expected = draw_records(count, seed);
  TransferSorter sorter(context, context.memory_bytes, uint64_t{1} << 32, make_bucket_rule());
  for (const auto& [account, bucket, time, amount, neighbor, attachment, flags] : expected)
    sorter.append_record({account, neighbor, {time, amount}, flags, Buffer(as_bytes(attachment))});
  std::vector<RecordKey> sorted;
  while (const TransferEntry* sorted_entry = sorter.read_entry()) {
    const TransferRecord record = sorted_entry->to_record();
    sorted.emplace_back(record.account, make_bucket_rule().get_amount_bucket(record.transfer.amount),
                        record.transfer.time, record.transfer.amount, record.neighbor,
                        as_text(record.attachment), record.flags);
  }
  std::ranges::sort(expected);
  EXPECT_TRUE(sorted == expected) << count << " records with the seed " << seed;
  EXPECT_EQ(sorter.read_entry(), nullptr);
  return {};
}

// Returns the spilled bytes.
uint64_t check_sort(uint64_t count, uint64_t seed, uint64_t memory_bytes) {
  constexpr TaskProgram kPrograms[] = {{"sort", sort_records}};
  MemoryBlobs blobs;
  PipelineRunner runner(kPrograms, blobs, {1, 1, memory_bytes, memory_bytes});
  runner.checks_determinism = false;
  const std::array arguments{count, seed};
  const TaskPlan task{.arguments = {reinterpret_cast<const char*>(arguments.data()), sizeof(arguments)}};
  runner.run_stages([&](std::span<const StageResults> stages) {
    return stages.empty() ? std::optional(StagePlan{.program = "sort", .tasks = {task}}) : std::nullopt;
  });
  return runner.counters.spilled_bytes;
}

TEST(TransferSorterTest, SortsInMemory) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    for (const uint64_t count : {0, 1, 3000}) EXPECT_EQ(check_sort(count, seed, 1 << 20), 0);
  }
}

// With three accounts, one group has all records. Otherwise the groups differ greatly in size.
TEST(TransferSorterTest, SortsSeveralGroups) {
  for (const uint64_t seed : {0, 2, 7, 15}) EXPECT_EQ(check_sort(70'000, seed, 4 << 20), 0);
  EXPECT_GT(check_sort(70'000, 15, 2 << 20), 0);
}

TEST(TransferSorterTest, MergesSpilledRuns) {
  for (uint64_t seed = 0; seed < 16; ++seed) EXPECT_GT(check_sort(3000, seed, 32 << 10), 0);
}

TEST(TransferSorterTest, MergesMoreRunsThanItKeepsOpen) { EXPECT_GT(check_sort(120'000, 7, 32 << 10), 0); }

}  // namespace
}  // namespace roundtrip
