// Two 32-bit values in one integer, which sort_keys orders by the high half and then by the low half.
#pragma once

#include <cstdint>
#include <span>

namespace roundtrip {

inline uint64_t pack_key(uint32_t high, uint32_t low) { return uint64_t{high} << 32 | low; }
inline uint32_t get_high_half(uint64_t key) { return static_cast<uint32_t>(key >> 32); }
inline uint32_t get_low_half(uint64_t key) { return static_cast<uint32_t>(key); }

// A radix sort in place. Keys with equal high halves end in any order.
void sort_by_high_half(std::span<uint64_t> keys);

}  // namespace roundtrip
