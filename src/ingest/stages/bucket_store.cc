#include "ingest/stages/bucket_store.h"

#include <algorithm>

#include "base/compute_pool.h"
#include "storage/spill_file.h"

namespace roundtrip {
namespace {

// The memory for processing one bucket. The preferred minimum suffices if all its accounts are distinct.
constexpr double kWorkMemoryShare = 0.25;
constexpr size_t kPreferredWorkMemoryBytesMin = 8 << 20;
constexpr double kSegmentShareOfWorkMemory = 1.0 / 3;

// Adjacent pages are joined in the spill file, to about this size.
constexpr size_t kSpilledPageBytes = 64 << 10;

// The arrays of this many decoded records fit the second-level cache.
constexpr size_t kRecordsPerBucket = 8 << 10;
constexpr size_t kBucketCountMax = 1 << BucketStore::kBucketBits;
constexpr size_t kDecodedRecordBytes = 28;

size_t get_page_memory_bytes(const TaskContext& context) {
  return context.memory_bytes - BucketStore::get_work_memory_bytes(context);
}

}  // namespace

size_t BucketStore::get_work_memory_bytes(const TaskContext& context) {
  return std::clamp<size_t>(kPreferredWorkMemoryBytesMin, context.memory_bytes * kWorkMemoryShare,
                            context.memory_bytes / 2);
}

size_t BucketStore::get_unused_memory_bytes(const TaskContext& context) {
  return get_work_memory_bytes(context) * (1 - kSegmentShareOfWorkMemory);
}

uint64_t BucketStore::estimate_task_memory_bytes(uint64_t size_bytes) {
  return std::max<uint64_t>(
      size_bytes / (1 - kWorkMemoryShare),
      std::max(size_bytes, kPreferredWorkMemoryBytesMin) + kPreferredWorkMemoryBytesMin);
}

BucketStore::BucketStore(TaskContext& context, KeyCodec codec, uint64_t estimated_record_count)
    : context_(context),
      codec_(codec),
      bucket_count_(std::clamp<size_t>(
          estimated_record_count / kRecordsPerBucket, 1,
          std::min(kBucketCountMax, BucketPages::get_bucket_count_max(get_page_memory_bytes(context))))),
      pages_(bucket_count_, get_page_memory_bytes(context), [this] { spill_pages(); }),
      spilled_pages_(bucket_count_) {}

void BucketStore::spill_pages() {
  if (!spill_file_) spill_file_ = create_spill_file(context_.spill_directory / "buckets");
  Buffer joined;
  for (size_t bucket = 0; bucket < bucket_count_; ++bucket) {
    const std::span<const ByteSpan> pages = pages_.list_pages(bucket);
    for (const ByteSpan& page : pages) {
      joined.append(page);
      if (&page != &pages.back() && joined.size() < kSpilledPageBytes) continue;
      spill_file_->append(joined);
      spilled_pages_[bucket].push_back({spilled_bytes_, static_cast<uint32_t>(joined.size()),
                                        static_cast<uint32_t>(compute_checksum(joined))});
      spilled_bytes_ += joined.size();
      context_.counters.spilled_bytes += joined.size();
      joined.clear();
      ComputePool::run_pending_jobs();
    }
  }
  pages_.clear();
}

Buffer BucketStore::read_spilled_page(const SpilledPage& page) {
  Buffer bytes(page.size);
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
  indices_.clear();
  values_.clear();
  const std::vector<SpilledPage>& spilled_pages = spilled_pages_[bucket];
  const std::span<const ByteSpan> pages = pages_.list_pages(bucket);
  const size_t page_count = spilled_pages.size() + pages.size();
  const size_t record_count_max =
      get_work_memory_bytes(context_) * kSegmentShareOfWorkMemory / kDecodedRecordBytes;
  for (; page_index < page_count && indices_.size() <= record_count_max; ++page_index) {
    if (page_index < spilled_pages.size()) {
      const Buffer page = read_spilled_page(spilled_pages[page_index]);
      visit(page, page.data());
    } else {
      const size_t index = page_index - spilled_pages.size();
      visit(pages[index], pages[std::min(index + 1, pages.size() - 1)].data());
    }
  }
  return page_index == page_count;
}

}  // namespace roundtrip
