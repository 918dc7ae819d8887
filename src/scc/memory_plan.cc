#include "scc/memory_plan.h"

#include "graph/vertex.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

// Stream buffers, and the rounding of large arrays to huge pages.
constexpr uint64_t kFixedBytes = uint64_t{8} << 20;
// Representatives, in-degrees and flags.
constexpr uint64_t kPermanentBytesPerVertex = 10;
// An edge exists twice while rows are moved or concatenated.
constexpr uint64_t kBytesPerWeight = 8;
// While its row is built, a sampled edge is a key and a neighbor.
constexpr uint64_t kBytesPerSampledEdge = 12;
// Two sort keys, and Tarjan's state if every edge has its own vertex.
constexpr uint64_t kGatherBytesPerEdge = 48;
// Labeling holds an account up to four times: in the shard, a request, the best candidates and a reply.
constexpr uint64_t kLabelingBytesPerVertex = 72;
constexpr uint64_t kLabelingAccountCopyCount = 4;

// Leaves room for uneven ranges and the edges to the proxy.
uint64_t get_weight_capacity_min(const GraphShard& shard) {
  const uint64_t weight = shard.edge_count() + kEdgesPerRowWeight * shard.account_count();
  return weight + weight / 4 + shard.account_count() * 3 / 4 + (1 << 16);
}

uint64_t get_traversal_bytes_min(const GraphShard& shard) {
  return kFixedBytes + kPermanentBytesPerVertex * shard.account_count() +
         kBytesPerWeight * get_weight_capacity_min(shard);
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
  const uint64_t spare_fetch_bytes = spare_bytes / 8;
  const uint64_t graph_bytes =
      kBytesPerWeight * get_weight_capacity_min(shard) + spare_bytes - spare_fetch_bytes;
  // Beside the sample are the in-edges and two arrays of row offsets.
  const uint64_t sample_bytes =
      graph_bytes - sizeof(Vertex) * (shard.edge_count() + 2 * shard.account_count());
  return {.sample_capacity = std::min<uint64_t>(sample_bytes / kBytesPerSampledEdge, UINT32_MAX),
          .weight_capacity = std::min<uint64_t>(graph_bytes / kBytesPerWeight, UINT32_MAX),
          .gather_edge_capacity = graph_bytes / kGatherBytesPerEdge,
          .fetch_bytes = kFixedBytes / 4 + spare_fetch_bytes};
}

void check_weight_capacity(const SccMemoryPlan& plan, uint64_t weight, uint64_t memory_bytes) {
  if (weight <= plan.weight_capacity) return;
  throw_out_of_memory(memory_bytes + 2 * kBytesPerWeight * (weight - plan.weight_capacity), memory_bytes);
}

}  // namespace roundtrip
