// The path pass of the strategy dfs: partial paths travel through the cell, each to the owner of its next
// vertex, until they close at the worker that searches their start vertex (their origin).
//
// The workers of a cell run waves together. In a wave each worker contributes one block of unblocked nodes,
// or none. It first tells the owner of each node's vertex which edges out of that node are unblocked. Then
// every round moves all paths one edge: an owner extends a path over each unblocked edge whose target is not
// on it. The owner of a meeting vertex gathers its paths into bundles (search/paths/path_bundle.h).
// A wave's paths all end before the next wave starts, and the collector bounds their number, so the
// traversal is depth-first from wave to wave. Paths that exceed the memory budget nevertheless are spilled.
#pragma once

#include <vector>

#include "exchange/spill_queue.h"
#include "results/segment_writer.h"
#include "search/paths/cycle_assembler.h"
#include "search/search.h"

namespace roundtrip {

class PathRouter {
 public:
  PathRouter(WorkerContext& context, const GraphLayout& layout, size_t queue_bytes, SegmentWriter& writer);

  // Collective. Writes the cycles of `block`. Returns whether any worker of the cell `is_searching`.
  bool run_wave(const CycleGraph& block, bool is_searching);

 private:
  // An unblocked edge. `route_index` numbers the target node among those that one origin installed at one
  // owner.
  struct RouteEdge {
    Vertex vertex;  // kNoVertex for the edge that closes the cycle
    uint32_t route_index;
  };

  // A node or a group's meeting vertex, at its owner.
  struct RouteNode {
    uint32_t first_edge;
    uint32_t edge_count;
    uint32_t group_index;  // PathBundle::kNoGroup unless it is a meeting vertex
  };

  struct InstalledWave {
    Array<RouteNode> route_nodes;
    Array<RouteEdge> edges;
  };

  uint32_t get_owner(Vertex vertex) const {
    return workers_.get_remainder(partitions_.get_remainder(vertex));
  }
  void list_edges(const Wave& wave);
  uint64_t install_wave(const Wave& wave, bool is_searching);
  void receive_route_nodes(uint32_t origin, ByteSpan batch);
  std::span<const RouteEdge> get_edges(uint32_t origin, uint32_t route_index) const;
  bool try_exclude_vertex(PathBundle& bundle, Vertex vertex);
  void send_bundle(Round& round, uint32_t origin, const PathBundle& bundle, std::span<const RouteEdge> edges);
  void send_gathered_paths(Round& round, unsigned length);
  void extend_paths(Round& round, SpillQueue& queue, unsigned length);
  void receive_cycles(ByteSpan batch, unsigned length);

  WorkerContext& context_;
  VertexCodec codec_;
  Divider partitions_;
  Divider workers_;
  SegmentWriter& writer_;
  std::array<SpillQueue, 2> queues_;      // by the parity of the paths' length
  std::vector<InstalledWave> installed_;  // by origin
  CycleAssembler assembler_;
  uint64_t sent_bundle_count_ = 0;  // the open ones of the current round

  // The paths that have reached their meeting vertex in this round.
  size_t gathered_bytes_max_;
  Buffer gathered_paths_;
  Array<uint64_t> gathered_keys_;  // origin, route index, and the index in gathered_paths_
  Buffer bundled_prefixes_;
  Buffer remaining_prefixes_;

  // The origin's own wave. Its route nodes are the nodes, then the groups.
  Array<uint32_t> first_edges_;
  Array<RouteEdge> edges_;
};

}  // namespace roundtrip
