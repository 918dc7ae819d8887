#include "cluster/coordinator/phases/memory_prefault.h"

#include <algorithm>

#include "cluster/memory_plan.h"
#include "ingest/row_estimator.h"

namespace roundtrip {
namespace {

// The peak resident size, and the page cache of the blobs that a node stores.
constexpr uint64_t kIngestBytesPerRow = 40;
constexpr uint64_t kGraphBytesPerEdge = 80;
// A node whose share is smaller gets no command, because its page faults take no noticeable time.
constexpr uint64_t kPrefaultBytesMin = 512 * kMebibyte;
// A node with less memory soon reaches its limit anyway, and has little room for the heap growth that
// PageAllocator notices only at its next poll.
constexpr uint64_t kNodeMemoryBytesMin = 1536 * kMebibyte;

void send_prefault_commands(CoordinatorContext& context, uint64_t total_bytes) {
  const std::vector<NodeIndex> nodes = context.membership.list_work_nodes();
  if (nodes.empty() || total_bytes / nodes.size() < kPrefaultBytesMin) return;
  for (const NodeIndex node : nodes) {
    const uint64_t memory_bytes = context.membership[node].get_info().memory_bytes();
    if (memory_bytes < kNodeMemoryBytesMin) continue;
    NodeCommand command;
    command.set_prefault_bytes(std::min(total_bytes / nodes.size(), memory_bytes / 4 * 3));
    context.send_command(node, std::move(command), kCommandTimeoutSeconds);
  }
}

}  // namespace

void prefault_for_ingest(CoordinatorContext& context, const InputSnapshot& input) {
  send_prefault_commands(context, kIngestBytesPerRow * RowEstimator(input).estimate_row_count(input));
}

void prefault_for_graph(CoordinatorContext& context, const IngestSummary& graph) {
  uint64_t edge_count = 0;
  for (const GraphShard& shard : graph.shards()) edge_count += shard.edge_count();
  send_prefault_commands(context, kGraphBytesPerEdge * edge_count);
}

}  // namespace roundtrip
