#include "results/column_codec.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "results/cycle_graph.h"
#include "unit/support/error_code.h"
#include "unit/support/instruction_sets.h"

namespace roundtrip {
namespace {

// Mixes new indexes, earlier ones, and ones that skip up to `jump_max` indexes.
Array<uint32_t> make_column(size_t size, uint32_t jump_max, bool has_lists) {
  std::mt19937 random(size);
  Array<uint32_t> values;
  for (uint64_t index_end = 0; values.size() < size;) {
    const std::array<uint64_t, 4> choices = {index_end, index_end, random() % (index_end + 1),
                                             index_end + random() % (jump_max + 1)};
    const uint64_t index = std::min<uint64_t>(choices[random() % choices.size()], 1U << 30);
    index_end = std::max(index_end, index + 1);
    values.push_back(index | (has_lists && random() % 2 == 0 ? kListEndFlag : 0));
  }
  return values;
}

TEST(ColumnCodecTest, DecodesWhatEachInstructionSetEncodes) {
  run_with_each_instruction_set([] {
    for (size_t size = 0; size < 200; ++size) {
      for (const uint32_t jump_max : {0U, 3U, 1U << 29}) {
        for (const bool has_lists : {false, true}) {
          const Array<uint32_t> values = make_column(size, jump_max, has_lists);
          Buffer bytes;
          encode_column(values, has_lists, bytes);
          ByteReader reader(bytes);
          ASSERT_TRUE(std::ranges::equal(decode_column(reader, has_lists, kListEndFlag), values))
              << size << " " << jump_max;
          ASSERT_TRUE(reader.is_at_end());
        }
      }
    }
  });
}

TEST(ColumnCodecTest, StoresANewIndexInOneBitAndChecksItsRange) {
  Array<uint32_t> values(120);
  std::iota(values.begin(), values.end(), 0);
  Buffer bytes;
  encode_column(values, false, bytes);
  EXPECT_EQ(bytes.size(), 1 + values.size() / 8);
  ByteReader reader(bytes);
  EXPECT_EQ(catch_error_code([&] { decode_column(reader, false, values.size() - 1); }), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace roundtrip
