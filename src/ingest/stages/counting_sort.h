#pragma once

#include <span>
#include <utility>

#include "base/array.h"

namespace roundtrip {

// A stable sort of the elements i by keys[i], which are below `key_count`. Calls `store(i, sorted index)`.
inline void sort_by_counting(std::span<const uint32_t> keys, size_t key_count, auto store) {
  Array<uint32_t> offsets(key_count, 0);
  for (const uint32_t key : keys) ++offsets[key];
  uint32_t total = 0;
  for (uint32_t& offset : offsets) total += std::exchange(offset, total);
  for (size_t index = 0; index < keys.size(); ++index) store(index, offsets[keys[index]]++);
}

}  // namespace roundtrip
