// One worker's share of one search: the state of its own vertices, and its part in each step of
// search/messages/message_search.cc. A level counts the hops from a layer to the outermost layer of its side.
#pragma once

#include "search/messages/home_walks.h"
#include "search/messages/path_store.h"

namespace roundtrip {

class SearchShare {
 public:
  SearchShare(const SearchScope& scope, StartKeys start_keys);
  SearchShare(const SearchShare&) = delete;
  ~SearchShare() { worker_.lists.close_lists(scope_.first_list, scope_.get_list_count()); }

  const Slice& get_slice() const { return scope_.slice; }
  unsigned get_step_count() const {
    if (scope_.home) return 2 * level_count_ + 1 + kRequestStepCount;
    return level_count_ + 2 * path_level_count_ + (paths_.is_join_shared() ? 2 : 1);
  }
  // All workers run the same step in the same round.
  void run_step(unsigned step);
  // After the last step.
  void write_cycles() { paths_.write_cycles(start_keys_); }
  size_t get_memory_bytes() const;
  // Between two steps: frees the stored outermost layers, which later steps then read again. Returns their
  // bytes.
  size_t evict_outer_layers();

 private:
  // In the crossing phase: one step requests the home's outermost rows, and one reads them.
  static constexpr unsigned kRequestStepCount = 2;

  void run_crossing_step(unsigned step);
  void visit_level(unsigned level, auto visit) const;
  void visit_frontier(Direction side, unsigned depth, const std::function<void(KeySpan)>& visit);
  void read_layer(Direction side, unsigned depth, const std::function<void(LayerChunk&)>& visit);
  void flush_targets(ListId list);
  void send_targets(ListId list, KeyRange range, auto produce);
  void send_foreign_targets(Direction side, unsigned depth, std::span<LayerChunk> layer);
  void expand_inner_layer(Direction side, unsigned depth);
  void expand_outer_layers();

  bool has_meeting_vertices() const;
  void collect_side(Direction side, DecodedRuns& all);
  void request_home_rows(Direction side, Array<uint32_t> sources);
  void return_departed_walks();
  void restore_side(Direction side, DecodedRuns& all);
  void intersect_sides();
  void send_unblocked(Direction side, unsigned depth, const DecodedRuns& arrivals);
  Array<uint32_t> unblock_edges(Direction side, unsigned depth);
  void unblock_frontier(Direction side, unsigned depth, KeySpan sources);

  const SearchScope scope_;
  CellWorker& worker_;
  const KeyRange owned_keys_;
  const uint32_t start_key_;  // of the lowest start vertex
  const unsigned level_count_;
  const unsigned path_level_count_;  // the levels whose edges are not all implied

  const StartKeys start_keys_;
  std::optional<HomeWalks> home_walks_;                  // only at the home
  std::vector<Array<uint32_t>> cached_frontiers_;        // by SearchScope::get_layer_index
  std::array<std::vector<LayerChunk>, 2> outer_layers_;  // by Direction
  bool are_outer_layers_evicted_ = false;
  Array<uint32_t> meetings_;               // in ascending order; a superset
  std::array<DecodedRuns, 2> candidates_;  // by Direction: what the return step has left of the sides
  PathStore paths_;
};

}  // namespace roundtrip
