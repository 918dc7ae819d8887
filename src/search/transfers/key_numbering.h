#pragma once

#include <bit>

#include "base/array.h"
#include "base/hash.h"
#include "graph/packed_key.h"

namespace roundtrip {

// Numbers distinct 64-bit keys from 0, in the order of their first insertion. It takes at most 40 bytes per
// key.
class KeyNumbering {
 public:
  static constexpr uint32_t kAbsent = UINT32_MAX;

  KeyNumbering() { clear(); }

  // The table keeps the size that its last keys needed.
  void clear() {
    slots_.assign(std::bit_ceil(2 * keys_.size() + 16), kEmptySlot);
    keys_.clear();
  }
  size_t size() const { return keys_.size(); }
  uint64_t get_key(uint32_t number) const { return keys_[number]; }
  void prefetch_slot(uint64_t key) const { __builtin_prefetch(&slots_[mix_bits(key) & (slots_.size() - 1)]); }

  // Returns the number of `key`, or kAbsent.
  uint32_t find_number(uint64_t key) const { return get_low_half(slots_[find_position(key)]); }
  // Returns the number of `key`, which is the previous size if it is new.
  uint32_t insert_key(uint64_t key) {
    uint64_t& slot = slots_[find_position(key)];
    if (slot != kEmptySlot) return get_low_half(slot);
    slot = pack_key(get_high_half(mix_bits(key)), keys_.size());
    keys_.push_back(key);
    if (2 * keys_.size() > slots_.size()) [[unlikely]] {
      grow_table();
    }
    return keys_.size() - 1;
  }

 private:
  static constexpr uint64_t kEmptySlot = UINT64_MAX;

  // Of the slot that has `key`, or else of the empty slot for it.
  size_t find_position(uint64_t key) const {
    const uint64_t hash = mix_bits(key);
    for (size_t position = hash;; ++position) {
      const uint64_t slot = slots_[position &= slots_.size() - 1];
      if (slot == kEmptySlot ||
          (get_high_half(slot) == get_high_half(hash) && keys_[get_low_half(slot)] == key))
        return position;
    }
  }

  [[gnu::noinline]] void grow_table() {
    slots_.assign(2 * slots_.size(), kEmptySlot);
    for (uint32_t number = 0; number < keys_.size(); ++number)
      slots_[find_position(keys_[number])] = pack_key(get_high_half(mix_bits(keys_[number])), number);
  }

  Array<uint64_t> slots_;  // the high half of a key's hash, and its number
  Array<uint64_t> keys_;
};

}  // namespace roundtrip
