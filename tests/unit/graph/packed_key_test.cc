#include "graph/packed_key.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace roundtrip {
namespace {

// A third of the keys share one high half, as the edges into a hub do.
TEST(PackedKeyTest, SortsByTheHighHalfAtEverySizeAndRange) {
  std::mt19937_64 random(1);
  for (const size_t size : {0, 1, 100, 5000, 150'000}) {
    for (const unsigned bit_count : {0, 1, 9, 22, 23, 32}) {
      std::vector<uint64_t> expected(size);
      for (uint64_t& key : expected)
        key =
            pack_key(UINT32_MAX - (random() % 3 == 0 ? 77 : random()) % (uint64_t{1} << bit_count), random());
      std::vector<uint64_t> keys = expected;
      sort_by_high_half(keys);
      EXPECT_TRUE(std::ranges::is_sorted(keys, {}, get_high_half)) << size << " " << bit_count;
      std::ranges::sort(keys);
      std::ranges::sort(expected);
      EXPECT_TRUE(keys == expected) << size << " " << bit_count;
    }
  }
}

}  // namespace
}  // namespace roundtrip
