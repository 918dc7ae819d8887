// Packs small graphs together into blocks, and queues full blocks. Fetching accounts takes a round of queries
// to all partitions, which the blocks of the queue share.
#pragma once

#include "results/cycle_graph.h"

namespace roundtrip {

class BlockBuilder {
 public:
  // Empties `blocks`, and returns the number of their cycles.
  using BlockWriter = std::function<uint64_t(std::span<CycleGraph> blocks)>;

  // The queue is written once its loads add up to more than `queued_load_max`.
  explicit BlockBuilder(BlockWriter write_blocks, double queued_load_max = 0)
      : write_blocks_(std::move(write_blocks)), queued_load_max_(queued_load_max) {}

  // `load` is the size of `graph` relative to the limits of a block, and at most about 1. Modifies `graph`.
  void add_graph(CycleGraph& graph, double load, double pair_count);
  // Of the block that is being filled.
  double get_load() const { return open_load_; }
  // Of all graphs, if the same share of the pairs are cycles in those that are not yet written.
  double estimate_cycle_count() const {
    return written_cycle_count_ +
           (open_pair_count_ + queued_pair_count_) * (1 + written_cycle_count_) / (1 + written_pair_count_);
  }
  // Writes all graphs that have been added.
  void flush_block();

 private:
  void queue_block(CycleGraph& block, double load, double pair_count);
  void queue_open_block();
  void write_queue();

  BlockWriter write_blocks_;
  double queued_load_max_;
  CycleGraph open_block_;
  double open_load_ = 0;
  double open_pair_count_ = 0;
  std::vector<CycleGraph> queue_;
  double queued_load_ = 0;
  double queued_pair_count_ = 0;
  double written_pair_count_ = 0;
  double written_cycle_count_ = 0;
};

}  // namespace roundtrip
