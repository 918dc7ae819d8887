#include "cluster/memory_plan.h"

#include <algorithm>

#include "base/divider.h"

namespace roundtrip {
namespace {

// Resident code and libraries, thread stacks, and free memory that the allocator keeps.
constexpr uint64_t kFixedOverheadBytes = 40 * kMebibyte;
// One part in this many is for messages in flight, answers to peers' queries and the coordinator's state.
constexpr uint64_t kProportionalOverheadDivisor = 16;
constexpr uint64_t kBlobBufferBytes = 4 * kMebibyte;
// Exchange buffers take at most one part in this many of a share.
constexpr uint64_t kExchangeDivisor = 6;
constexpr uint64_t kExchangeBytesMin = kMebibyte;
// Gives batches of 170 KiB, next to which the cost per packet of a virtual network is small.
constexpr uint64_t kExchangeBytesPerMember = 3 * kMebibyte / 2;

constexpr uint64_t kTaskShareBytesMin = 32 * kMebibyte;
// Two ChunkWriters, and the batch that one of them is storing or that is being read from the disk.
constexpr uint64_t kBatchesPerTask = 3;
constexpr uint64_t kBatchDivisor = 24;
constexpr uint64_t kBatchBytesMax = 16 * kMebibyte;
// Per peer: one that is being visited, one in flight, and one that this node is sending.
constexpr uint64_t kRepliesPerPeer = 3;
constexpr uint64_t kReplyDivisor = 4;
constexpr uint64_t kReplyBytesMin = 32 << 10;
constexpr uint64_t kReplyBytesMax = 3 * kMebibyte;

uint64_t get_exchange_bytes_max(uint32_t group_size) {
  if (group_size == 1) return kExchangeBytesMin;
  return std::max(20 * kMebibyte, group_size * kExchangeBytesPerMember);
}

}  // namespace

uint64_t get_work_memory_bytes(uint64_t node_memory_bytes) {
  const uint64_t overhead_bytes =
      kFixedOverheadBytes + kApiMemoryBytes + node_memory_bytes / kProportionalOverheadDivisor;
  return node_memory_bytes - std::min(overhead_bytes, node_memory_bytes);
}

uint64_t find_node_memory_bytes(uint64_t work_memory_bytes) {
  uint64_t node_memory_bytes = divide_rounding_up(work_memory_bytes, kMebibyte) * kMebibyte;
  while (get_work_memory_bytes(node_memory_bytes) < work_memory_bytes) node_memory_bytes += 16 * kMebibyte;
  return node_memory_bytes;
}

WorkerShare divide_worker_share(uint64_t share_bytes, uint32_t group_size) {
  const uint64_t exchange_bytes =
      std::clamp(share_bytes / kExchangeDivisor, kExchangeBytesMin, get_exchange_bytes_max(group_size));
  return {exchange_bytes, share_bytes - std::min(exchange_bytes + kBlobBufferBytes, share_bytes)};
}

uint64_t get_worker_share_bytes(uint64_t program_bytes, uint32_t group_size) {
  const uint64_t other_bytes = program_bytes + kBlobBufferBytes;
  return other_bytes + std::clamp(other_bytes / (kExchangeDivisor - 1) + 1, kExchangeBytesMin,
                                  get_exchange_bytes_max(group_size));
}

TaskShare divide_task_memory(uint64_t work_memory_bytes, uint32_t slot_count, uint32_t node_count) {
  const uint64_t share_bytes =
      std::min(std::max(work_memory_bytes / 2 / kTasksPerComputeSlot / slot_count, kTaskShareBytesMin),
               work_memory_bytes);
  const uint64_t reply_count = kRepliesPerPeer * node_count;
  const uint64_t window_bytes = std::min(share_bytes / kReplyDivisor, reply_count * kReplyBytesMax);
  const uint64_t batch_bytes = std::min(share_bytes / kBatchDivisor, kBatchBytesMax);
  const uint64_t buffer_bytes = kBatchesPerTask * batch_bytes + window_bytes + kBlobBufferBytes;
  return {share_bytes - buffer_bytes, buffer_bytes, batch_bytes,
          std::max(window_bytes / reply_count, kReplyBytesMin)};
}

}  // namespace roundtrip
