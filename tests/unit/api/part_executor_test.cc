#include "api/bulk/part_executor.h"

#include <gtest/gtest.h>

#include <condition_variable>
#include <latch>

#include "api/bulk/export_directory.h"
#include "base/page_allocator.h"
#include "cluster/memory_plan.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

constexpr unsigned kThreadCount = 4;

// Holds every read until `expected_reader_count` run at once, and then a little longer, so that any further
// reader is seen.
class ConcurrencyProbe : public BlobSource {
 public:
  explicit ConcurrencyProbe(unsigned expected_reader_count) : expected_reader_count_(expected_reader_count) {}

  void read_range(const BlobRef&, uint64_t, std::span<uint8_t>) override {
    std::unique_lock lock(mutex_);
    reader_count_max_ = std::max(reader_count_max_, ++reader_count_);
    reader_added_.notify_all();
    reader_added_.wait_for(lock, std::chrono::seconds(30),
                           [this] { return reader_count_max_ >= expected_reader_count_; });
    reader_added_.wait_for(lock, std::chrono::milliseconds(100),
                           [this] { return reader_count_max_ > expected_reader_count_; });
    --reader_count_;
    throw Error(ErrorCode::kUnavailable, "the probe has no data");
  }
  unsigned get_reader_count_max() const { return reader_count_max_; }

 private:
  const unsigned expected_reader_count_;
  std::mutex mutex_;
  std::condition_variable reader_added_;
  unsigned reader_count_ = 0;
  unsigned reader_count_max_ = 0;
};

void expect_concurrent_part_count(ReaderMemory* memory, unsigned expected_count,
                                  PartKind kind = PART_VERIFY_SEGMENTS) {
  ConcurrencyProbe blobs(expected_count);
  std::latch finished(kThreadCount);
  LocalPartExecutor executor(blobs, kThreadCount, memory);
  PartRequest request;
  request.set_kind(kind);
  if (kind == PART_SELECT_CYCLES) request.mutable_query()->add_accounts("a");
  request.add_inputs()->mutable_blob()->set_size(1);
  for (unsigned part = 0; part < kThreadCount; ++part) {
    executor.start_part({}, request, {},
                        [&](std::optional<Error>, const PartResult&) { finished.count_down(); });
  }
  finished.wait();
  EXPECT_EQ(blobs.get_reader_count_max(), expected_count);
}

TEST(LocalPartExecutorTest, RunsAsManyPartsAsTheMemoryAllows) {
  expect_concurrent_part_count(nullptr, kThreadCount);
  MemoryBudget work_memory(130 * kMebibyte, std::chrono::milliseconds(0));
  ReaderMemory memory(work_memory);
  expect_concurrent_part_count(&memory, 3);
  const MemoryBudget::Lease job_memory = work_memory.acquire_bytes(130 * kMebibyte, {});
  expect_concurrent_part_count(&memory, 1);
}

TEST(LocalPartExecutorTest, SearchesForAnAccountOnOneThreadBesideAJobAndAnExport) {
  MemoryBudget work_memory(130 * kMebibyte, std::chrono::milliseconds(0));
  ReaderMemory memory(work_memory);
  const MemoryBudget::Lease job_memory = work_memory.acquire_bytes(130 * kMebibyte, {});
  const ReaderMemory::Share export_share = memory.acquire_share();
  expect_concurrent_part_count(&memory, 1, PART_SELECT_CYCLES);
}

// The sanitizers replace the allocator.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// The global PageAllocator has a resident limit of 0, so this process is always short of memory.
TEST(LocalPartExecutorTest, ExportBesideAJobReleasesTheFreeHeapOfEarlierReaders) {
  constexpr size_t kHeapBytes = 64 * kMebibyte;
  constexpr size_t kBufferBytes = 32 << 10;
  MemoryBudget work_memory(130 * kMebibyte, std::chrono::milliseconds(0));
  ReaderMemory memory(work_memory);
  const MemoryBudget::Lease job_memory = work_memory.acquire_bytes(130 * kMebibyte, {});
  const TemporaryDirectory root;
  const ExportDirectory directory = ExportDirectory::claim_directory(root.get_path(), false);
  PartRequest request;
  request.set_kind(PART_EXPORT_COMPONENTS);
  request.set_directory(directory.get_location());
  request.set_claim(directory.get_claim());
  request.set_file_name("components/part-00000.csv");
  request.set_is_csv(true);
  MemoryBlobs blobs;
  std::latch finished(1);
  LocalPartExecutor executor(blobs, 1, &memory);

  std::vector buffers(kHeapBytes / kBufferBytes, std::vector<uint8_t>(kBufferBytes, 1));
  const size_t resident_bytes = read_resident_bytes();
  // The remaining buffers keep the heap from shrinking.
  for (size_t index = 0; index < buffers.size(); ++index) {
    if (index % 64 != 63) buffers[index] = std::vector<uint8_t>();
  }
  executor.start_part({}, request, {}, [&](const std::optional<Error>& error, const PartResult&) {
    EXPECT_FALSE(error);
    finished.count_down();
  });
  finished.wait();
  EXPECT_LT(read_resident_bytes(), resident_bytes - kHeapBytes / 2);
}
#endif

}  // namespace
}  // namespace roundtrip
