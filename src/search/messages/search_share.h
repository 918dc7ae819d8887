// One worker's share of one search: the state of its own vertices, and its part in each step of
// search/messages/message_search.cc. A level counts the hops from a layer to the outermost layer of its side.
#pragma once

#include "search/messages/layer_chunk.h"
#include "search/messages/path_store.h"

namespace roundtrip {

class SearchShare {
 public:
  // `start_keys` are the start vertices that this worker owns, in ascending order.
  SearchShare(const SearchScope& scope, Array<uint32_t> start_keys);
  SearchShare(const SearchShare&) = delete;
  ~SearchShare() { worker_.lists.close_lists(scope_.first_list, scope_.get_list_count()); }

  const Slice& get_slice() const { return scope_.slice; }
  unsigned get_step_count() const {
    return level_count_ + 2 * path_level_count_ + (paths_.is_join_shared() ? 2 : 1);
  }
  // All workers run the same step in the same round.
  void run_step(unsigned step);
  // After the last step.
  void write_cycles() { paths_.write_cycles(); }
  size_t get_memory_bytes() const;

 private:
  void visit_level(unsigned level, auto visit) const;
  void visit_frontier(Direction side, unsigned depth, const std::function<void(KeySpan)>& visit);
  void read_layer(Direction side, unsigned depth, const std::function<void(LayerChunk&)>& visit);
  void send_targets(Direction side, unsigned depth, KeyRange range, auto produce);
  void expand_inner_layer(Direction side, unsigned depth);
  void expand_outer_layers();

  void reset_filter(size_t key_count, unsigned seed);
  void collect_side(Direction side, Arrivals& all);
  void intersect_sides();
  void send_unblocked(Direction side, unsigned depth, const Arrivals& arrivals);
  Array<uint32_t> unblock_edges(Direction side, unsigned depth);
  void unblock_frontier(Direction side, unsigned depth, KeySpan sources);

  const SearchScope scope_;
  CellWorker& worker_;
  const KeyRange owned_keys_;
  const uint32_t start_key_;  // of the lowest start vertex
  const unsigned level_count_;
  const unsigned path_level_count_;  // the levels whose edges are not all implied

  Array<uint32_t> start_keys_;
  std::vector<Array<uint32_t>> cached_frontiers_;        // by SearchScope::get_layer_index
  std::array<std::vector<LayerChunk>, 2> outer_layers_;  // by Direction
  Array<uint32_t> meetings_;                             // in ascending order; a superset
  PathStore paths_;
};

}  // namespace roundtrip
