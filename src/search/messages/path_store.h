// The partial paths of one search that have reached one worker, and the unblocked edges over which it extends
// them.
//
// Paths are stored and sent merged: a set of paths is the set of their edges by depth. So a message is linear
// in the edges however many paths it has, which a hub that pays its neighbors back would otherwise square.
#pragma once

#include "search/messages/search_records.h"
#include "search/path_joiner.h"

namespace roundtrip {

// By position of a slice: about the items that dividing its class would divide.
using PositionWeights = std::array<size_t, kCycleLengthMax - 1>;

// Favors the meeting position, whose division stores no half path twice.
inline void raise_weight(PositionWeights& weights, unsigned position, size_t item_count) {
  weights[position] = std::max(weights[position], item_count * (position == Slice::kMeetingPosition ? 2 : 1));
}

// What all path stores of one worker use in turn.
struct PathContext {
  const GraphPartition& partition;
  PathJoiner& joiner;
  size_t joined_edge_count_max;

  // The paths at hand.
  PrunedEdges selection;
  Array<uint32_t> class_keys;
};

class PathStore {
 public:
  // The unblocked edges out of this worker's vertices in one layer.
  struct OwnEdges {
    Array<LayerEdge> meeting_edges;
    Array<LayerEdge> inner_edges;
  };

  PathStore(PathContext& context, const Slice& slice, bool has_one_start);

  OwnEdges& get_own_edges(Direction side, unsigned depth) { return sides_[side][depth].own; }
  // The first edge of a path from the only start vertex follows from the second, and is neither stored nor
  // sent.
  bool has_inner_edges(unsigned depth) const { return depth > (has_one_start_ ? 1 : 0); }

  // Extends the paths of depth - 1 edges over the inner edges, and sends each to the owner of its last
  // vertex.
  void extend_paths(Direction side, unsigned depth, RecordSender& sender);
  // Extends all paths over the meeting edges, and sends each to the worker that joins it.
  void send_half_paths(RecordSender& sender);
  // Returns the added memory.
  size_t receive_edges(const SearchRecord& record);
  // The paths of several start vertices cannot be joined in parts.
  bool can_write_cycles() const {
    return has_one_start_ || get_memory_bytes() <= context_.joined_edge_count_max * sizeof(LayerEdge);
  }
  // Joins the half paths that have arrived, and writes or defers all their cycles.
  void write_cycles();

  size_t get_memory_bytes() const;
  void raise_weights(PositionWeights& weights) const;

 private:
  struct Depth {
    OwnEdges own;
    // Of the paths that have arrived.
    Array<LayerEdge> meeting_edges;
    Array<LayerEdge> inner_edges;
    size_t sorted_count = 0;  // of `inner_edges`
  };

  void sort_inner_edges(Direction side);
  void select_inner_edges(const Slice& part, Direction side, unsigned last_depth);
  void send_to_owners(Direction side, unsigned last_depth, RecordKind kind, RecordSender& sender);
  void send_selection(const Slice& part, Direction side, unsigned last_depth, RecordKind kind,
                      uint32_t destination, RecordSender& sender);
  std::vector<Slice> divide_among_workers() const;

  PathContext& context_;
  const Slice& slice_;
  const bool has_one_start_;
  std::array<std::vector<Depth>, 2> sides_;  // by Direction and by depth
};

}  // namespace roundtrip
