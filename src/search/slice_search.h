// The blocking pass for one slice of a heavy start vertex. The partitions filter each row by the slice's
// classes, so the slices of a start together receive its last hop once. The outermost layer of each side is
// streamed, and only its nodes that reach a candidate meeting vertex are kept (search/last_hop_cost.h).
#pragma once

#include "search/cycle_collector.h"
#include "search/last_hop_cost.h"
#include "search/meeting_filter.h"
#include "search/row_stream.h"

namespace roundtrip {

class SliceSearch {
 public:
  SliceSearch(WorkerContext& context, PartitionClient& partitions, const GraphLayout& layout,
              const SearchLimits& limits, TaskStack& tasks, CycleCollector& collector)
      : context_(context),
        limits_(limits),
        tasks_(tasks),
        collector_(collector),
        vertex_count_(static_cast<Vertex>(layout.vertex_count())),
        costs_(layout, limits),
        layer_stream_(partitions, layout, limits),
        meeting_stream_(partitions, layout, limits),
        filter_(layout.vertex_count()) {}

  // Collects the cycles of `slice`, or, if its state outgrows the memory limit, pushes smaller slices.
  void search_slice(const Slice& slice);

 private:
  // What the vertices at one position of the cycle have added to the state.
  struct PositionUsage {
    size_t bytes = 0;
    VertexClass vertices = kNoVertices;
  };

  // Each of these returns false when the state has outgrown the limit.
  bool try_search_side(Direction direction);
  template <class Visitor>
  bool try_visit_edges(Direction direction, uint32_t first_node, uint32_t end_node, Visitor visit);
  bool try_match_nodes(Direction direction, const LayeredGraph& source, uint32_t first_node,
                       uint32_t end_node);
  bool try_match_top_down(Direction direction, uint32_t first_parent, uint32_t end_parent);
  bool try_match_chunk(Direction direction);
  bool try_match_bottom_up(Direction direction, uint32_t first_parent, uint32_t end_parent);
  bool try_list_candidates(Direction direction);

  void add_outermost_layer(Direction direction);
  size_t get_state_bytes() const;
  bool is_within_limit() const { return get_state_bytes() <= limits_.slice_state_bytes_max; }

  void split_slice(Direction overflowed_side);

  WorkerContext& context_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  Vertex vertex_count_;
  LastHopCost costs_;
  RowStream layer_stream_;
  RowStream meeting_stream_;

  Slice slice_;
  std::array<PositionUsage, kCycleLengthMax> usage_;
  LayeredGraph graph_;
  LayeredGraph chunk_;
  VertexIndex layer_index_;
  MeetingFilter filter_;
  std::array<Array<Match>, 2> matches_;
  // Bottom-up: the edges out of and into the outermost layer. Both have its vertex in the upper half of the
  // key; the lower half is the meeting vertex, or the parent's node index.
  Array<Match> candidates_;
  Array<Match> arrivals_;
};

}  // namespace roundtrip
