#pragma once

#include <array>

#include "graph/direction.h"
#include "scc/round_credit.h"
#include "scc/set_sender.h"
#include "scc/worker.h"

namespace roundtrip {

inline constexpr uint8_t kNoPivot = UINT8_MAX;

struct PivotLabels {
  // By Direction and local index: the label of the first pivot to arrive.
  std::array<Array<uint8_t>, 2> pivots;
  // By Direction: the local indexes that were reached but have not passed the label on.
  std::array<Array<uint32_t>, 2> frontiers;

  bool is_reached(Direction direction, uint32_t index) const { return pivots[direction][index] != kNoPivot; }
};

// A breadth-first search in both directions at once. Every method is collective.
class PivotTraversal {
 public:
  // Starts from every worker's `pivot`, a local index or kNoVertex. Its label is the worker's index modulo
  // `label_count`, which is at most the worker count. `rows` is indexed by Direction.
  PivotTraversal(SccWorker& worker, const std::array<Adjacency, 2>& rows, uint32_t pivot,
                 uint32_t label_count);

  // Returns false once the search is complete or bound by latency.
  bool try_run_round();
  // From now on every label that is sent is 0, which takes no bits.
  void merge_labels() { label_count_ = 1; }
  // Of all workers and rounds.
  uint64_t get_followed_edge_count() const { return followed_edge_count_; }
  PivotLabels& get_labels() { return labels_; }

 private:
  // Returns the number of edges.
  uint64_t expand_frontier(Round& round, Direction direction, Array<uint32_t> frontier);
  void receive_labels(Direction direction, ByteSpan batch);

  SccWorker& worker_;
  const std::array<Adjacency, 2>& rows_;
  uint32_t label_count_;
  PivotLabels labels_;
  SetSender sender_;  // of local index * label_count_ + label
  RoundCredit credit_;
  uint64_t followed_edge_count_ = 0;
};

}  // namespace roundtrip
