// The memory accounting of streams, with clients that stall.
#include "api/server/cycle_stream.h"

#include <gmock/gmock.h>

#include <latch>
#include <thread>

#include "cluster/memory_plan.h"
#include "results/block_stream.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

constexpr uint64_t kWorkMemoryBytes = 100 * kMebibyte;  // one share

class CycleStreamTest : public testing::Test {
 protected:
  // Two segments of three blocks. Each block has 62,500 cycles, which are several chunks of text.
  CycleStreamTest() {
    for (size_t index = 0; index < 2; ++index) {
      SegmentBuilder builder;
      for (size_t start = 3 * index; start < 3 * index + 3; ++start) {
        builder.add_block({make_numbered_names(start, 1), make_numbered_names(1000, 250, "account"),
                           make_numbered_names(2000, 250)});
      }
      const auto writer = blobs.create_blob(fmt::format("segment-{}", index));
      writer->append(builder.get_bytes());
      *segments.emplace_back().mutable_blob() = writer->finish();
    }
  }

  std::string format_expected_text(const CycleTextOptions& options = {}) {
    std::string text;
    CycleFormatter formatter(options, [&](std::string_view lines) { text += lines; });
    for (const RangeSegment& segment : segments) {
      visit_blocks(blobs, segment.blob(), [&](ByteSpan block) { return formatter.add_block(block); });
    }
    return text;
  }

  // Calls `on_chunk` before the client accepts each chunk.
  std::string read_stream(const std::function<void()>& on_chunk, const CycleTextOptions& options = {}) {
    std::string text;
    const auto accept_chunk = [&](std::string_view lines) {
      on_chunk();
      text += lines;
    };
    PreemptibleWriter writer(memory, accept_chunk, /*time_slice=*/std::chrono::milliseconds(0));
    CycleStream stream(blobs, options, writer);
    stream.write_segments(segments);
    writer.finish();
    EXPECT_EQ(stream.get_cycle_count(), std::ranges::count(text, '\n'));
    return text;
  }

  MemoryBlobs blobs;
  std::vector<RangeSegment> segments;
  MemoryBudget work_memory{kWorkMemoryBytes};
  ReaderMemory memory{work_memory};
};

TEST_F(CycleStreamTest, HoldsWorkMemoryUntilAJobNeedsIt) {
  ReaderMemory::Share reserved_share = memory.acquire_share();
  bool is_first_chunk = true;
  const std::string text = read_stream([&] {
    if (!std::exchange(is_first_chunk, false)) return;
    EXPECT_EQ(work_memory.try_acquire_spare_bytes(kWorkMemoryBytes), nullptr);
    EXPECT_NO_THROW(work_memory.acquire_bytes(kWorkMemoryBytes, {}));
    reserved_share = {};
  });
  EXPECT_TRUE(text == format_expected_text());
}

// A part takes the only share during every chunk, so the stream restarts at every position.
TEST_F(CycleStreamTest, ResumesWithTheSameBytesAfterEachPreemption) {
  const MemoryBudget::Lease job_memory = work_memory.acquire_bytes(kWorkMemoryBytes, {});
  for (const uint64_t limit : {UINT64_MAX, uint64_t{0}, uint64_t{62'500}, uint64_t{100'000}}) {
    const CycleTextOptions options{.cycle_count_max = limit};
    EXPECT_TRUE(read_stream([&] { memory.acquire_share(); }, options) == format_expected_text(options))
        << limit;
  }
}

// No client accepts its first chunk before all have one, and there is only the reserved share.
TEST_F(CycleStreamTest, ServesOtherStreamsWhileClientsStall) {
  constexpr ptrdiff_t kClientCount = 4;
  const MemoryBudget::Lease job_memory = work_memory.acquire_bytes(kWorkMemoryBytes, {});
  const std::string expected = format_expected_text();
  std::latch all_started(kClientCount);
  std::array<std::jthread, kClientCount> clients;
  for (std::jthread& client : clients) {
    client = std::jthread([&] {
      std::once_flag first_chunk;
      EXPECT_TRUE(read_stream([&] { std::call_once(first_chunk, [&] { all_started.arrive_and_wait(); }); }) ==
                  expected);
    });
  }
}

TEST_F(CycleStreamTest, WritesNothingWithoutAShare) {
  const MemoryBudget::Lease job_memory = work_memory.acquire_bytes(kWorkMemoryBytes, {});
  ReaderMemory::Share share = memory.acquire_share();
  std::atomic<bool> has_chunk = false;
  const std::jthread client([&] { read_stream([&] { has_chunk = true; }); });
  while (memory.get_waiter_count() == 0 && !has_chunk) std::this_thread::yield();
  EXPECT_FALSE(has_chunk);
  share = {};
}

TEST_F(CycleStreamTest, ReturnsItsShareWhenTheClientDisconnects) {
  const ReaderMemory::Share reserved_share = memory.acquire_share();
  EXPECT_THAT([&] { read_stream([] { throw Error(ErrorCode::kUnavailable, "the client disconnected"); }); },
              throws_error(ErrorCode::kUnavailable, "disconnected"));
  EXPECT_NE(work_memory.try_acquire_spare_bytes(kWorkMemoryBytes), nullptr);
}

}  // namespace
}  // namespace roundtrip
