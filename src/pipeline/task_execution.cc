#include "pipeline/task_execution.h"

#include "base/hash.h"
#include "base/scope_exit.h"

namespace roundtrip {
namespace {

// Adds the finished blob to a TaskOutcome.
class RecordingBlobWriter : public BlobWriter {
 public:
  RecordingBlobWriter(std::unique_ptr<BlobWriter> writer, TaskOutcome& outcome)
      : writer_(std::move(writer)), outcome_(outcome) {}

  void append(ByteSpan bytes) override { writer_->append(bytes); }
  void defer_sync() override { writer_->defer_sync(); }
  BlobRef finish() override {
    BlobRef blob = writer_->finish();
    *outcome_.add_blobs() = blob;
    return blob;
  }

 private:
  std::unique_ptr<BlobWriter> writer_;
  TaskOutcome& outcome_;
};

}  // namespace

TaskExecution::TaskExecution(const RunTaskCommand& command, std::string name, Services services)
    : command_(command),
      name_(std::move(name)),
      services_(std::move(services)),
      blobs_(services_.blobs.open_attempt(command.job_id() + "/" + command.run_id(), command.placement())),
      reader_(services_.chunks, command, services_.locations, services_.stop_token) {}

TaskOutcome TaskExecution::run_program(const TaskProgram& program) {
  const std::stop_callback abort_blobs(services_.stop_token, [this] { blobs_->abort(); });
  const std::filesystem::path spill_directory = services_.spill_directory / (command_.run_id() + "-" + name_);
  const ScopeExit remove_spill_directory([&] {
    std::error_code ignored;
    std::filesystem::remove_all(spill_directory, ignored);
  });
  const std::vector<BlobRef> input_blobs(command_.input_blobs().begin(), command_.input_blobs().end());
  TaskContext context{{*this, command_.memory_bytes(), spill_directory, services_.stop_token, counters_},
                      command_.task_index(),
                      command_.parameters(),
                      command_.arguments(),
                      input_blobs,
                      services_.chunks.get_transport().get_address(),
                      *this};
  const ComputePool::Slot slot(services_.pool);
  context.throw_if_cancelled();
  outcome_.set_result(program.run_task(context));
  outcome_.set_stage_id(command_.stage_id());
  outcome_.set_task_index(command_.task_index());
  for (const auto& [channel, batches] : chunks_) outcome_.add_channels(channel);
  return outcome_;
}

std::shared_ptr<const void> TaskExecution::get_shared_state(
    const std::function<std::shared_ptr<const void>()>& create_state) {
  SharedTaskState& state = services_.shared_state;
  std::unique_lock lock(state.mutex, std::try_to_lock);
  if (!lock) {
    // The creator may need this thread's slot.
    const ComputePool::BlockingScope blocking;
    lock.lock();
  }
  if (!state.value) state.value = create_state();
  return state.value;
}

void TaskExecution::add_batch(uint32_t channel, ChunkBatch batch) {
  std::vector<std::shared_ptr<StoredBatch>>& batches = chunks_[channel];
  // A reader may continue at a block index in the chunk of another execution, so the blocks must agree too.
  uint64_t seed = mix_bits(channel) + batches.size();
  for (const uint32_t first_block : batch.index.first_blocks) seed = mix_bits(seed) + first_block;
  for (const uint32_t offset : batch.index.block_offsets) seed = mix_bits(seed) + offset;
  outcome_.set_chunk_checksum(outcome_.chunk_checksum() + compute_checksum(batch.bytes, seed));
  batches.push_back(services_.chunks.get_store().store_batch(std::move(batch)));
}

std::unique_ptr<BlobWriter> TaskExecution::create_blob(std::string_view name, BlobLifetime lifetime) {
  return std::make_unique<RecordingBlobWriter>(
      blobs_->create_blob(fmt::format("{}.{}", name_, name), lifetime), outcome_);
}

}  // namespace roundtrip
