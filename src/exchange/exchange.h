// Collective communication among the workers of one attempt. A worker is one thread; all workers of a group
// run the same program and make the same collective calls in the same order. Every call throws
// Error(kAborted) once the attempt is cancelled or no route leads to a member.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/array.h"
#include "base/bytes.h"

namespace roundtrip {

enum class Reduction : uint8_t { kSum, kMin, kMax };

class Endpoint;

// Up to this many workers, each sends its part of a collective operation to every other: one network hop, but
// a quadratic number of packets. Larger groups reduce in a tree, and end their rounds with a GridStep.
inline constexpr uint32_t kDirectWorkerCountMax = 16;

// Whether all batches travel along the links of the grid, which doubles their bytes: if the group spans very
// many nodes, or if `record_count`, the records of its largest round, gives each pair of nodes few.
bool should_forward_batches(uint64_t worker_count, uint64_t node_count, uint64_t record_count);

class Exchange {
 public:
  explicit Exchange(Endpoint& endpoint) : endpoint_(endpoint) {}

  uint32_t get_worker_index() const;
  uint32_t get_worker_count() const;

  // Replaces each element with its reduction over all workers.
  void reduce_all(std::span<uint64_t> values, Reduction reduction);
  uint64_t reduce_all(uint64_t value, Reduction reduction);
  // Returns every worker's `bytes`, by worker index. For small values only.
  std::vector<Buffer> gather_all(ByteSpan bytes);

  // Starts to connect to the workers that every round needs. Optional.
  void open_links();
  // Applies should_forward_batches, after which not even the owner of a hub connects to other workers than
  // its neighbors in the grid. Optional, and not collective.
  void select_routes(uint64_t record_count);
  // From now on, a round's last batch for a worker is relayed only if it has at most `bytes`. For a program
  // of many rounds, which amortize its connections. Optional, and not collective.
  void limit_relayed_bytes(size_t bytes);
  // For a program whose rounds mostly fit the credit: a receiver then reports only when little credit is
  // left, which saves packets. Optional. All workers must call it before their first round, or none.
  void delay_credit_reports();
  // Aborts this worker's neighbors in the tree. Every aborted worker calls it, so the whole group learns.
  void abandon_group(std::string_view reason);
  // If so, the worker makes no further call, but its program may still return a result.
  bool is_group_abandoned() const { return is_group_abandoned_; }

 private:
  friend class Round;

  Endpoint& endpoint_;
  bool is_group_abandoned_ = false;
  // Round's batch memory by channel and destination, kept so that a nearly empty round allocates little.
  std::vector<Buffer> batch_buffers_;
};

// Receives whole records, in the order in which `sender` wrote them to that channel. `batch` is valid during
// the call and followed by kArrayPaddingBytes readable bytes. A handler must not send.
using BatchHandler = std::function<void(uint32_t sender, ByteSpan batch)>;

// One all-to-all round. Records are batched per channel and destination, and sent against credit. Handlers
// run on the worker's own thread, inside reserve, send, poll and finish, so a worker that waits for credit
// keeps consuming and waits cannot form a cycle. One round is open at a time, from its construction until
// finish returns; handlers also run inside the reductions made meanwhile.
class Round {
 public:
  // One handler per channel.
  Round(Exchange& exchange, std::vector<BatchHandler> handlers);
  Round(const Round&) = delete;
  ~Round();

  // Returns space for one record of at most `max_size` bytes, followed by kArrayPaddingBytes writable ones.
  uint8_t* reserve(uint32_t destination, size_t max_size, uint32_t channel = 0) {
    const Cursor& cursor = cursors_[get_slot(destination, channel)];
    if (static_cast<size_t>(cursor.limit - cursor.position) <= max_size) [[unlikely]] {
      start_batch(destination, max_size, channel);
    }
    // The hardware prefetcher cannot follow one write stream per destination.
    __builtin_prefetch(cursor.position + kPrefetchDistanceBytes, 1);
    return cursor.position;
  }
  // Completes the record of the last reserve; `end` is the address after its last byte.
  void commit(uint32_t destination, uint8_t* end, uint32_t channel = 0) {
    cursors_[get_slot(destination, channel)].position = end;
  }

  template <class Record>
  void send(uint32_t destination, const Record& record, uint32_t channel = 0) {
    uint8_t* target = reserve(destination, sizeof(Record), channel);
    // Committing first saves a reload of the cursor, which the record's bytes could alias.
    commit(destination, target + sizeof(Record), channel);
    store_unaligned(target, record);
  }

  // Handles the batches that have arrived, without blocking.
  void poll();
  // Returns when this worker has handled every record that any worker sent to it in this round. The result is
  // the sum of `contribution` over all workers, which saves a separate reduction. `is_dense`, the same on all
  // workers, means that most pairs of them have a large batch, so that the round should end without relays.
  // It must be false after select_routes.
  uint64_t finish(uint64_t contribution = 0, bool is_dense = false);

 private:
  static constexpr size_t kPrefetchDistanceBytes = 256;

  // The free part of an open batch; null if there is none.
  struct Cursor {
    uint8_t* position = nullptr;
    uint8_t* limit = nullptr;
  };

  size_t get_slot(uint32_t destination, uint32_t channel) const {
    return channel * worker_count_ + destination;
  }
  void start_batch(uint32_t destination, size_t max_size, uint32_t channel);
  size_t get_batch_size(size_t slot) const;
  void flush_batch(uint32_t destination, uint32_t channel, std::optional<uint64_t> contribution);
  void flush_destination(uint32_t destination, std::optional<uint64_t> contribution);
  uint64_t finish_directly(uint64_t contribution);
  uint64_t finish_through_grid(uint64_t contribution);

  Exchange& exchange_;
  size_t worker_count_;
  uint32_t channel_count_;
  std::vector<Cursor> cursors_;
  bool is_open_ = true;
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
