// Filters and renumbers a shard's in-edges. An edge's source is sent to its owner once; the owner remembers
// the order, and later answers with the ranks alone.
#pragma once

#include "exchange/spill_queue.h"
#include "graph/adjacency.h"
#include "graph/component_ids.h"
#include "partition/partition.pb.h"

namespace roundtrip {

class ComponentEdges {
 public:
  // Collective. Loads the shard's edges and drops those between components. The sources that other workers
  // send take at most `queue_bytes` of memory and spill beyond that.
  ComponentEdges(WorkerContext& context, const PartitionRequest& request, size_t queue_bytes);

  // Collective; called once. Replaces every source by its rank. `ranks` is by local index.
  void rank_sources(const Array<Vertex>& ranks, uint64_t vertex_count);

  const Adjacency& get_in_edges() const { return in_edges_; }
  const Array<uint32_t>& get_out_degrees() const { return out_degrees_; }

 private:
  std::vector<Buffer> send_sources(const Array<ComponentId>& ids, ComponentId largest_id);
  void drop_rejected_edges(const Array<ComponentId>& ids, const std::vector<Buffer>& rejections);

  WorkerContext& context_;
  VertexNumbering numbering_;
  VertexCodec index_codec_;  // holds twice any local index
  Adjacency in_edges_;
  Array<uint32_t> out_degrees_;
  // Each batch is a sender's index, then local indexes of sources whose ranks that sender awaits.
  SpillQueue accepted_sources_;
  std::vector<uint64_t> edge_counts_;  // of `in_edges_`, by the shard of the source
};

}  // namespace roundtrip
