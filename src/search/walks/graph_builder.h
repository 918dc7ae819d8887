// Builds the CycleGraph of any part of a slice, at a cost that follows the size of the part.
//
// A merge of the sorted meeting edges gives the pairings. Then, from the outermost layer inward, the distinct
// sources of the edges so far become the entries of a layer, and the edges into each are looked up. Entries
// are thus in the order of their first references, which a block stores in one bit.
#pragma once

#include "search/pruned_edges.h"

namespace roundtrip {

// The sorted edges of one list, with a directory over the class keys of their targets.
struct EdgeIndex {
  void assign_edges(std::span<LayerEdge> unsorted_edges);
  // At most two of the edges into `target`.
  std::span<const LayerEdge> find_two_edges(Vertex target) const;
  size_t get_bucket(uint32_t key) const { return std::min(key - first_key, key_span) * scale >> 32; }

  std::span<const LayerEdge> edges;
  Array<uint32_t> first_edges;  // by bucket; the end of `edges` if it has none
  uint32_t first_key;
  uint32_t key_span;
  uint64_t scale;
};

class GraphBuilder {
 public:
  GraphBuilder(const SearchRequest& request, size_t reference_count_max)
      : request_(request), reference_count_max_(reference_count_max) {}

  // Modifies the lists of `edges`, which must outlive the calls of build_graph.
  void assign_edges(const Slice& slice, PrunedEdges& edges);
  std::span<const LayerEdge> find_meeting_edges(const Slice& part, Direction side, unsigned depth) const;
  // Replaces `graph` with the closed walks of `part`, and returns its references relative to the maximum.
  // Above 1, the graph has only the meeting vertices and some vertices of its layers.
  double build_graph(const Slice& part, CycleGraph& graph);
  // Whether the graph has an entry that no walk of the part reaches. A list cannot be empty, so such an entry
  // has a predecessor with the start vertex.
  bool has_unreachable_entries() const { return has_unreachable_entries_; }

 private:
  void assign_side(Direction side, unsigned side_depth, bool removes_edges);
  void add_pairings(const Slice& part, unsigned length, CycleGraph& graph);
  void add_entries(const Slice& part, Direction side, unsigned depth, CycleGraph& graph);
  void reserve_column(Array<Reference>& column, size_t count) const;

  const SearchRequest& request_;
  const size_t reference_count_max_;
  PrunedEdges* edges_ = nullptr;
  std::array<std::array<EdgeIndex, kCycleLengthMax>, 2> inner_edges_;  // by Direction and depth

  size_t reference_count_ = 0;
  bool has_unreachable_entries_ = false;
  // A column of references holds vertices until their layer is numbered. They leave no bit for the ends of
  // the lists, which are kept here.
  std::array<std::array<Array<uint32_t>, 2>, kCycleLengthMax + 1> pairing_ends_;  // by length and Direction
  Array<uint32_t> predecessor_ends_;
};

}  // namespace roundtrip
