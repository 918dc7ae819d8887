// Collective communication among the workers of one attempt. A worker is one thread; all workers of a group
// run the same program and make the same collective calls in the same order. Every call throws
// Error(kAborted) once the attempt is cancelled or a connection to a member is lost.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/array.h"
#include "base/bytes.h"

namespace roundtrip {

enum class Reduction : uint8_t { kSum, kMin, kMax };

class Exchange {
 public:
  uint32_t get_worker_index() const;
  uint32_t get_worker_count() const;

  // Replaces each element with its reduction over all workers.
  void reduce_all(std::span<uint64_t> values, Reduction reduction);
  uint64_t reduce_all(uint64_t value, Reduction reduction);
  // Returns every worker's `bytes`, by worker index. For small values only.
  std::vector<Buffer> gather_all(ByteSpan bytes);
};

// Receives whole records, in the order in which `sender` wrote them to that channel. `batch` is valid during
// the call and followed by kArrayPaddingBytes readable bytes. A handler must not send.
using BatchHandler = std::function<void(uint32_t sender, ByteSpan batch)>;

// One all-to-all round. Records are batched per channel and destination, and sent against credit. Handlers
// run on the worker's own thread, inside reserve, send, poll and finish, so a worker that waits for credit
// keeps consuming and waits cannot form a cycle. One round is open at a time.
class Round {
 public:
  // One handler per channel.
  Round(Exchange& exchange, std::vector<BatchHandler> handlers);

  // Returns space for one record of at most `max_size` bytes, followed by kArrayPaddingBytes writable ones.
  uint8_t* reserve(uint32_t destination, size_t max_size, uint32_t channel = 0);
  // Completes the record of the last reserve; `end` is the address after its last byte.
  void commit(uint32_t destination, uint8_t* end, uint32_t channel = 0);

  template <class Record>
  void send(uint32_t destination, const Record& record, uint32_t channel = 0) {
    uint8_t* target = reserve(destination, sizeof(Record), channel);
    store_unaligned(target, record);
    commit(destination, target + sizeof(Record), channel);
  }

  // Handles the batches that have arrived, without blocking.
  void poll();
  // Returns when this worker has handled every record that any worker sent to it in this round. The result is
  // the sum of `contribution` over all workers, which saves a separate reduction.
  uint64_t finish(uint64_t contribution = 0);
};

// Adapts `visit(const Record&)` to a channel of fixed-size records.
template <class Record, class Visitor>
BatchHandler handle_records(Visitor visit) {
  return [visit](uint32_t, ByteSpan batch) mutable {
    for (size_t offset = 0; offset + sizeof(Record) <= batch.size(); offset += sizeof(Record)) {
      visit(load_unaligned<Record>(batch.data() + offset));
    }
  };
}

}  // namespace roundtrip
