#include "index/block_counts.h"

#include <gtest/gtest.h>

#include <map>

#include "unit/results/random_block.h"

namespace roundtrip {
namespace {

uint8_t score_id(const std::string& id) { return 1 + compute_checksum(as_bytes(id)) % UINT8_MAX; }

TEST(BlockCountsTest, EqualThoseOfADirectEnumeration) {
  for (const BlockShape& shape : list_block_shapes()) {
    const RandomBlock block(shape);
    std::map<std::string, LengthCounts> expected;
    for (const Cycle& cycle : block.expected_cycles) {
      const uint8_t score = score_id(std::ranges::max(cycle, {}, score_id));
      for (const std::string& id : cycle) {
        uint64_t& cell = expected[id][cycle.size() - 1];
        cell = ((cell >> BlockCounts::kScoreBits) + 1) << BlockCounts::kScoreBits |
               std::max<uint8_t>(cell, score);
      }
    }
    BlockReader reader(block.bytes);
    std::vector<uint8_t> scores(reader.get_accounts().size());
    for (size_t index = 0; index < scores.size(); ++index)
      scores[index] = score_id(reader.get_accounts()[index].to_string());
    const BlockCounts counts(reader, kCycleLengthMax, scores);
    std::map<std::string, LengthCounts> actual;
    for (size_t index = 0; index < scores.size(); ++index) {
      if (LengthCounts cells; counts.read_cells(index, cells) != 0)
        actual[reader.get_accounts()[index].to_string()] = cells;
    }
    EXPECT_TRUE(actual == expected) << shape.head_depth << " " << shape.tail_depth;
  }
}

}  // namespace
}  // namespace roundtrip
