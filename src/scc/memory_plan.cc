#include "scc/memory_plan.h"

#include "scc/scc.h"

namespace roundtrip {
namespace {

// Stream buffers, and the rounding of large arrays to huge pages.
constexpr uint64_t kFixedBytes = uint64_t{8} << 20;
// Representatives, in-degrees, two row offsets, two labels, four frontiers and flags.
constexpr uint64_t kTraversalBytesPerVertex = 52;
// A neighbor in each direction.
constexpr uint64_t kBytesPerEdge = 8;
// Two sort keys, and Tarjan's state if every edge has its own vertex.
constexpr uint64_t kGatherBytesPerEdge = 48;
// Labeling holds an account up to four times: in the shard, a request, the best candidates and a reply.
constexpr uint64_t kLabelingBytesPerVertex = 72;
constexpr uint64_t kLabelingAccountCopyCount = 4;

// Leaves room for uneven out-degrees, the edges to the proxy, and shortcuts.
uint64_t get_edge_capacity_min(const GraphShard& shard) {
  return shard.edge_count() + shard.edge_count() / 4 + 3 * shard.account_count() + (1 << 16);
}

uint64_t get_traversal_bytes_min(const GraphShard& shard) {
  return kFixedBytes + kTraversalBytesPerVertex * shard.account_count() +
         kBytesPerEdge * get_edge_capacity_min(shard);
}

[[noreturn]] void throw_out_of_memory(uint64_t needed_bytes, uint64_t memory_bytes) {
  throw Error(ErrorCode::kOutOfMemory, "the SCC phase needs {} bytes for one worker, which has {}",
              needed_bytes, memory_bytes);
}

}  // namespace

uint64_t estimate_scc_memory_bytes(const GraphShard& shard) {
  return std::max(get_traversal_bytes_min(shard), kFixedBytes +
                                                      kLabelingBytesPerVertex * shard.account_count() +
                                                      kLabelingAccountCopyCount * shard.accounts().size());
}

SccMemoryPlan plan_scc_memory(const GraphShard& shard, uint64_t memory_bytes) {
  const uint64_t needed_bytes = estimate_scc_memory_bytes(shard);
  if (memory_bytes < needed_bytes) throw_out_of_memory(needed_bytes, memory_bytes);
  const uint64_t spare_bytes = memory_bytes - get_traversal_bytes_min(shard);
  const uint64_t edge_capacity =
      std::min<uint64_t>(get_edge_capacity_min(shard) + spare_bytes / 2 / kBytesPerEdge, UINT32_MAX);
  return {.edge_capacity = edge_capacity,
          .queue_bytes = spare_bytes / 8 * 3,
          .history_bytes = spare_bytes / 8,
          .gather_edge_capacity = edge_capacity * kBytesPerEdge / kGatherBytesPerEdge};
}

void check_edge_capacity(const SccMemoryPlan& plan, uint64_t edge_count, uint64_t memory_bytes) {
  if (edge_count <= plan.edge_capacity) return;
  throw_out_of_memory(memory_bytes + 2 * kBytesPerEdge * (edge_count - plan.edge_capacity + 1), memory_bytes);
}

}  // namespace roundtrip
