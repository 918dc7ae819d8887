// Assigns consecutive indices to the accounts of one bucket. They are few, so the table stays in the
// processor's cache, and it is sparse, so that nearly every lookup ends at its first slot.
#pragma once

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>
#include <vector>

#include "base/sort.h"
#include "graph/packed_key.h"
#include "ingest/stages/account_key.h"

namespace roundtrip {

template <class Key>
class KeyDictionary {
 public:
  static constexpr size_t kSlotsPerKeyMin = 6;
  // The slots, the key, and the arrays by index that sorting needs.
  static constexpr size_t kBytesPerKeyMax = 2 * kSlotsPerKeyMin * sizeof(uint32_t) + 24;

  explicit KeyDictionary(size_t memory_bytes)
      : memory_bytes_(memory_bytes), slots_(kSlotCountMin, kEmptySlot) {}

  size_t size() const { return keys_.size(); }
  size_t get_memory_bytes() const { return size() * kBytesPerKeyMax + used_block_count_ * kTextBlockBytes; }
  // Valid until the dictionary is cleared.
  Key get_key(size_t index) const { return keys_[index]; }

  // Returns the index of `key`, which is added if it is new. Throws kOutOfMemory.
  uint32_t intern_key(Key key) {
    for (size_t slot_index = key.compute_order_hash();; ++slot_index) {
      slot_index &= slots_.size() - 1;
      const uint32_t index = slots_[slot_index];
      if (index == kEmptySlot) [[unlikely]]
        return add_key(key, slot_index);
      if (key == keys_[index]) [[likely]]
        return index;
    }
  }

  std::optional<uint32_t> find_key(Key key) const {
    for (size_t slot_index = key.compute_order_hash();; ++slot_index) {
      const uint32_t index = slots_[slot_index & (slots_.size() - 1)];
      if (index == kEmptySlot) return std::nullopt;
      if (key == keys_[index]) return index;
    }
  }

  // The indices below `fixed_count`, then the others by ascending order hash. That order does not depend on
  // the order in which the keys were added.
  Array<uint32_t> list_sorted_indices(size_t fixed_count = 0) const {
    Array<uint64_t> entries(size() - fixed_count);
    for (size_t index = fixed_count; index < size(); ++index) {
      entries[index - fixed_count] = pack_key(get_high_half(keys_[index].compute_order_hash()), index);
    }
    sort_keys(entries);
    const auto get_full_order = [this](uint64_t entry) {
      const Key key = keys_[get_low_half(entry)];
      return std::tuple(key.compute_order_hash(), key.get_token(),
                        key.is_integer() ? std::string_view() : as_text(key.get_packed_text()));
    };
    for (auto* first = entries.begin(); first != entries.end();) {
      auto* last = std::find_if(first, entries.end(), [&](uint64_t entry) {
        return get_high_half(entry) != get_high_half(*first);
      });
      if (last - first > 1) std::ranges::sort(first, last, {}, get_full_order);
      first = last;
    }
    Array<uint32_t> indices(size());
    std::iota(indices.begin(), indices.begin() + fixed_count, 0);
    std::ranges::transform(entries, indices.begin() + fixed_count, get_low_half);
    return indices;
  }

  void clear() {
    slots_.assign(slots_.size(), kEmptySlot);
    keys_.clear();
    used_block_count_ = 0;
    text_end_ = text_limit_ = nullptr;
  }

 private:
  static constexpr uint32_t kEmptySlot = UINT32_MAX;
  static constexpr size_t kSlotCountMin = 1024;
  static constexpr size_t kTextBlockBytes = 8 << 10;

  [[gnu::noinline]] uint32_t add_key(Key key, size_t slot_index) {
    if (get_memory_bytes() > memory_bytes_) {
      throw Error(ErrorCode::kOutOfMemory,
                  "ingest needs more than {} bytes for the {} or more accounts of one shard or bucket",
                  memory_bytes_, size());
    }
    slots_[slot_index] = size();
    keys_.push_back(key.is_integer() ? key : copy_text_key(key));
    if (size() * kSlotsPerKeyMin > slots_.size()) rebuild_slots(2 * slots_.size());
    return size() - 1;
  }

  Key copy_text_key(Key key) {
    if (std::cmp_less(text_limit_ - text_end_, key.get_text_size())) [[unlikely]] {
      if (used_block_count_ == text_blocks_.size()) text_blocks_.emplace_back(kTextBlockBytes);
      text_end_ = text_blocks_[used_block_count_++].data();
      text_limit_ = text_end_ + kTextBlockBytes;
    }
    return Key::from_packed_text(std::exchange(text_end_, key.copy_packed_text(text_end_)),
                                 key.get_text_size());
  }

  void rebuild_slots(size_t slot_count) {
    slots_.assign(slot_count, kEmptySlot);
    for (size_t index = 0; index < size(); ++index) {
      size_t slot_index = keys_[index].compute_order_hash();
      while (slots_[slot_index & (slot_count - 1)] != kEmptySlot) ++slot_index;
      slots_[slot_index & (slot_count - 1)] = index;
    }
  }

  size_t memory_bytes_;
  Array<uint32_t> slots_;            // indices; linear probing from the low bits of the hash
  Array<Key> keys_;                  // by index
  std::vector<Buffer> text_blocks_;  // kept when the dictionary is cleared
  size_t used_block_count_ = 0;
  // The free part of the last used block.
  uint8_t* text_end_ = nullptr;
  uint8_t* text_limit_ = nullptr;
};

}  // namespace roundtrip
