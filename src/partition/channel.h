// What the stages of the partition phase pass on. A stage reads a channel of the last earlier stage that
// wrote it.
#pragma once

#include <cstdint>

namespace roundtrip {

enum class PartitionChannel : uint8_t {
  // From every task to every task.
  kLinkRequests,
  kLinkRejections,
  kSampleRequests,
  kSampleRejections,
  kLinkValues,
  kKeyRuns,
  kRunPositions,
  kVertices,
  kOutEdges,
  kInEdges,
  kRankedTransfers,
  // From a shard's task to the same shard's later tasks.
  kRequestedTargets,
  kLinkSources,
  kLinkTargets,
  kRequestedSampleTargets,
  kSampleSources,
  kSampleTargets,
  kOutDegrees,
  kInDegrees,
  kLabels,
  kLeads,
  kVertexOrder,
  kRunLengths,
  kRanks,
  // From every task to every node.
  kLabelSizes,
  kLabelPairs,
};

inline bool is_shuffled(PartitionChannel channel) { return channel < PartitionChannel::kRequestedTargets; }
inline bool is_shard_state(PartitionChannel channel) {
  return !is_shuffled(channel) && channel < PartitionChannel::kLabelSizes;
}

}  // namespace roundtrip
