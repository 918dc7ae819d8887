// The layers of one side of a slice. The inner layers become nodes at once. The outermost layer is about as
// large as all of them times the mean degree, and one round of meeting vertices needs little of it, so it is
// kept as bare edges, and gets nodes only for the sources of a round's last edges.
#pragma once

#include <functional>

#include "search/heavy/edge_block.h"
#include "search/last_edges.h"
#include "search/layered_graph.h"
#include "search/query/row_stream.h"

namespace roundtrip {

class SliceSide {
 public:
  struct Layer {
    uint32_t first_node;
    uint32_t end_node;
    size_t edge_count;
    VertexClass vertices;
  };

  // Arrays that the two sides use in turn.
  struct Scratch {
    Array<VertexKey> meetings_by_source;
    Array<VertexKey> parents_by_vertex;
    Array<Vertex> vertices;
    Array<uint32_t> indexes;
    Buffer filter_words;
  };

  SliceSide(const Slice& slice, Direction direction, RowStream& stream, LayeredGraph& graph, Scratch& scratch)
      : slice_(slice), direction_(direction), stream_(stream), graph_(graph), scratch_(scratch) {}

  // Returns false if the graph would exceed `graph_bytes_max`; the last layer then has no nodes.
  bool try_build_inner_layers(size_t graph_bytes_max);
  // By depth, from the root on.
  const std::vector<Layer>& get_inner_layers() const { return layers_; }

  // Passes every vertex that may be the source of a last edge to `visit`, some more than once, until that
  // returns false. Keeps the edges into the outermost layer if they fit `edge_bytes_max`; otherwise each
  // round fetches them again.
  bool visit_sources(size_t edge_bytes_max, const std::function<bool(std::span<const Vertex>)>& visit);
  size_t get_memory_bytes() const { return retained_bytes_; }
  size_t get_outer_edge_count() const { return outer_edge_count_; }

  // Replaces the contents of `matches` with those of `last_edges`, whose sources visit_sources has listed,
  // and appends their outermost nodes to the graph. Returns the bytes that this needs; if they exceed
  // `bytes_max`, the matches are incomplete.
  size_t resolve_edges(std::span<const VertexKey> last_edges, size_t bytes_max, Array<Match>& matches);

 private:
  bool has_outermost_layer() const { return slice_.get_depth(direction_) >= 2; }
  template <class Visitor>
  bool visit_next_rows(Visitor visit);
  bool fetch_outer_edges(const std::function<bool(EdgeBlock&)>& visit);
  bool try_find_parents(size_t count_max);
  void match_inner_layer(const Layer& layer, Array<Match>& matches) const;
  void match_outermost_layer(Array<Match>& matches);
  uint32_t add_node(std::span<const VertexKey>& parents_by_vertex);

  const Slice& slice_;
  Direction direction_;
  RowStream& stream_;
  LayeredGraph& graph_;
  Scratch& scratch_;
  std::vector<Layer> layers_;
  std::vector<EdgeBlock> retained_edges_;
  bool are_edges_retained_ = false;
  size_t retained_bytes_ = 0;
  size_t outer_edge_count_ = 0;
};

}  // namespace roundtrip
