// The static division of `--node-memory`, on which the coordinator and the nodes agree:
//
//   node memory  = process overhead + work memory
//   work memory  = partitions in memory + one share per worker
//   worker share = exchange buffers + blob buffers + WorkerContext::memory_bytes
//
// In ingest and partition, the work memory holds the shares of the running tasks, and chunks in the rest.
#pragma once

#include <cstdint>

namespace roundtrip {

inline constexpr uint64_t kMebibyte = uint64_t{1} << 20;

// Of the process overhead, this much is for the API: its connections, and one share of ReaderMemory.
inline constexpr uint64_t kApiMemoryBytes = 16 * kMebibyte;

uint64_t get_work_memory_bytes(uint64_t node_memory_bytes);
// Its inverse, rounded up to whole mebibytes.
uint64_t find_node_memory_bytes(uint64_t work_memory_bytes);

struct WorkerShare {
  uint64_t exchange_bytes = 0;
  uint64_t program_bytes = 0;
};

WorkerShare divide_worker_share(uint64_t share_bytes, uint32_t group_size);
// A share of which divide_worker_share leaves at least `program_bytes` for the program.
uint64_t get_worker_share_bytes(uint64_t program_bytes, uint32_t group_size);

// One computes while the other waits for the network or the disk.
inline constexpr uint32_t kTasksPerComputeSlot = 2;

// A task that has all of the work memory runs alone, with no chunks in memory. Before its input file is
// refused, it gets this much of the process overhead too.
inline constexpr uint64_t kSoleTaskExtraBytes = 16 * kMebibyte;

struct TaskShare {
  uint64_t program_bytes = 0;
  uint64_t buffer_bytes = 0;
  // See TaskBuffers.
  uint64_t batch_bytes = 0;
  uint64_t reply_bytes = 0;
};

// The share with which the tasks of `slot_count` slots take about half of a node's work memory.
TaskShare divide_task_memory(uint64_t work_memory_bytes, uint32_t slot_count, uint32_t node_count);

}  // namespace roundtrip
