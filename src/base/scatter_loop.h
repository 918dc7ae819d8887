// A loop that appends values to buckets. As in base/grouped_loop.h, a group of iterations loads all its
// addresses before it stores through any of them, which here takes two steps.
#pragma once

#include <array>
#include <cstddef>

namespace roundtrip {

// For each index below `count`, in order: advances the cursor at `get_cursor(index)` by `step`, and calls
// `store(index, cursor)` with its earlier value. `store` must not change a cursor.
[[gnu::always_inline]] inline void run_scatter_loop(size_t count, ptrdiff_t step, auto get_cursor,
                                                    auto store) {
  constexpr size_t kGroupSize = 8;
  const auto advance_cursor = [step](auto* cursor) {
    const auto position = *cursor;
    *cursor = position + step;
    return position;
  };
  size_t first = 0;
  for (; first + kGroupSize <= count; first += kGroupSize) {
    std::array<decltype(get_cursor(first)), kGroupSize> cursors;
    std::array<decltype(advance_cursor(cursors[0])), kGroupSize> positions;
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroupSize; ++i) {
      cursors[i] = get_cursor(first + i);
      asm volatile("" : "+r"(cursors[i]));  // keeps the load here
    }
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroupSize; ++i) positions[i] = advance_cursor(cursors[i]);
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroupSize; ++i) store(first + i, positions[i]);
  }
  for (; first < count; ++first) store(first, advance_cursor(get_cursor(first)));
}

}  // namespace roundtrip
