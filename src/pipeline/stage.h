// How a phase describes itself to the coordinator: as a sequence of stages, each a set of deterministic
// tasks. See docs/pipeline.md.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "storage/blob.pb.h"

namespace roundtrip {

// The cluster for which a run was planned. It stays the same when nodes fail or join.
struct PipelineShape {
  uint32_t node_count = 1;
  uint32_t slot_count = 1;  // compute slots of all nodes together
  // Tasks of at most this much memory keep every slot busy, and leave half of the memory to chunks.
  uint64_t task_memory_bytes = 0;
  // What a task can have if it runs alone on its node, with all chunks on disk.
  uint64_t task_memory_bytes_max = 0;
};

// The task count for a stage that shuffles `record_count` records and needs `memory_bytes` over all its
// tasks: 1 for a tiny input, a few per slot for a large one, and more if PipelineShape::task_memory_bytes
// requires it.
uint32_t select_task_count(const PipelineShape& shape, uint64_t record_count, uint64_t memory_bytes);

// One output channel of an earlier stage.
struct StageInput {
  enum class Producers : uint8_t {
    kAll,
    kSameIndex,  // task i reads only from task i, and preferably runs on its node
  };

  uint32_t stage_index = 0;
  uint32_t channel = 0;
  Producers producers = Producers::kAll;
};

struct TaskPlan {
  // TaskContext::arguments. It must not depend on which nodes are up, so it contains no BlobRef.
  std::string arguments;
  // Committed blobs that the task reads. It preferably runs on a holder of the first.
  std::vector<BlobRef> input_blobs;
  // If not empty, only these nodes can run the task.
  std::vector<std::string> required_nodes;
  // In order of preference; overrides the preferences that follow from the inputs.
  std::vector<std::string> preferred_nodes;
  // The first TaskContext::memory_bytes; 0 for PipelineShape::task_memory_bytes.
  uint64_t memory_bytes = 0;
};

struct StagePlan {
  std::string program;     // a TaskProgram::name
  std::string parameters;  // TaskContext::parameters; sent with every task, and restricted like `arguments`
  std::vector<StageInput> inputs;
  std::vector<TaskPlan> tasks;  // started by descending `memory_bytes`, then in this order
  double progress_end = 1;      // the fraction of the phase that is done when this stage is
};

// What the tasks of one stage returned, by task index.
using StageResults = std::vector<std::string>;

// Returns stage `finished_stages.size()`, or nothing if the phase is complete. It is a pure function, which a
// later coordinator calls again, and it runs on the coordinator's thread. kUnavailable starts a new run, and
// any other Error fails the job.
using StagePlanner = std::function<std::optional<StagePlan>(std::span<const StageResults> finished_stages)>;

// Parses parameters, arguments or a result. Throws kCorrupt.
template <class Proto>
Proto parse_task_message(std::string_view bytes) {
  Proto message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw Error(ErrorCode::kCorrupt, "{} bytes are not a valid {}", bytes.size(),
                std::string(message.GetTypeName()));
  }
  return message;
}

template <class Proto>
std::vector<Proto> parse_stage_results(const StageResults& results) {
  std::vector<Proto> messages;
  for (const std::string& result : results) messages.push_back(parse_task_message<Proto>(result));
  return messages;
}

}  // namespace roundtrip
