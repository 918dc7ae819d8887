#include "search/walks/block_builder.h"

namespace roundtrip {
namespace {

constexpr unsigned kAccountUnits = 4;
constexpr uint32_t kNotCopied = UINT32_MAX;
// Enough for long loops, and few enough that their entries stay in the second-level cache.
constexpr size_t kPendingReferenceCountMax = 512;
constexpr size_t kPrefetchChunkSize = 128;

// A walk adds at most `depth` entries to a block.
double get_walk_units(unsigned depth) { return (kAccountUnits + 2) * depth + 1; }

}  // namespace

BlockBuilder::BlockBuilder(const BlockLimits& limits, BlockSink write_block)
    : limits_(limits), write_block_(std::move(write_block)) {}

// The most walks that one side of a pairing may have, so that a pairing adds at most half a block.
double BlockBuilder::get_chunk_walk_count_max(unsigned depth) const {
  return limits_.size_max / 4 / get_walk_units(depth);
}

double BlockBuilder::estimate_added_size(const WalkGraph& graph) const {
  return graph.get_walk_count() / std::max(get_chunk_walk_count_max(kCycleLengthMax), 1.0);
}

double BlockBuilder::get_block_size() const {
  return path_count_ + static_cast<uint32_t>(kAccountUnits * (block_.nodes.size() + block_.groups.size()) +
                                             block_.references.size());
}

// Replaces references to the graph with indexes in the block, and lists the entries that need a copy for
// that. Whether an entry is new is not predictable, so the loop has no branch.
void BlockBuilder::number_entries(std::span<uint32_t> references) {
  auto next_index =
      static_cast<uint32_t>(block_.nodes.size() + copied_entries_.size() - finished_copy_count_);
  const WalkGraph::Entry* entries = graph_->get_entries().data();
  uint32_t* copy_indexes = copy_indexes_.data();
  uint32_t* new_entry = copied_entries_.extend(references.size());
  for (const uint32_t reference : references) {
    __builtin_prefetch(&copy_indexes[reference]);
    __builtin_prefetch(&entries[reference]);
  }
  for (uint32_t& reference : references) {
    const uint32_t copy_index = std::min(copy_indexes[reference], next_index);  // kNotCopied is above all
    const bool is_new = copy_index == next_index;
    copy_indexes[reference] = copy_index;
    *new_entry = std::exchange(reference, copy_index);
    new_entry += is_new;
    next_index += is_new;
  }
  copied_entries_.resize(new_entry - copied_entries_.data());
}

// Adds the next `count` entries that number_entries has listed, with unresolved references to their
// predecessors.
void BlockBuilder::copy_entries(size_t count) {
  CycleGraph::Node* copy = block_.nodes.extend(count);
  double path_count = 0;
  for (const uint32_t index : std::span(copied_entries_).subspan(finished_copy_count_, count)) {
    const WalkGraph::Entry& entry = graph_->get_entries()[index];
    *copy++ = {entry.vertex, static_cast<uint32_t>(block_.references.size()), entry.predecessor_count,
               static_cast<uint8_t>(entry.depth), static_cast<Direction>(entry.side)};
    if (entry.predecessor_count == 1) {
      block_.references.push_back(entry.reference);
    } else {
      block_.references.append(graph_->get_predecessors(entry));
    }
    path_count += entry.walk_count;
  }
  finished_copy_count_ += count;
  path_count_ += path_count;
}

// Copies breadth-first, so that the cache misses of a whole chunk overlap.
void BlockBuilder::resolve_references() {
  while (resolved_count_ < block_.references.size()) {
    const size_t count = std::min(kPrefetchChunkSize, block_.references.size() - resolved_count_);
    number_entries(
        {block_.references.data() + std::exchange(resolved_count_, resolved_count_ + count), count});
    copy_entries(copied_entries_.size() - finished_copy_count_);
  }
  pending_size_max_ = 0;
}

inline void BlockBuilder::flush_full_block() {
  if (get_block_size() >= limits_.size_target || pair_count_ >= limits_.pair_count_target) flush_block();
}

void BlockBuilder::add_self_loop(Vertex start) {
  block_.add_group(start, start, {}, {});
  flush_full_block();
}

void BlockBuilder::add_pairing(Vertex meeting, EntryChunk heads, EntryChunk tails) {
  const double size_max =
      heads.walk_count * walk_units_[kForward] + tails.walk_count * walk_units_[kBackward];
  const auto may_overflow = [&] {
    return get_block_size() + pending_size_max_ + size_max > limits_.size_max;
  };
  if (block_.references.size() - resolved_count_ >= kPendingReferenceCountMax || may_overflow()) {
    resolve_references();
    if (may_overflow()) flush_block();
  }
  uint32_t* reference =
      block_.reserve_group(graph_->get_start(), meeting, heads.entries.size(), tails.entries.size());
  std::ranges::copy(tails.entries, std::ranges::copy(heads.entries, reference).out);
  pending_size_max_ += size_max;
  pair_count_ += heads.walk_count * tails.walk_count +
                 limits_.pairs_per_half_path * (heads.walk_count + tails.walk_count);
  flush_full_block();
}

// Appends entries that each have at most `walk_count_max` walks, or one, and together the walks of entry
// `index`.
void BlockBuilder::divide_entry(uint32_t index, double walk_count_max, std::vector<uint32_t>& parts) {
  const WalkGraph::Entry entry = graph_->get_entries()[index];
  if (entry.walk_count <= std::max(walk_count_max, 1.0)) return parts.push_back(index);
  if (!parts_by_entry_.contains(index)) {
    std::vector<uint32_t> predecessors;
    for (const uint32_t predecessor : Array<uint32_t>(graph_->get_predecessors(graph_->get_entries()[index])))
      divide_entry(predecessor, walk_count_max, predecessors);
    for (WalkGraph::EntryList rest = predecessors; !rest.empty();) {
      parts_by_entry_[index].push_back(
          graph_->add_entry(entry.vertex, take_chunk(rest, walk_count_max).entries));
      copy_indexes_.push_back(kNotCopied);
    }
  }
  std::ranges::copy(parts_by_entry_.at(index), std::back_inserter(parts));
}

// Removes and returns at least one leading entry, and more while their walks stay within `walk_count_max`.
BlockBuilder::EntryChunk BlockBuilder::take_chunk(WalkGraph::EntryList& entries,
                                                  double walk_count_max) const {
  double walk_count = 0;
  size_t count = 0;
  for (; count < entries.size(); ++count) {
    const double entry_walk_count = graph_->get_entries()[entries[count]].walk_count;
    if (count > 0 && walk_count + entry_walk_count > walk_count_max) break;
    walk_count += entry_walk_count;
  }
  return {std::exchange(entries, entries.subspan(count)).first(count), walk_count};
}

void BlockBuilder::add_large_pairing(WalkGraph::Pairing pairing) {
  std::array<std::vector<uint32_t>, 2> parts;
  for (const Direction side : kDirections) {
    for (const uint32_t entry : Array<uint32_t>(graph_->get_entries(pairing, side)))
      divide_entry(entry, walk_count_maxima_[side], parts[side]);
  }
  for (WalkGraph::EntryList heads = parts[kForward]; !heads.empty();) {
    const EntryChunk head_chunk = take_chunk(heads, walk_count_maxima_[kForward]);
    const double tail_count_max =
        std::min(walk_count_maxima_[kBackward], limits_.pair_count_target / head_chunk.walk_count);
    for (WalkGraph::EntryList tails = parts[kBackward]; !tails.empty();)
      add_pairing(pairing.meeting, head_chunk, take_chunk(tails, tail_count_max));
  }
}

void BlockBuilder::add_graph(WalkGraph& graph, std::array<unsigned, 2> depths) {
  graph_ = &graph;
  for (const Direction side : kDirections) {
    walk_units_[side] = get_walk_units(depths[side] - 1);
    walk_count_maxima_[side] = get_chunk_walk_count_max(depths[side] - 1);
  }
  while (copy_indexes_.size() < graph.get_entries().size()) copy_indexes_.push_back(kNotCopied);
  for (const WalkGraph::Pairing& pairing : graph.get_pairings()) {
    const auto [head_count, tail_count] = pairing.walk_counts;
    if (head_count > walk_count_maxima_[kForward] || tail_count > walk_count_maxima_[kBackward] ||
        double{head_count} * tail_count > limits_.pair_count_target) [[unlikely]] {
      add_large_pairing(pairing);
    } else {
      add_pairing(pairing.meeting, {graph.get_entries(pairing, kForward), head_count},
                  {graph.get_entries(pairing, kBackward), tail_count});
    }
  }
  release_entries();
  copy_indexes_.resize(graph.get_entries().size());
  if (!parts_by_entry_.empty()) parts_by_entry_.clear();
}

void BlockBuilder::release_entries() {
  resolve_references();
  for (const uint32_t entry : copied_entries_) copy_indexes_[entry] = kNotCopied;
  copied_entries_.clear();
  finished_copy_count_ = 0;
}

void BlockBuilder::flush_block() {
  release_entries();
  write_block_(block_);
  block_.clear();
  resolved_count_ = 0;
  path_count_ = 0;
  pair_count_ = 0;
}

}  // namespace roundtrip
