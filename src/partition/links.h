// A link is an edge that the shards of both its ends know: each has the local index of its own end, and both
// have the links between them in the same order. Setting it up sends the source's index once. After that, a
// value of either end, such as its rank or its label, reaches the other end without any address.
//
// Setting up takes three stages: LinkRequestWriter at the targets, accept_links at the sources, and
// remove_rejected_links at the targets. It removes the edges between components.
#pragma once

#include <functional>
#include <vector>

#include "graph/direction.h"
#include "graph/shard.h"
#include "partition/pair_groups.h"
#include "partition/partition_task.h"

namespace roundtrip {

struct LinkChannels {
  PartitionChannel requests;
  PartitionChannel rejections;
  PartitionChannel requested_targets;
  // By Direction: the ends from which a value travels in that direction.
  std::array<PartitionChannel, 2> senders;
};

// All edges inside components.
inline constexpr LinkChannels kAllLinks{PartitionChannel::kLinkRequests,
                                        PartitionChannel::kLinkRejections,
                                        PartitionChannel::kRequestedTargets,
                                        {PartitionChannel::kLinkSources, PartitionChannel::kLinkTargets}};

class LinkRequestWriter {
 public:
  // `ids` is by local index.
  LinkRequestWriter(const PartitionTask& task, const LinkChannels& channels, const Array<ComponentId>& ids);

  // As for an InEdgeVisitor. No target is in kAcyclicComponent.
  void request_links(std::span<const uint32_t> targets, std::span<const Vertex> sources);
  void finish();

 private:
  void write_links(uint32_t shard, ValueGroup& sources, ValueGroup& targets);

  const Array<ComponentId>& ids_;
  ComponentId largest_id_;
  VertexNumbering numbering_;
  ChunkWriter requests_;
  ChunkWriter targets_;
  Array<uint32_t> other_targets_;  // on a cycle, but not in the largest component
  PairGroups pending_links_;       // by the shard of the source
};

// Accepts the links whose source has the target's ID in `ids`. Returns their number by the source's local
// index.
Array<uint32_t> accept_links(const PartitionTask& task, const LinkChannels& channels,
                             const Array<ComponentId>& ids);

// Calls `visit_rejected` with the local index of each rejected link's target.
void remove_rejected_links(const PartitionTask& task, const LinkChannels& channels,
                           const std::function<void(uint32_t)>& visit_rejected);

// Sends each vertex's element of `values` over its links of `direction`, in PartitionChannel::kLinkValues.
void send_link_values(const PartitionTask& task, const LinkChannels& channels, Direction direction,
                      const Array<uint32_t>& values);

// values[i] has arrived from `shard` at the vertex with local index indexes[i].
using LinkValueVisitor =
    std::function<void(uint32_t shard, const ValueGroup& indexes, const ValueGroup& values)>;
// Receives what send_link_values sent in `direction`, and holds it in memory meanwhile.
void receive_link_values(const PartitionTask& task, const LinkChannels& channels, Direction direction,
                         const LinkValueVisitor& visit);

}  // namespace roundtrip
