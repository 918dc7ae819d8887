#include "cluster/component_cache.h"

#include <gmock/gmock.h>

#include "cluster/control_methods.h"
#include "unit/support/memory_blobs.h"

namespace roundtrip {
namespace {

class ComponentCacheTest : public testing::Test {
 protected:
  ComponentCacheTest() {
    cache.store_components(
        "job", std::make_shared<JobComponents>("id", ComponentTable(blobs, std::vector<BlobRef>(1))), 1, 0);
  }

  MemoryBlobs blobs;
  ComponentCache cache;
};

TEST_F(ComponentCacheTest, AnEntryEndsWithItsLeaseOrItsVersion) {
  EXPECT_NE(cache.find_components("job", 1, kJobNameLeaseSeconds - 0.1).components, nullptr);
  EXPECT_EQ(cache.find_components("job", 1, kJobNameLeaseSeconds).components, nullptr);
  EXPECT_EQ(cache.find_components("job", 2, 0).components, nullptr);
}

TEST_F(ComponentCacheTest, OnlyTheSameJobRenewsALease) {
  EXPECT_TRUE(cache.find_components("job", 1, 1).is_renewal_due);
  EXPECT_FALSE(cache.find_components("job", 1, 1).is_renewal_due);
  cache.renew_lease("job", "other id", 1);
  EXPECT_EQ(cache.find_components("job", 1, kJobNameLeaseSeconds).components, nullptr);
  cache.renew_lease("job", "id", 1);
  EXPECT_NE(cache.find_components("job", 1, kJobNameLeaseSeconds).components, nullptr);
}

}  // namespace
}  // namespace roundtrip
