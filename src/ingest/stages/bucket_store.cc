#include "ingest/stages/bucket_store.h"

#include <algorithm>

#include "base/compute_pool.h"

namespace roundtrip {
namespace {

// The memory for processing one bucket. The preferred minimum suffices if all its accounts are distinct.
constexpr double kWorkMemoryShare = 0.25;
constexpr size_t kPreferredWorkMemoryBytesMin = 8 << 20;
constexpr double kSegmentShareOfWorkMemory = 1.0 / 3;

constexpr size_t kPageBytes = 8 << 10;
// The padding also keeps the cursors out of each other's cache sets.
constexpr size_t kPaddedPageBytes = kPageBytes + kArrayPaddingBytes;
// The open pages are half empty, so the arena has several per bucket.
constexpr size_t kPagesPerBucketMin = 4;
// Adjacent pages are joined in the spill file, up to this size.
constexpr size_t kSpilledPageBytesMax = 64 << 10;

// The arrays of this many decoded records fit the second-level cache.
constexpr size_t kRecordsPerBucket = 8 << 10;
constexpr size_t kBucketCountMax = 2048;
constexpr size_t kDecodedRecordBytes = 24;

size_t get_work_memory_bytes(const TaskContext& context) {
  return std::clamp<size_t>(kPreferredWorkMemoryBytesMin, context.memory_bytes * kWorkMemoryShare,
                            context.memory_bytes / 2);
}

}  // namespace

size_t BucketStore::get_unused_memory_bytes(const TaskContext& context) {
  return get_work_memory_bytes(context) * (1 - kSegmentShareOfWorkMemory);
}

uint64_t BucketStore::estimate_task_memory_bytes(uint64_t size_bytes) {
  return std::max<uint64_t>(
      size_bytes / (1 - kWorkMemoryShare),
      std::max(size_bytes, kPreferredWorkMemoryBytesMin) + kPreferredWorkMemoryBytesMin);
}

BucketStore::BucketStore(TaskContext& context, uint64_t estimated_record_count) : context_(context) {
  const size_t page_count = std::max(
      (context.memory_bytes - get_work_memory_bytes(context)) / kPaddedPageBytes, kPagesPerBucketMin);
  bucket_count_ = std::clamp<size_t>(estimated_record_count / kRecordsPerBucket, 1,
                                     std::min(kBucketCountMax, page_count / kPagesPerBucketMin));
  arena_.reserve(page_count * kPaddedPageBytes);
  cursors_.resize(bucket_count_);
  buckets_.resize(bucket_count_);
}

void BucketStore::start_page(size_t bucket) {
  close_page(bucket);
  if (arena_.size() == arena_.capacity()) spill_pages();
  uint8_t* page = arena_.extend(kPaddedPageBytes);
  cursors_[bucket] = {page, page + kPageBytes};
}

void BucketStore::close_page(size_t bucket) {
  const Cursor cursor = std::exchange(cursors_[bucket], {});
  if (cursor.position != nullptr)
    buckets_[bucket].pages.emplace_back(cursor.limit - kPageBytes, cursor.position);
}

void BucketStore::spill_pages() {
  if (!spill_file_) spill_file_ = get_posix_file_system().create_file(context_.spill_directory / "buckets");
  Buffer joined;
  for (size_t bucket = 0; bucket < bucket_count_; ++bucket) {
    close_page(bucket);
    auto& [spilled_pages, pages] = buckets_[bucket];
    for (const ByteSpan& page : pages) {
      joined.append(page);
      if (&page != &pages.back() && joined.size() + kPageBytes <= kSpilledPageBytesMax) continue;
      spill_file_->append(joined);
      spilled_pages.push_back({spilled_bytes_, static_cast<uint32_t>(joined.size()),
                               static_cast<uint32_t>(compute_checksum(joined))});
      spilled_bytes_ += joined.size();
      context_.counters.spilled_bytes += joined.size();
      joined.clear();
      ComputePool::run_pending_jobs();
    }
    pages.clear();
  }
  arena_.clear();
}

ByteSpan BucketStore::read_spilled_page(const SpilledPage& page) {
  Buffer& bytes = segment_pages_.emplace_back(page.size);
  spill_file_->read_at(page.offset, bytes);
  if (static_cast<uint32_t>(compute_checksum(bytes)) != page.checksum) {
    throw Error(ErrorCode::kCorrupt, "the page at offset {} of the spill file in {} fails its checksum",
                page.offset, context_.spill_directory.string());
  }
  return bytes;
}

bool BucketStore::read_segment(size_t bucket, size_t& page_index, const PageVisitor& visit) {
  context_.throw_if_cancelled();
  ComputePool::run_pending_jobs();
  close_page(bucket);
  segment_pages_.clear();
  const auto& [spilled_pages, pages] = buckets_[bucket];
  const size_t page_count = spilled_pages.size() + pages.size();
  const auto memory_bytes = static_cast<size_t>(get_work_memory_bytes(context_) * kSegmentShareOfWorkMemory);
  for (size_t used_bytes = 0; page_index < page_count && used_bytes <= memory_bytes; ++page_index) {
    const bool is_spilled = page_index < spilled_pages.size();
    const ByteSpan page =
        is_spilled ? read_spilled_page(spilled_pages[page_index]) : pages[page_index - spilled_pages.size()];
    const bool has_next = !is_spilled && page_index + 1 < page_count;
    const uint8_t* next_page = has_next ? pages[page_index + 1 - spilled_pages.size()].data() : page.data();
    used_bytes += visit(page, next_page) * kDecodedRecordBytes + (is_spilled ? page.size() : 0);
  }
  return page_index == page_count;
}

}  // namespace roundtrip
