#pragma once

#include <span>
#include <utility>

#include "base/array.h"

namespace roundtrip {

// The first half of a counting sort. Returns, by key, where its elements start once `keys` are arranged in
// `key_order`, which is a permutation of all possible keys.
inline Array<uint32_t> compute_group_offsets(std::span<const uint32_t> keys,
                                             std::span<const uint32_t> key_order) {
  Array<uint32_t> offsets(key_order.size(), 0);
  for (const uint32_t key : keys) ++offsets[key];
  uint32_t total = 0;
  for (const uint32_t key : key_order) total += std::exchange(offsets[key], total);
  return offsets;
}

}  // namespace roundtrip
