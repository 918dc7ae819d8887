// Collects pairs of values by destination, until they fill two ValueGroups. Appending to those directly would
// touch three cache lines per pair; this touches one.
#pragma once

#include "graph/packed_key.h"
#include "graph/value_group.h"

namespace roundtrip {

class PairGroups {
 public:
  struct Pair {
    uint32_t destination;
    uint32_t first;
    uint32_t second;
  };

  explicit PairGroups(uint32_t destination_count)
      : sizes_(destination_count, 0), pairs_(size_t{destination_count} * kStride) {}

  // Adds `get_pair(i)` for each i below `count`, and calls `flush(destination, firsts, seconds)` with the
  // groups that become full.
  void add_pairs(size_t count, auto get_pair, auto flush) {
    uint16_t* const sizes = sizes_.data();
    uint64_t* const pairs = pairs_.data();
    for (size_t i = 0; i < count; ++i) {
      const Pair pair = get_pair(i);
      const uint16_t size = sizes[pair.destination]++;
      uint64_t* const position = pairs + pair.destination * kStride + size;
      *position = pack_key(pair.first, pair.second);
      __builtin_prefetch(position + kPairsPerCacheLine, 1);
      if (size == ValueGroup::kSizeMax - 1) [[unlikely]]
        flush_destination(pair.destination, flush);
    }
  }

  void flush_all(auto flush) {
    for (uint32_t destination = 0; destination < sizes_.size(); ++destination) {
      if (sizes_[destination] > 0) flush_destination(destination, flush);
    }
  }

 private:
  static constexpr size_t kPairsPerCacheLine = 8;
  // The padding keeps the destinations out of each other's cache sets.
  static constexpr size_t kStride = ValueGroup::kSizeMax + kPairsPerCacheLine;

  [[gnu::noinline]] void flush_destination(uint32_t destination, auto& flush) {
    const size_t size = std::exchange(sizes_[destination], 0);
    const uint64_t* const pairs = pairs_.data() + destination * kStride;
    ValueGroup firsts;
    ValueGroup seconds;
    for (size_t i = 0; i < size; ++i) {
      firsts[i] = get_high_half(pairs[i]);
      seconds[i] = get_low_half(pairs[i]);
    }
    firsts.resize(size);
    seconds.resize(size);
    flush(destination, firsts, seconds);
  }

  Array<uint16_t> sizes_;
  Array<uint64_t> pairs_;
};

}  // namespace roundtrip
