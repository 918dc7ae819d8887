// Vectorized ascending sort of integer keys, dispatched to the processor's widest instruction set.
#pragma once

#include <cstdint>
#include <span>

namespace roundtrip {

void sort_keys(std::span<uint32_t> keys);
void sort_keys(std::span<uint64_t> keys);

}  // namespace roundtrip
