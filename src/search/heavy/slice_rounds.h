// Turns the last edges of a slice into matches and passes them to the collector, in rounds of ascending
// meeting vertices. Only one round has nodes in the outermost layers at a time, so memory does not limit how
// many matches a slice may have.
#pragma once

#include "search/heavy/slice_memory.h"
#include "search/heavy/slice_splitter.h"
#include "search/paths/cycle_collector.h"

namespace roundtrip {

class SliceRounds {
 public:
  // `blocking_time` is what the slice has cost so far, in time slices.
  SliceRounds(SliceLayers& layers, TaskStack& tasks, CycleCollector& collector, double blocking_time)
      : layers_(layers), tasks_(tasks), collector_(collector), blocking_time_(blocking_time) {}

  void set_memory_limit(size_t bytes_max) { bytes_max_ = bytes_max; }
  void release_memory() {
    matches_ = {};
    layers_.scratch = {};
  }
  // The last edges that the next round should have.
  size_t get_edge_count_target() const;
  size_t get_done_edge_count() const { return done_edge_count_; }

  void collect_self_loop();
  // `edges` are in the order of their meeting vertices, which follow those of earlier calls. Returns false if
  // it has deferred the rest of the slice, which has about `later_edge_count` edges beyond these.
  bool collect_edges(EdgeSpans edges, size_t later_edge_count);

 private:
  // Pushes the cycles from `first_meeting` on as slices, if they would take too long.
  bool try_defer_remainder(Vertex first_meeting, size_t remaining_edge_count);
  EdgeSpans resolve_round(const EdgeSpans& edges);

  SliceLayers& layers_;
  TaskStack& tasks_;
  CycleCollector& collector_;
  double blocking_time_;
  TaskStack::Clock::time_point start_time_ = TaskStack::Clock::now();
  size_t bytes_max_ = 0;
  double bytes_per_edge_ = kRoundBytesPerEdge;  // in the latest round
  size_t done_edge_count_ = 0;
  std::array<Array<Match>, 2> matches_;
};

}  // namespace roundtrip
