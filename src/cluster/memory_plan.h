// The static division of `--node-memory`, on which the coordinator and the nodes agree:
//
//   node memory  = process overhead + work memory
//   work memory  = partitions in memory + one share per worker
//   worker share = exchange buffers + blob buffers + WorkerContext::memory_bytes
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

}  // namespace roundtrip
