#include "search/block_builder.h"

namespace roundtrip {
namespace {

constexpr unsigned kAccountUnits = 4;

// A walk adds at most `depth` nodes to a block.
double get_walk_units(unsigned depth) { return (kAccountUnits + 2) * depth + 1; }

}  // namespace

BlockBuilder::BlockBuilder(const SearchLimits& limits, PathPass run_path_pass)
    : limits_(limits), run_path_pass_(std::move(run_path_pass)) {
  for (unsigned depth = 0; depth < kCycleLengthMax; ++depth) {
    chunk_walk_count_maxima_[depth] = static_cast<double>(limits.block_size_max) / 4 / get_walk_units(depth);
  }
}

double BlockBuilder::get_block_size() const {
  return path_count_ + static_cast<uint32_t>(kAccountUnits * (block_.nodes.size() + block_.groups.size()) +
                                             block_.references.size());
}

// Returns the node's index in the block.
inline uint32_t BlockBuilder::find_or_copy_node(uint32_t index, Direction direction) {
  const uint32_t copy_index = graph_->get_node(index).copy_index;
  return copy_index != LayeredGraph::kNotCopied ? copy_index : copy_node(index, direction);
}

uint32_t BlockBuilder::copy_node(uint32_t index, Direction direction) {
  LayeredGraph::Node& node = graph_->get_node(index);
  uint32_t copy_index = 0;
  if (node.has_links || node.depth == 0) {
    const size_t first = predecessor_stack_.size();
    graph_->visit_predecessors(node, [&](uint32_t predecessor) {
      predecessor_stack_.push_back(find_or_copy_node(predecessor, direction));
    });
    copy_index =
        block_.add_node(node.vertex, node.depth, direction, std::span(predecessor_stack_).subspan(first));
    predecessor_stack_.resize(first);
  } else {
    const uint32_t predecessor = find_or_copy_node(node.predecessor, direction);
    copy_index = block_.add_node(node.vertex, node.depth, direction, {&predecessor, 1});
  }
  node.copy_index = copy_index;
  path_count_ += node.walk_count;
  copied_nodes_.push_back(index);
  return copy_index;
}

inline void BlockBuilder::flush_full_block() {
  if (get_block_size() >= static_cast<uint32_t>(limits_.block_size_target) ||
      pair_count_ >= limits_.block_pair_count_target) {
    flush_block();
  }
}

void BlockBuilder::add_self_loop() {
  block_.add_group(start_, start_, {}, {});
  flush_full_block();
}

void BlockBuilder::add_group(Vertex meeting, const NodeList& heads, const NodeList& tails) {
  const double size_max =
      heads.walk_count * get_walk_units(heads.depth) + tails.walk_count * get_walk_units(tails.depth);
  if (get_block_size() + size_max > static_cast<uint32_t>(limits_.block_size_max)) flush_block();
  // The references are reserved first and filled in place; those of the nodes that are copied follow them.
  size_t reference = block_.reserve_group(start_, meeting, heads.matches.size(), tails.matches.size());
  for (const Direction direction : kDirections) {
    for (const Match match : (direction == kForward ? heads : tails).matches) {
      const uint32_t copy_index = find_or_copy_node(get_node_index(match), direction);
      block_.references[reference++] = copy_index;
    }
  }
  pair_count_ += heads.walk_count * tails.walk_count;
  flush_full_block();
}

// Removes and returns at least one leading match, and more while their walks stay within `walk_count_max`.
NodeList BlockBuilder::take_chunk(std::span<const Match>& matches, unsigned depth,
                                  double walk_count_max) const {
  NodeList chunk{.depth = depth};
  size_t count = 0;
  for (; count < matches.size(); ++count) {
    const double node_walk_count = graph_->get_node(get_node_index(matches[count])).walk_count;
    if (count > 0 && chunk.walk_count + node_walk_count > walk_count_max) break;
    chunk.walk_count += node_walk_count;
  }
  chunk.matches = std::exchange(matches, matches.subspan(count)).first(count);
  return chunk;
}

void BlockBuilder::add_groups(Vertex meeting, const NodeList& heads, const NodeList& tails) {
  const double head_count_max = get_chunk_walk_count_max(heads.depth);
  const double tail_count_max = get_chunk_walk_count_max(tails.depth);
  if (heads.walk_count <= head_count_max && tails.walk_count <= tail_count_max &&
      heads.walk_count * tails.walk_count <= limits_.block_pair_count_target) [[likely]] {
    return add_group(meeting, heads, tails);
  }
  for (std::span remaining_heads = heads.matches; !remaining_heads.empty();) {
    const NodeList head_chunk = take_chunk(remaining_heads, heads.depth, head_count_max);
    const double count_max =
        std::min(tail_count_max, limits_.block_pair_count_target / head_chunk.walk_count);
    for (std::span remaining_tails = tails.matches; !remaining_tails.empty();) {
      add_group(meeting, head_chunk, take_chunk(remaining_tails, tails.depth, count_max));
    }
  }
}

void BlockBuilder::forget_copies() {
  for (const uint32_t index : copied_nodes_) graph_->get_node(index).copy_index = LayeredGraph::kNotCopied;
  copied_nodes_.clear();
}

void BlockBuilder::flush_block() {
  forget_copies();
  run_path_pass_(block_);
  block_.clear();
  path_count_ = 0;
  pair_count_ = 0;
  ++flush_count_;
}

}  // namespace roundtrip
