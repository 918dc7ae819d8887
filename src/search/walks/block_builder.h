// Packs small graphs together into blocks.
#pragma once

#include "results/cycle_graph.h"

namespace roundtrip {

class BlockBuilder {
 public:
  // `write_block` may modify the block.
  explicit BlockBuilder(std::function<void(CycleGraph&)> write_block)
      : write_block_(std::move(write_block)) {}

  // `load` is the size of `graph` relative to the limits of a block, and at most about 1. Modifies `graph`.
  void add_graph(CycleGraph& graph, double load) {
    if (load > 0.5) return write_block_(graph);
    if (load_ + load > 1) flush_block();
    block_.append_graph(graph);
    load_ += load;
  }
  // Of the graphs that are not yet written.
  double get_load() const { return load_; }
  void flush_block() {
    write_block_(block_);
    block_.clear();
    load_ = 0;
  }

 private:
  std::function<void(CycleGraph&)> write_block_;
  CycleGraph block_;
  double load_ = 0;
};

}  // namespace roundtrip
