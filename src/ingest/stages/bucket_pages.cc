#include "ingest/stages/bucket_pages.h"

#include <bit>

namespace roundtrip {
namespace {

constexpr size_t kPageBytesMin = 128;
constexpr size_t kPageBytesMax = 4 << 10;
// The open pages are half empty, so there is memory for several per bucket.
constexpr size_t kPagesPerBucketMin = 8;
// Memory is allocated as it is needed, because a reservation would take cached pages that it may never use.
constexpr size_t kSlabBytes = 2 * kHugePageBytes;

}  // namespace

BucketPages::BucketPages(size_t bucket_count, size_t memory_bytes, std::function<void()> release_pages)
    : memory_bytes_(memory_bytes),
      page_bytes_(std::clamp(std::bit_floor(memory_bytes / kPagesPerBucketMin / bucket_count), kPageBytesMin,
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

void BucketPages::clear() {
  std::ranges::fill(cursors_, Cursor());
  for (std::vector<ByteSpan>& pages : pages_) pages.clear();
  slabs_.clear();
  used_bytes_ = 0;
}

void BucketPages::start_page(size_t bucket, size_t record_bytes) {
  close_page(bucket);
  const size_t page_bytes = std::max(page_bytes_, record_bytes);
  // The padding also keeps the cursors out of each other's cache sets.
  const size_t padded_bytes = page_bytes + kArrayPaddingBytes;
  if (used_bytes_ + padded_bytes > memory_bytes_) release_pages_();
  if (slabs_.empty() || slabs_.back().size() + padded_bytes > slabs_.back().capacity())
    slabs_.emplace_back().reserve(std::clamp(memory_bytes_ - used_bytes_, padded_bytes, kSlabBytes));
  used_bytes_ += padded_bytes;
  uint8_t* page = slabs_.back().extend(padded_bytes);
  pages_[bucket].emplace_back(page, 0);
  cursors_[bucket] = {page, page + page_bytes};
}

void BucketPages::close_page(size_t bucket) {
  const uint8_t* end = std::exchange(cursors_[bucket], {}).position;
  if (end != nullptr) pages_[bucket].back() = {pages_[bucket].back().data(), end};
}

}  // namespace roundtrip
