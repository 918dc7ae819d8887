#include "base/array.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/page_allocator.h"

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

// The sanitizers keep every array on the heap, and add shadow memory.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST(ArrayTest, KeepsNoHugePageResidentBeyondItsEnd) {
  constexpr size_t kArrayCount = 16;
  constexpr size_t kArrayBytes = 2 * kHugePageBytes + 1;
  const size_t start_bytes = read_resident_bytes();
  std::vector<Array<uint8_t>> arrays(kArrayCount);
  for (Array<uint8_t>& array : arrays) array.assign(kArrayBytes, 1);
  EXPECT_LT(read_resident_bytes(), start_bytes + kArrayCount * (kArrayBytes + kHugePageBytes / 2));
}
#endif

}  // namespace
}  // namespace roundtrip
