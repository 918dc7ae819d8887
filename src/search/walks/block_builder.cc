#include "search/walks/block_builder.h"

namespace roundtrip {
namespace {

constexpr double kReferenceBytes = 8;  // in the graph and in the encoded block
constexpr double kPairingBytes = 16;   // the start index and the cycle count
constexpr double kStartBytes = 48;     // the empty path of each side and the cycle count
constexpr uint32_t kNotCopied = UINT32_MAX;
// Enough for long loops, and few enough that their entries stay in the second-level cache.
constexpr size_t kPendingReferenceCountMax = 1024;
constexpr size_t kPrefetchDistance = 32;
constexpr size_t kCopyBytes = 32;
constexpr size_t kCopyChunkSize = 128;

// The edge sum, and a word for every three accounts.
double get_path_bytes(unsigned depth) {
  const unsigned word_count = 1 + (depth + 2) / 3;
  return 8.0 * word_count;
}

// Most lists are short, so a fixed size is copied without a branch, through the padding of both arrays.
inline void copy_list(WalkGraph::EntryList entries, Reference* target) {
  static_assert(kCopyBytes <= kArrayPaddingBytes);
  std::memcpy(target, entries.data(), kCopyBytes);
  if (entries.size_bytes() > kCopyBytes) [[unlikely]] {
    std::memcpy(target, entries.data(), entries.size_bytes());
  }
  target[entries.size() - 1] = entries.back() | kListEndFlag;
}

// Replaces indexes of entries of `graph` with their vertices, appends their predecessors, and returns their
// number of walks. An only predecessor passes through the stack, because copy_list would read past its entry
// into a cache line that was not prefetched.
double copy_chunk(const WalkGraph& graph, std::span<Vertex> chunk, Array<Reference>& predecessors) {
  std::array<uint32_t, kCopyChunkSize + kCopyBytes / sizeof(uint32_t)> references;
  std::array<WalkGraph::EntryList::pointer, kCopyChunkSize> lists;
  std::array<uint32_t, kCopyChunkSize> list_sizes;
  const WalkGraph::Entry* const entries = graph.get_entries().data();
  const std::array<const uint32_t*, 2> bases = {references.data(), graph.get_references().data()};
  size_t reference_count = 0;
  double walk_count = 0;
  for (uint32_t i = 0; i < chunk.size(); ++i) {
    const WalkGraph::Entry entry = entries[chunk[i]];
    const uint32_t has_list = entry.predecessor_count > 1;  // not predictable, hence the mask
    chunk[i] = entry.vertex;
    references[i] = entry.reference;
    lists[i] = bases[has_list] + (i ^ ((i ^ entry.reference) & -has_list));
    __builtin_prefetch(lists[i]);
    __builtin_prefetch(lists[i] + kCopyBytes / sizeof(uint32_t) - 1);
    reference_count += list_sizes[i] = entry.predecessor_count;
    walk_count += entry.walk_count;
  }
  Reference* target = predecessors.extend(reference_count);
  for (size_t i = 0; i < chunk.size(); target += list_sizes[i++])
    copy_list({lists[i], list_sizes[i]}, target);
  return walk_count;
}

}  // namespace

BlockBuilder::BlockBuilder(const BlockLimits& limits, BlockSink write_block)
    : limits_(limits), write_block_(std::move(write_block)) {}

// A walk adds at most `depth` entries to a block.
double BlockBuilder::get_walk_bytes(unsigned depth) const {
  return (limits_.entry_bytes + kReferenceBytes + get_path_bytes(depth)) * depth + kReferenceBytes;
}

// The most walks that one side of a pairing may have, so that a pairing adds at most half a block.
double BlockBuilder::get_chunk_walk_count_max(unsigned depth) const {
  return limits_.size_max / 4 / get_walk_bytes(depth);
}

double BlockBuilder::estimate_added_size(const WalkGraph& graph) const {
  return graph.get_walk_count() / std::max(get_chunk_walk_count_max(kCycleLengthMax), 1.0);
}

inline uint32_t BlockBuilder::add_start(Vertex start) {
  const size_t old_count = block_.starts.size();
  const uint32_t index = block_.add_start(start);
  if (index == old_count) block_size_ += limits_.entry_bytes + kStartBytes;
  return index;
}

// Replaces references to the graph with references to a layer of the block, and adds a pending entry to the
// layer for each that is new. That is not predictable, so the loop has no branch.
void BlockBuilder::number_entries(Direction side, unsigned depth, std::span<Reference> references) {
  block_size_ += kReferenceBytes * static_cast<double>(references.size());
  if (depth == 0) {
    std::ranges::fill(references, add_start(graph_->get_start()) | kListEndFlag);
    return;
  }
  Array<Vertex>& vertices = block_.layers[side][depth].vertices;
  const size_t old_count = vertices.size();
  vertices.extend(references.size());
  const WalkGraph::Entry* const entries = graph_->get_entries().data();
  const auto prefetch_entry = [&](Reference reference) __attribute__((always_inline)) {
    __builtin_prefetch(&copy_indexes_[get_entry_index(reference)]);
    __builtin_prefetch(&entries[get_entry_index(reference)]);
  };
  for (size_t i = 0; i < std::min(kPrefetchDistance, references.size()); ++i) prefetch_entry(references[i]);
  auto count = static_cast<uint32_t>(old_count);
  for (size_t i = 0; i < references.size(); ++i) {
    if (i + kPrefetchDistance < references.size()) prefetch_entry(references[i + kPrefetchDistance]);
    Reference& reference = references[i];
    const uint32_t index = get_entry_index(reference);
    const uint32_t old_copy_index = copy_indexes_[index];
    const uint32_t copy_index = std::min(old_copy_index, count);  // kNotCopied is above all
    copy_indexes_[index] = copy_index;
    reference = copy_index | (reference & kListEndFlag);
    vertices[count] = index;
    count += old_copy_index == kNotCopied;
  }
  vertices.resize(count);
  pending_entry_counts_[side][depth] += count - old_count;
}

// Completes the pending entries of a layer, which makes their new predecessors pending.
void BlockBuilder::copy_entries(Direction side, unsigned depth) {
  CycleGraph::Layer& layer = block_.layers[side][depth];
  const std::span pending =
      std::span(layer.vertices).last(std::exchange(pending_entry_counts_[side][depth], 0));
  const WalkGraph::Entry* const entries = graph_->get_entries().data();
  const size_t first_reference = layer.predecessors.size();
  double path_count = 0;
  if (depth == 1) {
    for (Vertex& vertex : pending) vertex = entries[vertex].vertex;
    layer.predecessors.extend(pending.size());
    path_count = static_cast<double>(pending.size());
  } else {
    for (size_t first = 0; first < pending.size(); first += kCopyChunkSize)
      path_count +=
          copy_chunk(*graph_, pending.subspan(first, std::min(kCopyChunkSize, pending.size() - first)),
                     layer.predecessors);
  }
  block_size_ +=
      limits_.entry_bytes * static_cast<double>(pending.size()) + get_path_bytes(depth) * path_count;
  number_entries(side, depth - 1, std::span(layer.predecessors).subspan(first_reference));
}

// Copies layer by layer, so that the cache misses of a whole layer overlap.
void BlockBuilder::resolve_references() {
  for (const Direction side : kDirections) {
    unsigned depth_max = 0;
    for (const PendingSet& set : pending_sets_) {
      number_entries(
          side, set.depths[side],
          std::span(block_.pairing_sets[set.index].entries[side]).subspan(set.first_references[side]));
      depth_max = std::max(depth_max, set.depths[side]);
    }
    for (unsigned depth = depth_max; depth > 0; --depth) copy_entries(side, depth);
  }
  pending_sets_.clear();
  pending_reference_count_ = 0;
  pending_size_max_ = 0;
}

inline CycleGraph::PairingSet& BlockBuilder::select_pairing_set(CycleGraph::Depths depths) {
  for (const PendingSet& set : pending_sets_) {
    if (set.depths == depths) return block_.pairing_sets[set.index];
  }
  const size_t index = block_.find_or_add_pairing_set(depths);
  CycleGraph::PairingSet& set = block_.pairing_sets[index];
  pending_sets_.push_back({depths, index, {set.entries[kForward].size(), set.entries[kBackward].size()}});
  return set;
}

inline void BlockBuilder::flush_full_block() {
  if (block_size_ >= limits_.size_target || pair_count_ >= limits_.pair_count_target) flush_block();
}

void BlockBuilder::add_self_loop(Vertex start) {
  block_.self_loops.push_back(add_start(start));
  flush_full_block();
}

[[gnu::always_inline]] inline void BlockBuilder::add_pairing(const WalkGraph::Pairing& pairing,
                                                             EntryChunk heads, EntryChunk tails) {
  const double size_max =
      heads.walk_count * walk_bytes_[kForward] + tails.walk_count * walk_bytes_[kBackward];
  const auto may_overflow = [&] { return block_size_ + pending_size_max_ + size_max > limits_.size_max; };
  if (pending_reference_count_ >= kPendingReferenceCountMax || may_overflow()) {
    resolve_references();
    if (may_overflow()) flush_block();
  }
  CycleGraph::PairingSet& set = select_pairing_set({pairing.depths[kForward], pairing.depths[kBackward]});
  set.start_indexes.push_back(add_start(graph_->get_start()));
  set.meetings.push_back(pairing.meeting);
  copy_list(heads.entries, set.entries[kForward].extend(heads.entries.size()));
  copy_list(tails.entries, set.entries[kBackward].extend(tails.entries.size()));
  block_size_ += limits_.entry_bytes + kPairingBytes;
  pending_reference_count_ += heads.entries.size() + tails.entries.size();
  pending_size_max_ += size_max;
  pair_count_ += heads.walk_count * tails.walk_count;
  flush_full_block();
}

// Appends entries that each have at most `walk_count_max` walks, or one, and together the walks of entry
// `index`.
void BlockBuilder::divide_entry(uint32_t index, double walk_count_max, Array<uint32_t>& parts) {
  const WalkGraph::Entry entry = graph_->get_entries()[index];
  if (entry.walk_count <= std::max(walk_count_max, 1.0)) return parts.push_back(index);
  if (!parts_by_entry_.contains(index)) {
    Array<uint32_t> predecessors;
    for (const uint32_t predecessor : Array<uint32_t>(graph_->get_predecessors(graph_->get_entries()[index])))
      divide_entry(predecessor, walk_count_max, predecessors);
    for (WalkGraph::EntryList rest = predecessors; !rest.empty();) {
      parts_by_entry_[index].push_back(
          graph_->add_entry(entry.vertex, take_chunk(rest, walk_count_max).entries));
      copy_indexes_.push_back(kNotCopied);
    }
  }
  parts.append(parts_by_entry_.at(index));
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
  std::array<Array<uint32_t>, 2> parts;
  for (const Direction side : kDirections) {
    for (const uint32_t entry : Array<uint32_t>(graph_->get_entries(pairing, side)))
      divide_entry(entry, walk_count_maxima_[side], parts[side]);
  }
  for (WalkGraph::EntryList heads = parts[kForward]; !heads.empty();) {
    const EntryChunk head_chunk = take_chunk(heads, walk_count_maxima_[kForward]);
    const double tail_count_max =
        std::min(walk_count_maxima_[kBackward], limits_.pair_count_target / head_chunk.walk_count);
    for (WalkGraph::EntryList tails = parts[kBackward]; !tails.empty();)
      add_pairing(pairing, head_chunk, take_chunk(tails, tail_count_max));
  }
}

void BlockBuilder::add_graph(WalkGraph& graph, std::array<unsigned, 2> depths) {
  graph_ = &graph;
  for (const Direction side : kDirections) {
    walk_bytes_[side] = get_walk_bytes(depths[side] - 1);
    walk_count_maxima_[side] = get_chunk_walk_count_max(depths[side] - 1);
  }
  copy_indexes_.assign(graph.get_entries().size(), kNotCopied);
  for (const WalkGraph::Pairing& pairing : graph.get_pairings()) {
    const auto [head_count, tail_count] = pairing.walk_counts;
    if (head_count > walk_count_maxima_[kForward] || tail_count > walk_count_maxima_[kBackward] ||
        double{head_count} * tail_count > limits_.pair_count_target) [[unlikely]] {
      add_large_pairing(pairing);
    } else {
      add_pairing(pairing, {graph.get_entries(pairing, kForward), head_count},
                  {graph.get_entries(pairing, kBackward), tail_count});
    }
  }
  resolve_references();
  copy_indexes_.clear();
  if (!parts_by_entry_.empty()) parts_by_entry_.clear();
}

void BlockBuilder::flush_block() {
  resolve_references();
  write_block_(block_);
  block_.clear();
  std::ranges::fill(copy_indexes_, kNotCopied);
  block_size_ = 0;
  pair_count_ = 0;
}

}  // namespace roundtrip
