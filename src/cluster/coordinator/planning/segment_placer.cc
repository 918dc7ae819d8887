#include "cluster/coordinator/planning/segment_placer.h"

#include <algorithm>

namespace roundtrip {

SegmentPlacer::SegmentPlacer(const ReplicationPolicy& policy, const BlobCatalog& catalog, const Job& job,
                             std::span<const std::vector<uint32_t>> served_partitions_by_node)
    : policy_(policy),
      partitions_by_node_(served_partitions_by_node.begin(), served_partitions_by_node.end()) {
  partitions_by_node_.resize(catalog.get_membership().size());
  for (const PieceRecord& piece : job.checkpoint.partition().pieces()) {
    const uint32_t partition = job.get_partition_index(piece);
    for (const NodeIndex node : catalog.list_live_holders(piece.blob().id())) {
      if (std::ranges::count(partitions_by_node_[node], partition) == 0)
        partitions_by_node_[node].push_back(partition);
    }
  }
}

const BlobPlacement& SegmentPlacer::place_segments(NodeIndex writer) {
  if (writer >= writers_.size()) writers_.resize(writer + 1);
  WriterState& state = writers_[writer];
  const size_t index = state.attempt_count++ % ReplicationPolicy::kVariantCount;
  if (index == state.placement_by_variant.size())
    state.placement_by_variant.push_back(
        policy_.place_copies({&writer, 1}, writer + index, partitions_by_node_));
  return state.placement_by_variant[index];
}

}  // namespace roundtrip
