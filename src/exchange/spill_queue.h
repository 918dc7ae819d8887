#pragma once

#include "exchange/worker_context.h"

namespace roundtrip {

// A first-in, first-out queue of batches that keeps at most `memory_bytes` in memory and the rest in a
// checksummed file in the worker's spill directory. Throws kDiskFull or kCorrupt.
class SpillQueue {
 public:
  SpillQueue(WorkerContext& context, size_t memory_bytes);

  void push_batch(ByteSpan batch);
  // Moves the oldest batch to `batch`, or returns false if the queue is empty.
  bool try_pop_batch(Buffer& batch);
  uint64_t get_size_bytes() const;
};

}  // namespace roundtrip
