#include "graph/value_group.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace roundtrip {
namespace {

Buffer encode_values(std::span<const uint32_t> values, bool is_ascending, uint32_t stale_value) {
  ValueGroup group;
  while (!group.is_full()) group.push_back(stale_value);
  group.clear();
  for (const uint32_t value : values) group.push_back(value);
  Buffer bytes(group.get_encoded_bytes_max(), stale_value);
  const uint8_t* end = is_ascending ? group.write_ascending(bytes.data()) : group.write_values(bytes.data());
  EXPECT_LE(end, bytes.end());
  bytes.resize(end - bytes.data());
  bytes.shrink_to_fit();
  return bytes;
}

TEST(ValueGroupTest, RestoresEverySizeAndWidthAndIgnoresStaleValues) {
  std::mt19937 random;
  for (unsigned width = 0; width <= 32; ++width) {
    for (size_t size = 1; size <= ValueGroup::kSizeMax; ++size) {
      std::vector<uint32_t> values(size);
      for (uint32_t& value : values) value = uint64_t{random()} >> (32 - width);
      for (const bool is_ascending : {false, true}) {
        if (is_ascending) std::ranges::sort(values);
        const Buffer bytes = encode_values(values, is_ascending, 0);
        ASSERT_EQ(as_text(bytes), as_text(encode_values(values, is_ascending, UINT32_MAX)));
        ByteReader reader(bytes);
        ValueGroup group;
        is_ascending ? group.read_ascending(reader) : group.read_values(reader);
        ASSERT_TRUE(std::ranges::equal(group, values)) << size << " values of " << width << " bits";
        ASSERT_TRUE(reader.is_at_end());
      }
    }
  }
}

TEST(ValueGroupTest, RefusesInvalidHeadersAndTruncatedFields) {
  for (const std::vector<uint8_t>& bytes : {std::vector<uint8_t>{129, 0}, {1, 33}, {1, 8, 0}}) {
    ByteReader reader(bytes);
    EXPECT_THROW(ValueGroup().read_values(reader), Error);
  }
}

}  // namespace
}  // namespace roundtrip
