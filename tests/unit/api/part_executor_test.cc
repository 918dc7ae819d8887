#include "api/bulk/part_executor.h"

#include <gtest/gtest.h>

#include <condition_variable>
#include <latch>

#include "cluster/memory_plan.h"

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
  expect_concurrent_part_count(&memory, 1, PART_FIND_ACCOUNT_BLOCKS);
}

}  // namespace
}  // namespace roundtrip
