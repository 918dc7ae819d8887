// A loop for stores whose addresses depend on loaded values, as in a scatter or a compaction.
//
// Many hypervisors disable speculative store bypass. A load then waits until the addresses of all earlier
// stores are known, so the iterations of such a loop run one after another, each at the full latency of its
// loads. Loading a group of values before storing any shares that latency. See journal/store-bypass.md.
#pragma once

#include <array>
#include <cstddef>

namespace roundtrip {

// Calls `store(index, load(index))` for each index below `count`, in order. `load` may run before the `store`
// calls of up to kGroupSize - 1 earlier indexes.
template <size_t kGroupSize = 8>
[[gnu::always_inline]] inline void run_grouped_loop(size_t count, auto load, auto store) {
  size_t first = 0;
  for (; first + kGroupSize <= count; first += kGroupSize) {
    std::array<decltype(load(first)), kGroupSize> values;
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroupSize; ++i) {
      values[i] = load(first + i);
      asm volatile("" : "+r"(values[i]));  // keeps the load here, and its value in a register
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroupSize; ++i) store(first + i, values[i]);
  }
  for (; first < count; ++first) store(first, load(first));
}

}  // namespace roundtrip
