#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "search/query/query_format.h"
#include "search_fixture.h"

namespace roundtrip {
namespace {

TEST(BitPackingTest, RestoresEverySuffixAtEveryWidthOnEveryInstructionSet) {
  std::mt19937 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (uint8_t bit_count = 12; bit_count <= kUnpackedBitCount; bit_count += 2) {
      constexpr uint32_t kValueCount = 71;
      Array<uint32_t> values(kValueCount);
      for (uint32_t& value : values) value = random() >> (32 - bit_count);
      Buffer bytes;
      append_packed(values, bit_count, bytes);
      for (uint32_t first = 0; first < kValueCount; ++first) {
        PackedSpan fields{bytes.data(), kValueCount, bit_count};
        fields.take_prefix(first);
        Array<uint32_t> actual(fields.count);
        unpack_fields(fields, actual.data());
        EXPECT_TRUE(std::ranges::equal(actual, std::span(values).subspan(first)))
            << hwy::TargetName(target) << ", " << +bit_count << " bits, from field " << first;
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

// Passes each query and its answer through a function that may damage it.
class DamagingPartitions : public LocalPartitions, public LocalPartitions::Client {
 public:
  DamagingPartitions()
      : LocalPartitions({{1, 2}, {1, 3}, {3, 1}}, /*vertex_count=*/4, /*partition_count=*/2),
        LocalPartitions::Client(*this, /*local_index=*/0) {}

  void query_partitions(std::span<Buffer> queries, std::span<Buffer> answers,
                        const std::function<void()>& while_waiting) override {
    damage_query(queries[1]);
    LocalPartitions::Client::query_partitions(queries, answers, while_waiting);
    damage_answer(answers[1]);
  }
  uint64_t count_neighbors(uint32_t key) {
    std::vector<PartitionRows> rows(2);
    rows[1].requests[kForward].keys.push_back(key);
    GraphReader(*this, layout).fetch_rows(rows, {.min_vertex = 1}, /*bytes_max=*/1024);
    return rows[1].answers[kForward].neighbor_count;
  }

  std::function<void(Buffer&)> damage_query = [](Buffer&) {};
  std::function<void(Buffer&)> damage_answer = damage_query;
};

TEST(RowQueryTest, RejectsAKeyBeyondThePartition) {
  DamagingPartitions partitions;
  EXPECT_EQ(partitions.count_neighbors(0), 2);
  const std::array<uint32_t, 2> keys = {1, 2};
  EXPECT_NO_THROW(check_keys(partitions.layout, 1, std::span(keys).first(1)));
  EXPECT_THROW(check_keys(partitions.layout, 1, keys), Error);
}

TEST(RowQueryTest, RejectsTruncatedQueriesAndAnswers) {
  for (size_t missing_bytes = 1; missing_bytes < 16; ++missing_bytes) {
    for (const auto damage : {&DamagingPartitions::damage_query, &DamagingPartitions::damage_answer}) {
      DamagingPartitions partitions;
      partitions.*damage = [&](Buffer& bytes) { bytes.resize(bytes.size() - missing_bytes); };
      EXPECT_THROW(partitions.count_neighbors(0), Error) << missing_bytes;
    }
  }
}

TEST(RowQueryTest, RejectsRowEndsThatDoNotMatchTheCounts) {
  for (const uint8_t row_ends : {0b000, 0b010, 0b110, 0b1000}) {
    DamagingPartitions partitions;
    partitions.damage_answer = [&](Buffer& bytes) { bytes[bytes.size() - sizeof(uint64_t) - 1] = row_ends; };
    EXPECT_THROW(partitions.count_neighbors(0), Error) << +row_ends;
  }
}

}  // namespace
}  // namespace roundtrip
