#include "api/server/lookup_cache.h"

#include <gtest/gtest.h>

namespace roundtrip {
namespace {

const Component kComponent = {"label", 2};

TEST(LookupCacheTest, KeepsJobsApart) {
  LookupCache cache(2);
  cache.store_answer("1", "23", kComponent);
  EXPECT_EQ(cache.find_answer("1", "23"), kComponent);
  EXPECT_EQ(cache.find_answer("2", "23"), std::nullopt);
  EXPECT_EQ(cache.find_answer("12", "3"), std::nullopt);
}

TEST(LookupCacheTest, EvictsOnlyAnswersThatAreNotRequested) {
  LookupCache cache(3);
  for (const char* account : {"frequent", "rare"}) cache.store_answer("job", account, kComponent);
  for (int index = 0; index < 20; ++index) {
    cache.store_answer("job", std::to_string(index), {});
    EXPECT_EQ(cache.find_answer("job", "frequent"), kComponent);
  }
  EXPECT_EQ(cache.find_answer("job", "rare"), std::nullopt);
}

}  // namespace
}  // namespace roundtrip
