// In the crossing phase (search/phases/search_phases.h), all start vertices of a search have one home, and a
// walk from one of them is a home walk until it reaches a vertex of another partition. From then on it has
// departed, also if it returns. The workers expand departed walks as they expand all walks of a search in one
// phase. This class is the home's state of the home walks.
//
// It omits the outermost rows of home walks, which have half of a search's edges and keys, unless one of two
// steps requests a row:
//
//  - Return. The owner of each vertex m of a departed walk finds m's neighbors u at home, on the same side,
//  in
//    its cut index (search/phases/cut_index.h). It sends each u there, which requests u's row on the other
//    side. The home itself finds them in its rows.
//  - Detour. The home finds the detours of the omitted rows in its cut index, and requests the rows that have
//  a
//    detour in common with an omitted row of the other side.
//
// The rows of the start vertices are never omitted. Only edges into other partitions, or into a vertex to
// which the other side has returned, are kept of a requested row.
//
// Proof. The layers have every edge of a crossing cycle C, which is all that steps 2 to 4 of search/kernel.cc
// need. Let m be the meeting vertex of C. Only the last edge (u, m) of a half path can be missing, and only
// if the half path is a home walk up to u. If the other half path is a departed walk in the layers, the
// return step requests u's row, and the edge is kept because m is foreign or a vertex of that walk. Otherwise
// both half paths are home walks before m. Since C is crossing, m is then in another partition, so it is a
// detour, and both rows are requested. The filters can only request more rows. The requests depend on sets of
// vertices and on no path. Step 4 removes duplicate edges and the local cycles
// (search/phases/crossing_filter.h).
#pragma once

#include "search/messages/layer_chunk.h"

namespace roundtrip {

class HomeWalks {
 public:
  HomeWalks(const SearchScope& scope, const StartKeys& start_keys);

  // The expansions return their layer, whose targets in other partitions the caller sends to their owners.
  // Of the outermost layer, this reads only the rows of start vertices.
  std::span<LayerChunk> expand_layer(Direction side, unsigned depth);
  // Before the outermost layers: the home's vertices at which departed walks of `side` may end.
  void set_returned_keys(Direction side, KeySpan keys) { returned_keys_[side] = Array<uint32_t>(keys); }
  void request_detour_rows();
  // Adds the rows that either step has requested to the outermost layer.
  std::span<LayerChunk> expand_requested_rows(Direction side);

  // Appends at least the vertices of home walks on `side` to which the other side has returned.
  void append_meeting_keys(Direction side, Array<uint32_t>& keys);
  // For unblocking, from the outermost layer inward.
  std::vector<LayerChunk> take_layer(Direction side, unsigned depth) {
    return std::exchange(get_layer(side, depth), {});
  }
  // Of the unblocked edges of the layer that was taken last.
  Array<uint32_t>& get_unblocked_sources(Direction side) { return unblocked_sources_[side]; }

  size_t get_memory_bytes() const;

 private:
  std::vector<LayerChunk>& get_layer(Direction side, unsigned depth) {
    return layers_[scope_.get_layer_index(side, depth)];
  }
  void store_chunk(Direction side, unsigned depth, LayerChunk& chunk);
  void append_reached_keys(Direction side, unsigned depth, const VertexFilter& filter, Array<uint32_t>& keys);
  Array<uint64_t> list_detour_edges(Direction side);

  const SearchScope& scope_;
  CellWorker& worker_;
  const KeyRange home_keys_;
  const StartKeys& start_keys_;
  std::vector<std::vector<LayerChunk>> layers_;  // by SearchScope::get_layer_index
  // By Direction.
  std::array<Array<uint32_t>, 2> returned_keys_;
  std::array<Array<uint32_t>, 2> requested_keys_;
  std::array<Array<uint32_t>, 2> unblocked_sources_;
};

}  // namespace roundtrip
