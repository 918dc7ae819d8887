// Assigns consecutive indices to the accounts of one bucket. They are few, so the table stays in the
// processor's cache, and it is sparse, so that nearly every lookup ends at its first slot.
#pragma once

#include <span>

#include "ingest/stages/account_key.h"

namespace roundtrip {

class KeyDictionary {
 public:
  explicit KeyDictionary(size_t memory_bytes);

  size_t size() const { return signatures_.size(); }
  // Valid until the dictionary changes.
  AccountKey get_key(size_t index) const {
    if (signatures_[index] < kTextFlag) return AccountKey::from_integer(signatures_[index]);
    return get_text_key(index);
  }

  // Sets indices[i] to the index of keys[i], which is added if it is new. Throws kOutOfMemory.
  void intern_keys(std::span<const AccountKey> keys, Array<uint32_t>& indices);
  // The indices by ascending AccountKey::compute_order_hash. The order of the keys does not depend on the
  // order in which they were added.
  Array<uint32_t> list_sorted_indices() const;
  void clear();

 private:
  static constexpr uint64_t kTextFlag = uint64_t{1} << 63;
  static constexpr uint32_t kEmptySlot = UINT32_MAX;

  AccountKey get_text_key(size_t index) const {
    return AccountKey::from_packed_text(&text_[text_offsets_[index]],
                                        text_offsets_[index + 1] - text_offsets_[index]);
  }
  uint32_t add_key(AccountKey key, uint64_t signature, size_t slot_index);

  size_t memory_bytes_;
  Array<uint32_t> slots_;         // indices; linear probing from the low bits of the hash
  Array<uint64_t> signatures_;    // by index: the integer, or kTextFlag | the hash
  Array<uint64_t> text_offsets_;  // by index, and one more
  Buffer text_;
};

}  // namespace roundtrip
