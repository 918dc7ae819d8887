// One worker's share of one search: the state of its own vertices, and its part in each step of
// search/messages/message_search.cc. A level counts the hops from a layer to the outermost layer of its side.
#pragma once

#include <functional>

#include "search/layers/frontier_keys.h"
#include "search/messages/arrival_list.h"
#include "search/messages/path_store.h"

namespace roundtrip {

// What all searches of one worker use in turn.
struct ShareContext {
  const GraphPartition& partition;
  const WorkBudget& budget;
  size_t sort_key_count_max;
  // Whether the search at hand may grow to `bytes` now, given that it expects to need `projected_bytes`
  // later. If not, it is discarded.
  std::function<bool(size_t bytes, size_t projected_bytes)> try_reserve;

  FrontierKeys frontier_keys{partition.layout};
  FilterBuilder filter;
  Array<uint32_t> sort_keys;
  Array<uint32_t> keys;
};

class SearchShare {
 public:
  // `slice.start` is the lowest start vertex of the search, and `start_keys` are those that this worker owns.
  SearchShare(ShareContext& context, PathContext& path_context, const Slice& slice, bool has_one_start,
              Array<uint32_t> start_keys);

  static unsigned get_step_count(unsigned level_count) { return 3 * level_count; }
  // `level_count` is at least the depth of both sides. All records of the previous step must have been
  // received.
  void run_step(unsigned step, unsigned level_count, RecordSender& sender);
  // Returns the added memory. Throws kCorrupt.
  size_t receive_record(uint32_t sender, const SearchRecord& record);
  // Complete after the last step.
  PathStore& get_paths() { return paths_; }

  size_t get_memory_bytes() const;
  // The position whose division shrinks this share most.
  unsigned select_split_position() const;

 private:
  struct Depth {
    LayerId layer = kNoLayer;
    ArrivalList arrivals;  // this worker's vertices at this depth
    // Targets of `layer`; at depth 0, the meeting vertices among those of all layers.
    Array<Vertex> unblocked;
  };

  void visit_level(unsigned level, auto visit) const;
  void expand_level(unsigned level, RecordSender& sender);
  size_t read_layer(Direction side, unsigned depth, size_t edge_count_max);
  size_t project_bytes(unsigned level, std::array<size_t, 2> edge_counts) const;
  void send_frontier(Direction side, unsigned depth, RecordSender& sender);
  void intersect_sides(RecordSender& sender);
  void send_unblocked(const ArrivalList& arrivals, Direction side, unsigned depth, RecordSender& sender);
  void unblock_level(unsigned level, RecordSender& sender);
  bool try_select_meeting_edges(Direction side);
  bool try_select_edges(Direction side, unsigned depth, VertexClass target_class, Array<LayerEdge>& edges);
  const VertexFilter& build_filter(std::span<const uint32_t> values, unsigned seed);

  ShareContext& context_;
  const Slice slice_;
  const bool has_one_start_;
  Array<uint32_t> start_keys_;
  LayerStore layers_;
  std::vector<LayerStore::Mark> marks_;      // before each level that is in `layers_`
  std::array<std::vector<Depth>, 2> sides_;  // by Direction and by depth
  PathStore paths_;
  PositionWeights layer_weights_{};
};

}  // namespace roundtrip
