// One execution of a task on a node.
#pragma once

#include "base/compute_pool.h"
#include "pipeline/chunk_reader.h"
#include "storage/blob_store.h"

namespace roundtrip {

// Behind TaskRuntime::get_shared_state.
struct SharedTaskState {
  std::mutex mutex;
  std::shared_ptr<const void> value;
};

class TaskExecution : private TaskRuntime, private BlobAccess {
 public:
  struct Services {
    ChunkService& chunks;
    const ChunkLocations& locations;
    BlobStore& blobs;
    ComputePool& pool;
    SharedTaskState& shared_state;
    std::filesystem::path spill_directory;  // the parent of the execution's own
    std::stop_token stop_token;
  };

  // `name` is unique within the run, and becomes part of the names of blobs. Does not block.
  TaskExecution(const RunTaskCommand& command, std::string name, Services services);

  // Waits for a compute slot. Throws what the program throws.
  TaskOutcome run_program(const TaskProgram& program);
  TaskChunks extract_chunks() { return std::move(chunks_); }

  const ChunkReader& get_reader() const { return reader_; }
  const WorkerCounters& get_counters() const { return counters_; }

 private:
  void read_chunks(uint32_t input_index, uint32_t destination, const ChunkVisitor& visit) override {
    reader_.read_chunks(input_index, destination, visit);
  }
  std::shared_ptr<const void> get_shared_state(
      const std::function<std::shared_ptr<const void>()>& create_state) override;
  size_t get_batch_bytes() const override { return command_.buffers().batch_bytes(); }
  void add_batch(uint32_t channel, ChunkBatch batch) override;

  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) override {
    blobs_->read_range(blob, offset, output);
  }
  void read_ranges(std::span<const RangeRead> reads) override { blobs_->read_ranges(reads); }
  std::unique_ptr<BlobWriter> create_blob(std::string_view name, BlobLifetime lifetime) override;

  const RunTaskCommand& command_;
  const std::string name_;
  const Services services_;
  const std::unique_ptr<AttemptBlobs> blobs_;
  ChunkReader reader_;
  WorkerCounters counters_;
  TaskChunks chunks_;
  TaskOutcome outcome_;
};

}  // namespace roundtrip
