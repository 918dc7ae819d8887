#pragma once

#include <vector>

#include "exchange/exchange.h"
#include "graph/value_group.h"

namespace roundtrip {

// Sends sets of integers. It collects each destination's values, and sends the distinct ones as bit-packed
// differences, so n values below U take about log2(U / n) + 3 bits each. A value may still arrive repeatedly.
class SetSender {
 public:
  // It holds up to `capacity` values over all destinations.
  SetSender(const Exchange& exchange, size_t capacity);

  // All values until the next finish are below `value_end`.
  void start_sets(Round& round, uint32_t channel, uint32_t value_end);
  void add_value(uint32_t destination, uint32_t value) {
    Cursor& cursor = cursors_[destination];
    // The hardware prefetcher cannot follow one write stream per destination.
    __builtin_prefetch(cursor.position + kPrefetchDistance, 1);
    *cursor.position++ = value;
    if (cursor.position == cursor.limit) [[unlikely]]
      send_values(destination);
  }
  void finish();

  // Calls `visit(const ValueGroup&)` with the values of a batch.
  static void visit_values(ByteSpan batch, auto visit) {
    ValueGroup group;
    for (ByteReader reader(batch); !reader.is_at_end();) {
      group.read_ascending(reader);
      visit(group);
    }
  }

 private:
  static constexpr size_t kPrefetchDistance = 32;

  struct Cursor {
    uint32_t* position;
    uint32_t* limit;
  };

  std::span<const uint32_t> sort_distinct_values(std::span<uint32_t> values);
  void send_values(uint32_t destination);

  uint32_t worker_index_;
  size_t destination_capacity_;
  Array<uint32_t> values_;
  std::vector<Cursor> cursors_;
  Array<uint64_t> bitmap_;
  Round* round_ = nullptr;
  uint32_t channel_ = 0;
  uint32_t value_end_ = 0;
};

}  // namespace roundtrip
