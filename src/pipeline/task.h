// What a task sees of its node. A chunk is what one task writes to one channel for one destination.
//
// A task may run several times, also concurrently, and consumers mix the chunks of different executions. So
// its chunks, and its result apart from the BlobRefs in it, must be a function of its parameters, its
// arguments and its inputs. The coordinator compares the checksums of the executions.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "exchange/worker_context.h"
#include "pipeline/chunk_batch.h"
#include "pipeline/stage.h"

namespace roundtrip {

// `block` holds whole records. It is valid during the call, and followed by kArrayPaddingBytes readable
// bytes.
using ChunkVisitor = std::function<void(uint32_t producer, ByteSpan block)>;

class TaskRuntime {
 public:
  virtual ~TaskRuntime() = default;

  // Visits the chunks for `destination` of StagePlan::inputs[input_index]: by ascending producer, and each in
  // the order of writing. It fetches ahead within a fixed window, and releases the compute slot while it
  // waits. `visit` may write chunks. Any destination may be read, also repeatedly, at one message per
  // producing node.
  virtual void read_chunks(uint32_t input_index, uint32_t destination, const ChunkVisitor& visit) = 0;

  // Returns the object that this stage's tasks on this node share; the first caller creates it.
  virtual std::shared_ptr<const void> get_shared_state(
      const std::function<std::shared_ptr<const void>()>& create_state) = 0;

  // For ChunkWriter.
  virtual size_t get_batch_bytes() const = 0;
  virtual void add_batch(uint32_t channel, ChunkBatch batch) = 0;
};

// A blob's name must be unique within the phase, and only later phases can read the blob. `memory_bytes`
// excludes two ChunkWriters and one read_chunks. After kOutOfMemory the task runs again with twice as much,
// up to PipelineShape::task_memory_bytes_max.
struct TaskContext : WorkResources {
  uint32_t task_index;
  std::string_view parameters;
  std::string_view arguments;
  std::span<const BlobRef> input_blobs;  // TaskPlan::input_blobs with their current replicas
  std::string_view node_address;         // selects the copy of a node-local file
  TaskRuntime& runtime;
};

struct TaskProgram {
  std::string_view name;  // "PHASE.STAGE"
  // Returns a small result for the StagePlanner. kInvalidInput fails the job once another node has confirmed
  // it, or if no other node can run the task. After any other error the task runs again.
  std::string (*run_task)(TaskContext& context);
};

}  // namespace roundtrip
