#include "pipeline/chunk_writer.h"

#include <gtest/gtest.h>

#include "unit/support/memory_blobs.h"
#include "unit/support/pipeline_runner.h"

namespace roundtrip {
namespace {

constexpr uint32_t kTaskCount = 3;
constexpr uint32_t kRecordCount = 3000;

// Record 7 is larger than a batch.
std::string make_record(uint32_t producer, uint32_t index) {
  return fmt::format("{}:{}{};", producer, index, std::string(index == 7 ? 100000 : index % 50, 'x'));
}

std::string write_records(TaskContext& context) {
  ChunkWriter writer(context.runtime, 0, kTaskCount);
  for (uint32_t index = 0; index < kRecordCount; ++index) {
    writer.append_record(index % 2, as_bytes(make_record(context.task_index, index)));
  }
  writer.finish();
  return {};
}

std::string concatenate_records(TaskContext& context) {
  std::string text;
  context.runtime.read_chunks(0, context.task_index, [&](uint32_t producer, ByteSpan block) {
    EXPECT_TRUE(as_text(block).starts_with(fmt::format("{}:", producer)));
    EXPECT_TRUE(as_text(block).ends_with(';'));
    text += as_text(block);
  });
  return text;
}

TEST(ChunkWriterTest, DeliversWholeRecordsInProducerOrder) {
  const std::vector<TaskProgram> programs = {{"write", write_records}, {"read", concatenate_records}};
  const std::vector<TaskPlan> tasks(kTaskCount);
  const std::vector<std::optional<StagePlan>> stages = {
      StagePlan{.program = "write", .tasks = tasks},
      StagePlan{.program = "read", .inputs = {{.stage_index = 0}}, .tasks = tasks}, std::nullopt};
  MemoryBlobs blobs;
  const std::vector<StageResults> results =
      PipelineRunner(programs, blobs, {}).run_stages([&](auto finished) { return stages[finished.size()]; });

  StageResults expected(kTaskCount);
  for (uint32_t producer = 0; producer < kTaskCount; ++producer) {
    for (uint32_t index = 0; index < kRecordCount; ++index)
      expected[index % 2] += make_record(producer, index);
  }
  EXPECT_TRUE(results.back() == expected);
}

}  // namespace
}  // namespace roundtrip
