// The unblocked edges of light start vertices, between the intersection of their sides and the path pass.
// Where a side's outermost layer arrived as fingerprints, the targets of its meeting edges are unknown. They
// come with a later fetch, so that they cost no round of their own.
#pragma once

#include "search/layered_graph.h"
#include "search/query/graph_reader.h"

namespace roundtrip {

class MeetingQueue {
 public:
  struct Search {
    Vertex start;
    std::array<uint8_t, 2> depths;         // by Direction
    std::array<bool, 2> has_fingerprints;  // by Direction
    Direction smaller_side;
    uint32_t first_group = 0;  // set by the queue
  };

  struct Edge {
    Vertex source;  // the end that is nearer to the start
    Vertex target;  // until it is read, the edge's index in the row of `source`
  };

  MeetingQueue() { clear(); }

  // A search's edges follow it in groups: for each direction and each layer, from the outermost inward, the
  // edges that may end in a meeting vertex, and then those that lead to an edge of the next layer.
  void add_search(Search search);
  void add_edge(Edge edge) { edges_.push_back(edge); }
  void end_group() { group_offsets_.push_back(static_cast<uint32_t>(edges_.size())); }
  void clear();

  std::span<const Search> get_searches() const { return searches_; }
  bool has_unknown_targets() const { return has_unknown_targets_; }
  // Includes the requests for the unknown targets.
  size_t get_memory_bytes() const;

  // Call these before and after a fetch of `reader`.
  void request_targets(GraphReader& reader);
  void read_targets(GraphReader& reader);

  // Fills `graph` and `matches` as CycleCollector::collect_cycles requires. All targets must be known.
  void build_graph(const Search& search, LayeredGraph& graph, std::array<Array<Match>, 2>& matches);

 private:
  std::span<Edge> get_group(const Search& search, Direction direction, unsigned depth, bool is_inner);
  template <class Visitor>
  void visit_unknown_targets(Visitor visit);
  void build_side(const Search& search, Direction direction, LayeredGraph& graph, Array<Match>& matches);

  Array<Search> searches_;
  Array<Edge> edges_;
  Array<uint32_t> group_offsets_;
  bool has_unknown_targets_ = false;
  std::array<VertexIndex, 2> layer_indexes_;  // by the parity of the depth
};

}  // namespace roundtrip
