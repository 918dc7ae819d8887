// The steps of a counting sort. Each is a separate loop, because a store whose address takes long to compute
// delays all later loads; see base/grouped_loop.h.
#pragma once

#include <span>

#include "base/grouped_loop.h"

namespace roundtrip {

// Adds the number of occurrences of each of `keys` to its element of `counts`.
inline void count_keys(std::span<const uint32_t> keys, uint32_t* counts) {
  run_grouped_loop(
      keys.size(), [keys](size_t i) { return keys[i]; }, [counts](size_t, uint32_t key) { ++counts[key]; });
}

// Stores `get_value(i)` at the offset of `keys[i]` in `output`, and increments that offset. Overwrites
// `keys`.
template <class Value>
void scatter_values(std::span<uint32_t> keys, uint32_t* offsets, Value* output, auto get_value) {
  const auto load_key = [keys](size_t i) { return keys[i]; };
  run_grouped_loop(keys.size(), load_key,
                   [keys, offsets](size_t i, uint32_t key) { keys[i] = offsets[key]++; });
  run_grouped_loop(keys.size(), load_key, [&](size_t i, uint32_t offset) { output[offset] = get_value(i); });
}

}  // namespace roundtrip
