#include "search/walks/block_builder.h"

namespace roundtrip {

void BlockBuilder::add_graph(CycleGraph& graph, double load, double pair_count) {
  if (load > 0.5) return queue_block(graph, load, pair_count);
  if (open_load_ + load > 1) queue_open_block();
  open_block_.append_graph(graph);
  open_load_ += load;
  open_pair_count_ += pair_count;
}

void BlockBuilder::flush_block() {
  queue_open_block();
  write_queue();
}

void BlockBuilder::queue_open_block() {
  if (open_block_.starts.empty()) return;
  queue_block(open_block_, std::exchange(open_load_, 0), std::exchange(open_pair_count_, 0));
}

void BlockBuilder::queue_block(CycleGraph& block, double load, double pair_count) {
  queue_.push_back(std::exchange(block, {}));
  queued_load_ += load;
  queued_pair_count_ += pair_count;
  if (queued_load_ > queued_load_max_) return write_queue();
  queue_.back().shrink_to_fit();
}

void BlockBuilder::write_queue() {
  if (queue_.empty()) return;
  written_cycle_count_ += static_cast<double>(write_blocks_(queue_));
  written_pair_count_ += std::exchange(queued_pair_count_, 0);
  queued_load_ = 0;
  queue_.clear();
}

}  // namespace roundtrip
