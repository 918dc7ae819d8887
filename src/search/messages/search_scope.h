// What all steps of one search use at one worker.
#pragma once

#include "base/sort.h"
#include "exchange/list_exchange.h"
#include "search/messages/key_space.h"
#include "search/path_joiner.h"

namespace roundtrip {

// The memory of the batch at hand. Once a call returns false, so do all later ones, and the batch is
// discarded after the step. The step should still report what it would need, which decides how the batch is
// divided.
class BatchMemory {
 public:
  virtual ~BatchMemory() = default;
  // Adds `bytes` until the end of the step. Dividing the slice's class at `position` would divide them.
  virtual bool try_allocate(size_t bytes, unsigned position) = 0;
  // Adds `bytes` to the expected peak, so that a batch that will not fit fails before it has sent much.
  virtual bool try_expect(size_t bytes) = 0;
};

// What all searches of one worker use in turn.
struct CellWorker {
  // A false positive travels on as a path, so a small filter gets many words per key.
  void reset_filter(size_t key_count, unsigned seed) {
    filter.reset(std::clamp<size_t>(4096, key_count, 16 * key_count), seed);
  }
  // Replaces `filter` with one of `key_sets`, which has room for `later_key_count` more.
  void fill_filter(std::initializer_list<KeySpan> key_sets, unsigned seed, size_t later_key_count = 0) {
    for (const KeySpan keys : key_sets) later_key_count += keys.size();
    reset_filter(2 * later_key_count, seed);
    for (const KeySpan keys : key_sets) filter.insert_vertices(keys);
  }

  const GraphPartition& partition;
  const CutIndex* cut_index;  // only in the crossing phase
  BatchMemory& memory;
  size_t chunk_size;  // in keys; bounds the arrays that `memory` does not count
  ListExchange lists;
  PathJoiner joiner;
  double edges_per_row =  // a moving mean
      static_cast<double>(partition.layout.edge_count()) /
      static_cast<double>(partition.layout.vertex_count());

  FilterBuilder filter;
  std::array<DecodedRuns, 2> sides;  // by Direction
  Array<uint32_t> targets;
  Array<uint32_t> sources;
};

// Each side of a search has one list of each kind for each depth.
enum class ListKind : uint8_t {
  kFrontier,     // this worker's targets of the senders' layers
  kUnblocked,    // in reply: those that are, or lead to, a meeting vertex
  kRequested,    // the home's vertices whose outermost rows the return step needs
  kPathEdges,    // of the partial paths that have arrived
  kSharedEdges,  // meeting edges that their owners pass on
};

// The start vertices that one worker owns, by forward depth. Each list ascends.
using StartKeys = std::array<Array<uint32_t>, kCycleLengthMax>;

struct SearchScope {
  // In the crossing phase, start vertices of different depths share a search, whose sides are as deep as any
  // of them needs. Their outermost layers coincide, so a start vertex omits this many first layers.
  unsigned count_omitted_layers(Direction side, unsigned forward_depth) const {
    return slice.depths[side] - (side == kForward ? forward_depth : search_depth - forward_depth);
  }
  size_t get_list_count() const {
    return (static_cast<size_t>(ListKind::kSharedEdges) + 1) * get_depth_sum();
  }
  ListId get_list(ListKind kind, Direction side, unsigned depth) const {
    return first_list + static_cast<size_t>(kind) * get_depth_sum() + get_layer_index(side, depth);
  }
  unsigned get_depth_sum() const { return slice.depths[kForward] + slice.depths[kBackward]; }
  // Numbers the layers of both sides from 0.
  unsigned get_layer_index(Direction side, unsigned depth) const {
    return (side == kForward ? 0 : slice.depths[kForward]) + depth - 1;
  }
  // The first edge of a longer path from the only start vertex follows from the second, and is never sent.
  bool is_implied(Direction side, unsigned depth) const {
    return has_one_start && !home && depth == 1 && slice.depths[side] > 1;
  }

  // For edges at `depth`. If they have few `targets`, only dividing their sources would make them fewer.
  bool try_allocate_edges(Direction side, unsigned depth, KeySpan targets, size_t edge_bytes) const {
    constexpr size_t kSampleSize = 32;
    if (has_one_start && depth > 1 && targets.size() >= kSampleSize) {
      Array<uint32_t> sample(kSampleSize);
      for (size_t i = 0; i < kSampleSize; ++i) sample[i] = targets[targets.size() * i / kSampleSize];
      sort_unique_keys(sample);
      if (sample.size() <= kSampleSize / 8) --depth;
    }
    return worker.memory.try_allocate(targets.size() * edge_bytes, slice.get_position(side, depth));
  }

  // Replaces the worker's filter with one of `key_sets` and of the keys of `list`, which it empties. Returns
  // false instead if there is no key, or no memory at `position`.
  bool try_read_filter(ListId list, std::initializer_list<KeySpan> key_sets, unsigned position) const {
    size_t key_count = worker.lists.get_key_count(list);
    for (const KeySpan keys : key_sets) key_count += keys.size();
    if (key_count == 0 || !worker.memory.try_allocate(key_count * sizeof(uint32_t), position)) return false;
    worker.fill_filter(key_sets, /*seed=*/0, worker.lists.get_key_count(list));
    worker.lists.visit_list(list, /*is_kept=*/false, [&](const DecodedRuns& arrivals) {
      worker.filter.insert_vertices(arrivals.keys);
    });
    return true;
  }

  CellWorker& worker;
  Slice slice;  // its start vertex is the lowest of the search
  unsigned search_depth;
  bool has_one_start;
  std::optional<uint32_t> home;  // only in the crossing phase
  KeySpace keys;
  uint32_t ranks_per_copy;  // between the first start vertices of two consecutive copies
  ListId first_list = worker.lists.open_lists(get_list_count());
};

}  // namespace roundtrip
