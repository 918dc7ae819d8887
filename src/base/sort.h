// Vectorized ascending sort of integer keys, dispatched to the processor's widest instruction set.
#pragma once

#include <cstdint>
#include <span>

#include "base/array.h"

namespace roundtrip {

void sort_keys(std::span<uint32_t> keys);
void sort_keys(std::span<uint64_t> keys);

// Also removes duplicates.
void sort_unique_keys(Array<uint32_t>& keys);
template <class Key>
void sort_unique_keys(Array<Key>& keys) {
  sort_keys(keys);
  keys.resize(std::unique(keys.begin(), keys.end()) - keys.begin());
}

}  // namespace roundtrip
