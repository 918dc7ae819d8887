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
  const GraphPartition& partition;
  BatchMemory& memory;
  size_t chunk_size;  // in keys; bounds the arrays that `memory` does not count
  ListExchange lists;
  PathJoiner joiner;
  double edges_per_row =  // a moving mean
      static_cast<double>(partition.layout.edge_count()) /
      static_cast<double>(partition.layout.vertex_count());

  FilterBuilder filter;
  std::array<Arrivals, 2> sides;  // by Direction
  Array<uint32_t> targets;
  Array<uint32_t> sources;
};

// Each side of a search has one list of each kind for each depth.
enum class ListKind : uint8_t {
  kFrontier,     // this worker's targets of the senders' layers
  kUnblocked,    // in reply: those that are, or lead to, a meeting vertex
  kPathEdges,    // of the partial paths that have arrived
  kSharedEdges,  // meeting edges that their owners pass on
};

struct SearchScope {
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
    return has_one_start && depth == 1 && slice.depths[side] > 1;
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

  CellWorker& worker;
  Slice slice;  // its start vertex is the lowest of the search
  bool has_one_start;
  KeySpace keys;
  ListId first_list = worker.lists.open_lists(get_list_count());
};

}  // namespace roundtrip
