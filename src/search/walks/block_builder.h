// Packs small graphs together into blocks.
#pragma once

#include "results/cycle_graph.h"

namespace roundtrip {

class BlockBuilder {
 public:
  // `write_block` may modify the block, and returns the number of its cycles.
  explicit BlockBuilder(std::function<uint64_t(CycleGraph&)> write_block)
      : write_block_(std::move(write_block)) {}

  // `load` is the size of `graph` relative to the limits of a block, and at most about 1. Modifies `graph`.
  void add_graph(CycleGraph& graph, double load, double pair_count) {
    if (load > 0.5) return write_graph(graph, pair_count);
    if (load_ + load > 1) flush_block();
    block_.append_graph(graph);
    load_ += load;
    pair_count_ += pair_count;
  }
  // Of the graphs that are not yet written.
  double get_load() const { return load_; }
  // Of all graphs, if the same share of the pairs are cycles in those that are not yet written.
  double estimate_cycle_count() const {
    return written_cycle_count_ + pair_count_ * (1 + written_cycle_count_) / (1 + written_pair_count_);
  }
  void flush_block() {
    write_graph(block_, std::exchange(pair_count_, 0));
    block_.clear();
    load_ = 0;
  }

 private:
  void write_graph(CycleGraph& graph, double pair_count) {
    written_cycle_count_ += static_cast<double>(write_block_(graph));
    written_pair_count_ += pair_count;
  }

  std::function<uint64_t(CycleGraph&)> write_block_;
  CycleGraph block_;
  double load_ = 0;
  double pair_count_ = 0;
  double written_pair_count_ = 0;
  double written_cycle_count_ = 0;
};

}  // namespace roundtrip
