// Runs the stages of a phase in one process, one task at a time.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "pipeline/task.h"
#include "unit/support/memory_blobs.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {

class PipelineRunner : private TaskRuntime, private BlobAccess {
 public:
  PipelineRunner(std::span<const TaskProgram> programs, MemoryBlobs& blobs, const PipelineShape& shape)
      : programs_(programs), blobs_(blobs), shape_(shape) {}

  // Throws what the planner or a task throws.
  std::vector<StageResults> run_stages(const StagePlanner& plan_stage) {
    std::vector<StageResults> results;
    outputs_.clear();
    while (std::optional<StagePlan> stage = plan_stage(results)) {
      stage_ = *std::move(stage);
      shared_state_.reset();
      results.emplace_back();
      outputs_.emplace_back();
      for (task_index_ = 0; task_index_ < stage_.tasks.size(); ++task_index_) {
        results.back().push_back(run_task());
        outputs_.back().push_back(std::move(output_));
        if (checks_determinism) check_second_execution();
      }
    }
    return results;
  }

  // Of all chunks that the tasks of a stage wrote to `channel`.
  uint64_t count_chunk_bytes(uint32_t stage_index, uint32_t channel) {
    uint64_t bytes = 0;
    for (Output& output : outputs_.at(stage_index)) {
      for (const ChunkBatch& batch : output[channel]) bytes += batch.bytes.size();
    }
    return bytes;
  }

  bool checks_determinism = true;  // runs every task twice
  size_t batch_bytes = 16 << 10;   // small, so that chunks have several blocks
  std::stop_source stop_source;
  WorkerCounters counters;  // of all executions

 private:
  using Output = std::map<uint32_t, std::vector<ChunkBatch>>;  // by channel

  std::string run_task() {
    const TaskPlan& task = stage_.tasks[task_index_];
    const auto program = std::ranges::find(programs_, stage_.program, &TaskProgram::name);
    check_invariant(program != programs_.end(), "the stage's program is listed");
    const std::string node_address = task.required_nodes.empty() ? "node" : task.required_nodes.front();
    for (uint64_t bytes = task.memory_bytes > 0 ? task.memory_bytes : shape_.task_memory_bytes;; bytes *= 2) {
      const TemporaryDirectory spill_directory;
      TaskContext context{{*this, std::min(bytes, shape_.task_memory_bytes_max), spill_directory.get_path(),
                           stop_source.get_token(), counters},
                          task_index_,
                          stage_.parameters,
                          task.arguments,
                          task.input_blobs,
                          node_address,
                          *this};
      output_.clear();
      ++execution_count;
      try {
        return program->run_task(context);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kOutOfMemory || bytes >= shape_.task_memory_bytes_max) throw;
      }
    }
  }

  void check_second_execution() {
    run_task();
    const auto get_bytes = [](const ChunkBatch& batch) { return as_text(batch.bytes); };
    for (const auto& [channel, batches] : outputs_.back().back()) {
      EXPECT_TRUE(std::ranges::equal(batches, output_[channel], {}, get_bytes, get_bytes))
          << stage_.program << " task " << task_index_ << " is not deterministic on channel " << channel;
    }
  }

  void read_chunks(uint32_t input_index, uint32_t destination, const ChunkVisitor& visit) override {
    const StageInput& input = stage_.inputs.at(input_index);
    std::vector<Output>& outputs = outputs_.at(input.stage_index);
    for (uint32_t producer = 0; producer < outputs.size(); ++producer) {
      if (input.producers == StageInput::Producers::kSameIndex && producer != task_index_) continue;
      for (const ChunkBatch& batch : outputs[producer][input.channel]) {
        const std::span<const uint32_t> offsets = batch.index.get_offsets(destination);
        for (size_t block = 0; block + 1 < offsets.size(); ++block) {
          visit(producer, {batch.bytes.data() + offsets[block], batch.bytes.data() + offsets[block + 1]});
        }
      }
    }
  }
  std::shared_ptr<const void> get_shared_state(
      const std::function<std::shared_ptr<const void>()>& create_state) override {
    if (!shared_state_) shared_state_ = create_state();
    return shared_state_;
  }
  size_t get_batch_bytes() const override { return batch_bytes; }
  void add_batch(uint32_t channel, ChunkBatch batch) override {
    output_[channel].push_back(std::move(batch));
  }

  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) override {
    blobs_.read_range(blob, offset, output);
  }
  std::unique_ptr<BlobWriter> create_blob(std::string_view name, BlobLifetime) override {
    return blobs_.create_placed_blob(fmt::format("{}-x{}", name, execution_count),
                                     stage_.tasks[task_index_].preferred_nodes);
  }

  std::span<const TaskProgram> programs_;
  MemoryBlobs& blobs_;
  PipelineShape shape_;
  std::vector<std::vector<Output>> outputs_;  // by stage and task
  StagePlan stage_;
  std::shared_ptr<const void> shared_state_;
  uint32_t task_index_ = 0;
  Output output_;
  // Over all runners, which may share `blobs_`.
  static inline uint64_t execution_count = 0;
};

}  // namespace roundtrip
