#include "pipeline/bucket_pages.h"

#include <bit>

namespace roundtrip {
namespace {

constexpr size_t kPageBytesMax = 4 << 10;
// The open pages are half empty, so there is memory for several per bucket.
constexpr size_t kPagesPerBucketMin = 8;
// Memory is allocated as it is needed, because a reservation would take cached pages that it may never use.
constexpr size_t kSlabBytes = 2 * kHugePageBytes;

}  // namespace

BucketPages::BucketPages(size_t bucket_count, size_t memory_bytes, std::function<void()> release_pages,
                         size_t page_bytes_min)
    : memory_bytes_(memory_bytes),
      page_bytes_(std::clamp(std::bit_floor(memory_bytes / kPagesPerBucketMin / bucket_count), page_bytes_min,
                             kPageBytesMax)),
      release_pages_(std::move(release_pages)),
      cursors_(bucket_count),
      pages_(bucket_count) {}

size_t BucketPages::get_bucket_count_max(size_t memory_bytes) {
  return std::max<size_t>(memory_bytes / kPagesPerBucketMin / kPageBytesMax, 1);
}

std::span<const ByteSpan> BucketPages::list_pages(size_t bucket) {
  close_page(bucket);
  return pages_[bucket];
}

void BucketPages::release_bucket(size_t bucket) {
  cursors_[bucket] = {};
  // The pages are parts of `slabs_`, which is not const.
  for (const ByteSpan page : pages_[bucket]) free_pages_.push_back(const_cast<uint8_t*>(page.data()));
  pages_[bucket].clear();
}

void BucketPages::clear() {
  std::ranges::fill(cursors_, Cursor());
  for (std::vector<ByteSpan>& pages : pages_) pages.clear();
  slabs_.clear();
  free_pages_.clear();
  allocated_bytes_ = 0;
}

uint8_t* BucketPages::allocate_page(size_t page_bytes) {
  if (!free_pages_.empty() && page_bytes == page_bytes_) {
    uint8_t* page = free_pages_.back();
    free_pages_.pop_back();
    return page;
  }
  // The padding also keeps the cursors out of each other's cache sets.
  const size_t padded_bytes = page_bytes + kArrayPaddingBytes;
  if (allocated_bytes_ + padded_bytes > memory_bytes_ && release_pages_) release_pages_();
  if (slabs_.empty() || slabs_.back().size() + padded_bytes > slabs_.back().capacity()) {
    const size_t remaining_bytes = memory_bytes_ - std::min(allocated_bytes_, memory_bytes_);
    slabs_.emplace_back().reserve(std::clamp(remaining_bytes, padded_bytes, kSlabBytes));
  }
  allocated_bytes_ += padded_bytes;
  return slabs_.back().extend(padded_bytes);
}

void BucketPages::start_page(size_t bucket, size_t record_bytes) {
  close_page(bucket);
  const size_t page_bytes = std::max(page_bytes_, record_bytes);
  uint8_t* page = allocate_page(page_bytes);
  pages_[bucket].emplace_back(page, 0);
  cursors_[bucket] = {page, page + page_bytes};
}

void BucketPages::close_page(size_t bucket) {
  const uint8_t* end = std::exchange(cursors_[bucket], {}).position;
  if (end != nullptr) pages_[bucket].back() = {pages_[bucket].back().data(), end};
}

}  // namespace roundtrip
