#include "search/paths/block_builder.h"

namespace roundtrip {
namespace {

constexpr unsigned kAccountUnits = 4;
// Enough for long loops, and few enough that their nodes stay in the second-level cache.
constexpr size_t kPendingReferenceCountMax = 512;
constexpr size_t kPrefetchChunkSize = 128;

// A pending reference names a node of the LayeredGraph, and the Direction that its copy will have.
uint32_t make_pending_reference(uint32_t node_index, Direction direction) {
  return node_index << 1 | direction;
}
uint32_t get_pending_node(uint32_t reference) { return reference >> 1; }
Direction get_pending_direction(uint32_t reference) { return static_cast<Direction>(reference & 1); }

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

// Replaces pending references with indexes in the block, and lists the nodes that need a copy for that.
// Whether a node is new is not predictable, so the loop has no branch.
void BlockBuilder::number_nodes(std::span<uint32_t> references) {
  for (const uint32_t reference : references)
    __builtin_prefetch(&graph_->get_node(get_pending_node(reference)));
  auto next_index = static_cast<uint32_t>(block_.nodes.size() + copied_nodes_.size() - finished_copy_count_);
  uint32_t* new_node = copied_nodes_.extend(references.size());
  for (uint32_t& reference : references) {
    LayeredGraph::Node& node = graph_->get_node(get_pending_node(reference));
    const uint32_t copy_index = std::min<uint32_t>(node.copy_index, next_index);  // kNotCopied is above all
    const bool is_new = copy_index == next_index;
    node.copy_index = copy_index;
    *new_node = std::exchange(reference, copy_index);
    new_node += is_new;
    next_index += is_new;
  }
  copied_nodes_.resize(new_node - copied_nodes_.data());
}

// Adds the next `count` nodes that number_nodes has listed, with pending references to their predecessors.
void BlockBuilder::copy_nodes(size_t count) {
  const std::span<const uint32_t> new_nodes(copied_nodes_.data() + finished_copy_count_, count);
  finished_copy_count_ += count;
  for (const uint32_t reference : new_nodes)
    graph_->prefetch_predecessor(graph_->get_node(get_pending_node(reference)));
  CycleGraph::Node* copy = block_.nodes.extend(count);
  double path_count = 0;
  for (const uint32_t reference : new_nodes) {
    const LayeredGraph::Node node = graph_->get_node(get_pending_node(reference));
    const Direction direction = get_pending_direction(reference);
    const auto first = static_cast<uint32_t>(block_.references.size());
    graph_->visit_predecessors(node, [&](uint32_t predecessor) {
      block_.references.push_back(make_pending_reference(predecessor, direction));
    });
    *copy++ = {node.vertex, first, static_cast<uint32_t>(block_.references.size() - first),
               static_cast<uint8_t>(node.depth), direction};
    path_count += node.walk_count;
  }
  path_count_ += path_count;
}

// Copies breadth-first, so that the cache misses of a whole chunk overlap.
void BlockBuilder::resolve_references() {
  while (resolved_count_ < block_.references.size()) {
    for (const size_t end = block_.references.size(); resolved_count_ < end;) {
      const size_t count = std::min(kPrefetchChunkSize, end - resolved_count_);
      number_nodes({block_.references.data() + resolved_count_, count});
      resolved_count_ += count;
    }
    while (finished_copy_count_ < copied_nodes_.size()) {
      copy_nodes(std::min(kPrefetchChunkSize, copied_nodes_.size() - finished_copy_count_));
    }
  }
  pending_size_max_ = 0;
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
  const auto may_overflow = [&] {
    return get_block_size() + pending_size_max_ + size_max > static_cast<uint32_t>(limits_.block_size_max);
  };
  if (block_.references.size() - resolved_count_ >= kPendingReferenceCountMax || may_overflow()) {
    resolve_references();
    if (may_overflow()) flush_block();
  }
  uint32_t* reference = block_.reserve_group(start_, meeting, heads.matches.size(), tails.matches.size());
  for (const Match match : heads.matches)
    *reference++ = make_pending_reference(get_node_index(match), kForward);
  for (const Match match : tails.matches)
    *reference++ = make_pending_reference(get_node_index(match), kBackward);
  pending_size_max_ += size_max;
  pair_count_ += heads.walk_count * tails.walk_count +
                 limits_.half_path_pair_count * (heads.walk_count + tails.walk_count);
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

void BlockBuilder::release_nodes() {
  resolve_references();
  for (const uint32_t reference : copied_nodes_) {
    graph_->get_node(get_pending_node(reference)).copy_index = LayeredGraph::kNotCopied;
  }
  copied_nodes_.clear();
  finished_copy_count_ = 0;
}

void BlockBuilder::flush_block() {
  release_nodes();
  run_path_pass_(block_);
  block_.clear();
  resolved_count_ = 0;
  path_count_ = 0;
  pair_count_ = 0;
  ++flush_count_;
}

}  // namespace roundtrip
