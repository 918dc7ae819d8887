// The partial paths of one search that have reached one worker, and the unblocked edges over which it extends
// them.
//
// Paths are stored and sent merged: a set of paths is the set of their edges by depth. So a message is linear
// in the edges however many paths it has, which a hub that pays its neighbors back would otherwise square.
#pragma once

#include "search/messages/search_scope.h"

namespace roundtrip {

class PathStore {
 public:
  explicit PathStore(const SearchScope& scope) : scope_(scope), layers_(scope.get_depth_sum()) {}

  // Unblocked edges out of this worker's vertices.
  bool try_add_own_edges(Direction side, unsigned depth, KeySpan targets, KeySpan sources) {
    return try_add_edges(side, depth, targets, sources, get_layer(side, depth).own_edges);
  }
  // Edges that are implied, into this worker's meeting vertices.
  void add_first_edges(Direction side, KeySpan keys, uint32_t start_key) {
    try_add_edges(side, 1, keys, Array<uint32_t>(keys.size(), start_key), get_layer(side, 1).meeting_edges);
  }

  // Extends the paths of depth - 1 edges, and sends each to the owner of its last vertex.
  void extend_paths(Direction side, unsigned depth);
  // After the last extension: finds the paths that end in `meetings`, which ascend.
  void collect_half_paths(KeySpan meetings);
  // A slice with a meeting residue is what one owner could not join in time, so the whole cell shares it.
  // That takes one more step.
  bool is_join_shared() const { return scope_.slice.meeting_modulus > 1 && !scope_.home; }
  void share_half_paths();
  void receive_shared_paths();
  // The crossing phase has few cycles, so its unblocked edges go straight to the home, which joins them.
  void send_edges_home(Direction side, unsigned depth);
  void collect_edges_at_home();

  // Writes or defers the cycles of the half paths.
  void write_cycles(const StartKeys& start_keys);

  size_t get_memory_bytes() const;

 private:
  // The key of the target, packed above that of the source.
  using KeyEdge = uint64_t;

  struct Layer {
    Array<KeyEdge> own_edges;
    Array<KeyEdge> path_edges;
    Array<KeyEdge> meeting_edges;
    size_t sorted_count = 0;  // of `path_edges`
  };

  Layer& get_layer(Direction side, unsigned depth) { return layers_[scope_.get_layer_index(side, depth)]; }
  void visit_layers(auto visit);
  bool try_add_edges(Direction side, unsigned depth, KeySpan targets, KeySpan sources, Array<KeyEdge>& edges);
  void receive_edges(ListKind kind, Direction side, unsigned depth, Array<KeyEdge>& edges);
  void receive_paths(Direction side, unsigned last_depth);
  void send_paths(uint32_t destination, ListKind kind, Direction side, unsigned depth,
                  std::span<const KeyEdge> edges);
  void write_starts_at_home(const PrunedEdges& edges, unsigned forward_depth, KeySpan start_keys);
  std::vector<Slice> divide_among_workers() const;

  const SearchScope& scope_;
  std::vector<Layer> layers_;
};

}  // namespace roundtrip
