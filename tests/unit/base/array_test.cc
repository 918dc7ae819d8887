#include "base/array.h"

#include <gmock/gmock.h>

#include <numeric>

namespace roundtrip {
namespace {

TEST(ArrayTest, KeepsItsContentsBetweenTheHeapAndAMapping) {
  Array<uint32_t> values;
  for (uint32_t i = 0; i < 5'000'000; ++i) values.push_back(i);
  EXPECT_EQ(std::accumulate(values.begin(), values.end(), uint64_t{0}), uint64_t{5'000'000} * 4'999'999 / 2);
  values.resize(3);
  values.shrink_to_fit();
  EXPECT_EQ(std::vector(values.begin(), values.end()), (std::vector<uint32_t>{0, 1, 2}));
}

}  // namespace
}  // namespace roundtrip
