#include "base/page_prefaulter.h"

#include <gtest/gtest.h>

#include "base/array.h"
#include "unit/support/wait_until.h"

// The sanitizers do not follow mremap.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
namespace roundtrip {
namespace {

class PagePrefaulterTest : public testing::Test {
 protected:
  PagePrefaulterTest() { allocator_.configure_cache(size_t{1} << 40, std::chrono::hours(1)); }

  void cache_pages(size_t huge_page_count) {
    void* const pages = allocator_.resize_mapping(nullptr, huge_page_count * kHugePageBytes);
    std::fill_n(static_cast<uint8_t*>(pages), huge_page_count * kHugePageBytes, 1);
    allocator_.resize_mapping(pages, 0);
  }

  PageAllocator allocator_;
  std::atomic<int> check_count_ = 0;
  PagePrefaulter prefaulter_{allocator_, [this] {
                               ++check_count_;
                               return false;
                             }};
};

TEST_F(PagePrefaulterTest, TouchesNoPageWhileTheCoresAreBusy) {
  prefaulter_.request_pages(size_t{1} << 40);
  wait_until([this] { return check_count_ > 2; });
  EXPECT_EQ(allocator_.get_cached_bytes(), 0);
}

TEST_F(PagePrefaulterTest, GrowsTheProcessToTheRequestedSize) {
  constexpr size_t kAddedBytes = 64 * kHugePageBytes;
  PagePrefaulter prefaulter(allocator_, [] { return true; }, SCHED_OTHER);
  prefaulter.request_pages(read_resident_bytes() + kAddedBytes);
  wait_until([&] { return !prefaulter.is_running(); });
  EXPECT_GE(allocator_.get_cached_bytes(), kAddedBytes / 2);
  EXPECT_LE(allocator_.get_cached_bytes(), kAddedBytes);
}

TEST_F(PagePrefaulterTest, EndsIfTheAllocatorEvictsItsPages) {
  allocator_.configure_cache(0, std::chrono::hours(1));
  PagePrefaulter prefaulter(allocator_, [] { return true; }, SCHED_OTHER);
  prefaulter.request_pages(read_resident_bytes() + 32 * kHugePageBytes);
  wait_until([&] { return !prefaulter.is_running(); });
  EXPECT_EQ(allocator_.get_cached_bytes(), 0);
}

TEST_F(PagePrefaulterTest, DonatesAsManyPagesAsAreWrittenDuringARequest) {
  cache_pages(4);
  prefaulter_.donate_pages(2 * kHugePageBytes);
  EXPECT_EQ(allocator_.get_cached_bytes(), 4 * kHugePageBytes);
  prefaulter_.request_pages(0);
  for (int count = 0; count < 5; ++count) prefaulter_.donate_pages(kHugePageBytes / 2);
  EXPECT_EQ(allocator_.get_cached_bytes(), 2 * kHugePageBytes);
}

}  // namespace
}  // namespace roundtrip
#endif
