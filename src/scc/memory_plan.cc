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
// The search for the core has two arrays of row offsets, two of labels, and the frontiers.
constexpr uint64_t kCoreBytesPerVertex = 26;
// Twice as many labels in a SetSender save about a bit each.
constexpr uint64_t kEdgesPerLabelMin = 2;
constexpr uint64_t kLabelCapacityMin = 1 << 16;
// Two sort keys, and Tarjan's state if every edge has its own vertex.
constexpr uint64_t kGatherBytesPerEdge = 48;
// Labeling holds an account up to four times: in the shard, a request, the best candidates and a reply.
constexpr uint64_t kLabelingBytesPerVertex = 72;
constexpr uint64_t kLabelingAccountCopyCount = 4;

// Leaves room for uneven ranges and the edges to the proxy.
uint64_t get_refinement_bytes_min(uint64_t account_count, uint64_t edge_count) {
  const uint64_t weight = edge_count + kEdgesPerRowWeight * account_count;
  return kFixedBytes + kPermanentBytesPerVertex * account_count +
         kBytesPerWeight * (weight + weight / 4 + account_count * 3 / 4 + (1 << 16));
}

uint64_t get_needed_bytes(const GraphShard& shard, uint64_t residual_edge_count) {
  return std::max(get_refinement_bytes_min(shard.account_count(), residual_edge_count),
                  kFixedBytes + kLabelingBytesPerVertex * shard.account_count() +
                      kLabelingAccountCopyCount * shard.accounts().size());
}

[[noreturn]] void throw_out_of_memory(uint64_t needed_bytes, uint64_t memory_bytes) {
  throw Error(ErrorCode::kOutOfMemory, "the SCC phase needs {} bytes for one worker, which has {}",
              needed_bytes, memory_bytes);
}

}  // namespace

// Refining half of the edges takes 5 bytes per edge, which the search for the core needs too.
uint64_t get_scc_memory_bytes_min(const GraphShard& shard) {
  return get_needed_bytes(shard, shard.edge_count() / 2);
}

uint64_t estimate_scc_memory_bytes(const GraphShard& shard) {
  return get_needed_bytes(shard, shard.edge_count());
}

SccMemoryPlan plan_scc_memory(const GraphShard& shard, uint64_t memory_bytes) {
  const uint64_t needed_bytes = get_scc_memory_bytes_min(shard);
  if (memory_bytes < needed_bytes) throw_out_of_memory(needed_bytes, memory_bytes);
  const uint64_t free_bytes = memory_bytes - kFixedBytes - kPermanentBytesPerVertex * shard.account_count();
  const uint64_t core_bytes =
      free_bytes - sizeof(Vertex) * shard.edge_count() - kCoreBytesPerVertex * shard.account_count();
  const uint64_t label_capacity =
      std::min(shard.edge_count() / kEdgesPerLabelMin + kLabelCapacityMin, core_bytes / 3 / sizeof(uint32_t));
  const uint64_t spare_bytes =
      memory_bytes -
      std::min(memory_bytes, get_refinement_bytes_min(shard.account_count(), shard.edge_count()));
  const uint64_t spare_fetch_bytes = spare_bytes / 8;
  const uint64_t graph_bytes = free_bytes - spare_fetch_bytes;
  return {.sample_bytes = std::min<uint64_t>(core_bytes - label_capacity * sizeof(uint32_t), UINT32_MAX),
          .label_capacity = label_capacity,
          .weight_capacity = std::min<uint64_t>(graph_bytes / kBytesPerWeight, UINT32_MAX),
          .gather_edge_capacity = graph_bytes / kGatherBytesPerEdge,
          .fetch_bytes = kFixedBytes / 4 + spare_fetch_bytes};
}

void check_weight_capacity(const SccMemoryPlan& plan, uint64_t weight, uint64_t memory_bytes) {
  if (weight <= plan.weight_capacity) return;
  throw_out_of_memory(memory_bytes + 2 * kBytesPerWeight * (weight - plan.weight_capacity), memory_bytes);
}

}  // namespace roundtrip
