#include "exchange/spill_queue.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "unit/support/error_code.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/worker_group.h"

namespace roundtrip {
namespace {

uint64_t run_and_count_spilled_bytes(const std::function<void(WorkerContext&)>& program) {
  MemoryBlobs blobs;
  return run_worker_group({}, blobs, program).spilled_bytes;
}

std::string make_batch(uint64_t index) {
  return std::string(mix_bits(index) % (index % 10 == 0 ? 100000 : 300), static_cast<char>(index));
}

TEST(SpillQueue, KeepsOrderAcrossMemoryAndDisk) {
  for (const size_t memory_bytes : {size_t{0}, size_t{50000}, size_t{1} << 30}) {
    const uint64_t spilled_bytes = run_and_count_spilled_bytes([&](WorkerContext& context) {
      SpillQueue queue(context, memory_bytes);
      std::mt19937 random(1);
      uint64_t pushed_count = 0, popped_count = 0, size_bytes = 0;
      for (Buffer batch; popped_count < 2000;) {
        if (pushed_count < 2000 && random() % 2 == 0) {
          size_bytes += make_batch(pushed_count).size();
          queue.push_batch(as_bytes(make_batch(pushed_count++)));
        } else if (queue.try_pop_batch(batch)) {
          ASSERT_EQ(as_text(batch), make_batch(popped_count++));
          size_bytes -= batch.size();
        } else {
          ASSERT_EQ(popped_count, pushed_count);
        }
        ASSERT_EQ(queue.get_size_bytes(), size_bytes);
      }
      EXPECT_TRUE(std::filesystem::is_empty(context.spill_directory));
    });
    EXPECT_EQ(spilled_bytes > 0, memory_bytes < 1 << 30);
  }
}

TEST(SpillQueue, ReleasesDiskSpaceBeforeItIsEmpty) {
  run_and_count_spilled_bytes([](WorkerContext& context) {
    const auto count_files = [&] {
      return std::distance(std::filesystem::directory_iterator(context.spill_directory), {});
    };
    SpillQueue queue(context, 4096);
    Buffer batch(size_t{16} << 20, 7);
    for (int i = 0; i < 16; ++i) queue.push_batch(batch);
    queue.push_batch(as_bytes("last"));
    EXPECT_EQ(count_files(), 2);
    for (int i = 0; i < 16; ++i) ASSERT_TRUE(queue.try_pop_batch(batch));
    EXPECT_EQ(count_files(), 1);
    ASSERT_TRUE(queue.try_pop_batch(batch));
    EXPECT_EQ(as_text(batch), "last");
  });
}

TEST(SpillQueue, DetectsACorruptSizeOrBatch) {
  for (const int offset : {0, 7, 8, 20}) {
    run_and_count_spilled_bytes([&](WorkerContext& context) {
      SpillQueue queue(context, 0);
      queue.push_batch(as_bytes("a spilled batch"));
      const std::filesystem::path path = *std::filesystem::directory_iterator(context.spill_directory);
      std::fstream(path, std::ios::in | std::ios::out).seekp(offset).put(1);
      Buffer batch;
      EXPECT_EQ(catch_error_code([&] { queue.try_pop_batch(batch); }), ErrorCode::kCorrupt) << offset;
    });
  }
}

}  // namespace
}  // namespace roundtrip
