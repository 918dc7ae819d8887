// The subgraph on which communities are sought first: the edges from the largest senders to the largest
// receivers, and of those a bounded number per receiver. It is about 1% of a power-law graph, and yet as well
// connected as the whole, so a graph without communities is recognized at little cost.
#pragma once

#include "partition/links.h"

namespace roundtrip {

inline constexpr LinkChannels kSampleLinks{
    PartitionChannel::kSampleRequests,
    PartitionChannel::kSampleRejections,
    PartitionChannel::kRequestedSampleTargets,
    {PartitionChannel::kSampleSources, PartitionChannel::kSampleTargets}};

inline const LinkChannels& get_round_links(const PropagationRound& round) {
  return round.is_sampled() ? kSampleLinks : kAllLinks;
}

class LinkSampler {
 public:
  // Samples one run of scan_in_edges. `row_sizes` are those of its consecutive targets.
  void sample_rows(std::span<const uint32_t> targets, std::span<const Vertex> sources,
                   std::span<const uint32_t> row_sizes);
  void request_links(const PartitionTask& task, const Array<ComponentId>& ids) const;

 private:
  Array<uint32_t> targets_;
  Array<Vertex> sources_;
};

// The arrays are by local index.
void accept_sample_links(const PartitionTask& task, const Array<uint32_t>& out_degrees,
                         Array<ComponentId> ids);

}  // namespace roundtrip
