#include "pipeline/chunk_reader.h"

#include <gmock/gmock.h>

#include <deque>
#include <fstream>

#include "pipeline/chunk_writer.h"
#include "pipeline/saved_outputs.h"
#include "unit/support/error_code.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

constexpr uint64_t kStageId = 7;
constexpr uint32_t kProducerCount = 7;
constexpr uint32_t kDestinationCount = 3;
constexpr uint32_t kValueCount = 30000;
constexpr size_t kBatchBytes = 32 << 10;

struct TestNode : TaskRuntime {
  ~TestNode() override { transport.stop(); }

  // Value i goes to the destination i % kDestinationCount.
  void produce_chunks(uint32_t producer) {
    ChunkWriter writer(*this, 0, kDestinationCount);
    for (uint32_t index = 0; index < kValueCount; ++index) {
      const uint32_t value = producer * kValueCount + index;
      writer.append_values(index % kDestinationCount, std::span(&value, 1));
    }
    writer.finish();
    TaskOutput output{.chunks = chunks};
    output.outcome.set_task_index(producer);
    save_task_output(directory.get_path() / "run", output);
    store.publish_chunks(kStageId, producer, std::exchange(chunks, {}));
  }

  std::shared_ptr<void> try_acquire_memory(uint64_t bytes) {
    if (bytes > free_bytes) return nullptr;
    free_bytes -= bytes;
    return {this, [bytes](TestNode* node) { node->free_bytes += bytes; }};
  }

  void read_chunks(uint32_t, uint32_t, const ChunkVisitor&) override {}
  std::shared_ptr<const void> get_shared_state(const std::function<std::shared_ptr<const void>()>&) override {
    return nullptr;
  }
  size_t get_batch_bytes() const override { return kBatchBytes; }
  void add_batch(uint32_t channel, ChunkBatch batch) override {
    chunks[channel].push_back(store.store_batch(std::move(batch)));
  }

  std::atomic<uint64_t> free_bytes = uint64_t{1} << 30;
  TemporaryDirectory directory;
  Transport transport{{.cluster_secret = "secret"}};
  ChunkStore store{directory.get_path(), std::bind_front(&TestNode::try_acquire_memory, this)};
  ChunkService service{transport, store};
  TaskChunks chunks;
};

class ChunkReaderTest : public testing::Test {
 protected:
  // The producers take turns on `nodes`, of which the first also reads.
  void produce_stage() {
    command.mutable_buffers()->set_reply_bytes(20000);
    TaskInput& input = *command.add_inputs();
    input.set_stage_id(kStageId);
    for (TestNode& node : nodes) input.add_sources()->set_node(node.transport.get_address());
    for (uint32_t producer = 0; producer < kProducerCount; ++producer) {
      nodes[producer % nodes.size()].produce_chunks(producer);
      input.mutable_sources(static_cast<int>(producer % nodes.size()))->add_producers(producer);
    }
  }

  void expect_values(uint32_t destination) {
    std::vector<uint32_t> values;
    reader.read_chunks(0, destination, [&](uint32_t producer, ByteSpan block) {
      for (ByteReader bytes(block); !bytes.is_at_end();) values.push_back(bytes.read_value<uint32_t>());
      EXPECT_EQ(values.back() / kValueCount, producer);
    });
    std::vector<uint32_t> expected;
    for (uint32_t value = destination; value < kProducerCount * kValueCount; value += kDestinationCount)
      expected.push_back(value);
    EXPECT_TRUE(values == expected);
  }

  void expect_failed_source(TestNode& node) {
    EXPECT_EQ(catch_error_code([&] { expect_values(0); }), ErrorCode::kUnavailable);
    EXPECT_EQ(reader.get_failed_source(), node.transport.get_address());
  }

  std::deque<TestNode> nodes{3};
  RunTaskCommand command;
  ChunkReader reader{nodes[0].service, command, {}};
};

TEST_F(ChunkReaderTest, MergesLocalAndRemoteChunksByProducer) {
  produce_stage();
  for (uint32_t destination = 0; destination < kDestinationCount; ++destination) expect_values(destination);
  EXPECT_EQ(nodes[0].store.get_spilled_bytes(), 0);
}

TEST_F(ChunkReaderTest, ReadsChunksThatExceedTheMemoryFromTheDisk) {
  nodes[0].free_bytes = nodes[1].free_bytes = 3 * kBatchBytes;
  nodes[2].free_bytes = 0;
  produce_stage();
  expect_values(1);
  for (TestNode& node : nodes) EXPECT_GT(node.store.get_spilled_bytes(), kValueCount * sizeof(uint32_t));
  nodes[0].store.extract_stage(kStageId);
  EXPECT_EQ(nodes[0].free_bytes, 3 * kBatchBytes);
}

TEST_F(ChunkReaderTest, NamesASourceWhoseSpillFileIsCorrupt) {
  nodes[1].free_bytes = 0;
  produce_stage();
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code ignored;
    if (std::filesystem::read_symlink(descriptor, ignored).parent_path() == nodes[1].directory.get_path()) {
      std::fstream(descriptor.path()) << "corrupt";
    }
  }
  expect_failed_source(nodes[1]);
}

TEST_F(ChunkReaderTest, ReadsSavedOutputs) {
  nodes[1].free_bytes = 3 * kBatchBytes;
  produce_stage();
  for (TestNode& node : nodes) {
    node.store.extract_stage(kStageId);
    for (const TaskOutput& output : load_task_outputs(node.directory.get_path() / "run")) {
      node.store.publish_chunks(kStageId, output.outcome.task_index(), output.chunks);
    }
  }
  expect_values(1);
}

TEST_F(ChunkReaderTest, LoadsNoTruncatedOutput) {
  produce_stage();
  const std::filesystem::path run_directory = nodes[0].directory.get_path() / "run";
  const size_t output_count = load_task_outputs(run_directory).size();
  const std::filesystem::directory_entry file = *std::filesystem::directory_iterator(run_directory);
  for (const uintmax_t size : {file.file_size() - 1, file.file_size() / 2, uintmax_t{0}}) {
    std::filesystem::resize_file(file, size);
    EXPECT_EQ(load_task_outputs(run_directory).size(), output_count - 1);
  }
}

TEST_F(ChunkReaderTest, NamesASourceThatHasLostItsChunks) {
  produce_stage();
  nodes[2].store.extract_stage(kStageId);
  expect_failed_source(nodes[2]);
}

TEST_F(ChunkReaderTest, NamesASourceThatAnotherNodeCannotReachEither) {
  produce_stage();
  expect_values(0);
  nodes[2].transport.stop();
  expect_failed_source(nodes[2]);
}

TEST_F(ChunkReaderTest, BlamesNoUnreachableSourceWithoutAConfirmation) {
  nodes.pop_back();
  produce_stage();
  nodes[1].transport.stop();
  EXPECT_EQ(catch_error_code([&] { expect_values(0); }), ErrorCode::kUnavailable);
  EXPECT_EQ(reader.get_failed_source(), "");
}

}  // namespace
}  // namespace roundtrip
