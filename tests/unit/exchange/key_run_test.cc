#include "exchange/key_run.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "base/sort.h"

namespace roundtrip {
namespace {

void expect_same_run(std::span<const uint32_t> keys, std::span<const uint32_t> sources) {
  Buffer run;
  append_run(keys, sources.data(), run);
  ByteReader reader(run);
  Array<uint32_t> decoded_keys;
  Array<uint32_t> decoded_sources;
  EXPECT_EQ(read_run(reader, &decoded_keys, &decoded_sources), keys.size());
  EXPECT_TRUE(reader.is_at_end());
  EXPECT_TRUE(std::ranges::equal(decoded_keys, keys));
  EXPECT_TRUE(std::ranges::equal(decoded_sources, sources));
  ByteReader truncated(ByteSpan(run).first(run.size() - 1));
  EXPECT_THROW(read_run(truncated, nullptr, nullptr), Error);
}

TEST(KeyRunTest, EncodesKeysOfEveryDensityOnEveryInstructionSet) {
  std::mt19937 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (unsigned index = 0; index < 32 * 12; ++index) {
      SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << " " << index);
      Array<uint32_t> keys(index < 32 ? kRunKeyCountMax : 1 + random() % (1U << index / 32));
      for (uint32_t& key : keys) key = UINT32_MAX - (random() >> index % 32);
      Array<uint32_t> unsorted{std::span<const uint32_t>(keys)};
      std::ranges::sort(keys);
      expect_same_run(keys, unsorted);
      sort_unique_keys(unsorted);
      EXPECT_TRUE(std::ranges::equal(unsorted, std::span(keys.begin(), std::ranges::unique(keys).begin())));
      expect_same_run(unsorted, {});
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace roundtrip
