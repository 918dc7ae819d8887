#include "ingest/account_dictionary.h"

#include <algorithm>
#include <bit>

#include "base/sort.h"
#include "graph/packed_key.h"

namespace roundtrip {
namespace {

// Inline and by words, because a call to memcmp costs more than comparing a short ID does.
bool are_texts_equal(std::string_view left, std::string_view right) {
  if (left.size() != right.size() || left.size() < sizeof(uint64_t)) return left == right;
  const auto get_difference = [&](size_t offset) {
    return load_unaligned<uint64_t>(&as_bytes(left)[offset]) ^
           load_unaligned<uint64_t>(&as_bytes(right)[offset]);
  };
  const size_t last_offset = left.size() - sizeof(uint64_t);
  for (size_t offset = 0; offset < last_offset; offset += sizeof(uint64_t)) {
    if (get_difference(offset) != 0) return false;
  }
  return get_difference(last_offset) == 0;
}

}  // namespace

size_t AccountDictionary::get_slot_count(size_t account_count) {
  return std::bit_ceil(account_count + account_count / 2 + 1);
}

size_t AccountDictionary::get_peak_memory_bytes(size_t batch_size) const {
  const size_t account_count = size() + batch_size;
  return get_slot_count(account_count) * sizeof(Slot) +
         account_count * (2 * sizeof(uint64_t) + sizeof(uint32_t)) + text_.size();
}

void AccountDictionary::intern_accounts(std::span<const AccountView> accounts, uint32_t* indices) {
  check_invariant(accounts.size() <= kBatchSizeMax, "the batch of accounts is too large");
  if (const size_t slot_count = get_slot_count(size() + accounts.size()); slot_count > slots_.size()) {
    rebuild_slots(slot_count);
  }
  std::array<uint64_t, kBatchSizeMax> hashes;
  const size_t mask = slots_.size() - 1;
  for (size_t i = 0; i < accounts.size(); ++i) {
    hashes[i] = accounts[i].compute_hash();
    // The slot may straddle two cache lines, and probing may continue to the next slot.
    __builtin_prefetch(slots_.data() + (hashes[i] & mask));
    __builtin_prefetch(slots_.data() + (hashes[i] & mask) + 2);
  }
  for (size_t i = 0; i < accounts.size() && !text_.empty(); ++i) {
    if (!accounts[i].is_integer()) prefetch_text(hashes[i]);
  }
  for (size_t i = 0; i < accounts.size(); ++i) {
    indices[i] = accounts[i].is_integer() ? intern_integer(accounts[i].get_integer(), hashes[i])
                                          : intern_text(accounts[i], hashes[i]);
  }
}

inline void AccountDictionary::prefetch_text(uint64_t hash) const {
  constexpr size_t kTypicalEntryBytes = 28;
  const size_t mask = slots_.size() - 1;
  for (size_t position = hash & mask; slots_[position].key != kEmptyKey; position = (position + 1) & mask) {
    const uint64_t key = slots_[position].key;
    if ((key & ~kOffsetMask) != get_text_tag(hash)) continue;
    __builtin_prefetch(text_.data() + (key & kOffsetMask));
    __builtin_prefetch(text_.data() + (key & kOffsetMask) + kTypicalEntryBytes);
    return;
  }
}

inline uint32_t AccountDictionary::intern_integer(uint64_t value, uint64_t hash) {
  for (size_t position = hash;; ++position) {
    Slot& slot = slots_[position & (slots_.size() - 1)];
    if (slot.key == value) return slot.index;
    if (slot.key == kEmptyKey) return add_key(slot, value);
  }
}

inline uint32_t AccountDictionary::intern_text(AccountView account, uint64_t hash) {
  const uint64_t tag = get_text_tag(hash);
  for (size_t position = hash;; ++position) {
    Slot& slot = slots_[position & (slots_.size() - 1)];
    if (slot.key == kEmptyKey) {
      const uint64_t offset = text_.size();
      append_value(text_, static_cast<uint16_t>(account.get_non_integer().size()));
      text_.append(as_bytes(account.get_non_integer()));
      return add_key(slot, tag | offset);
    }
    if ((slot.key & ~kOffsetMask) == tag &&
        are_texts_equal(decode_key(slot.key).get_non_integer(), account.get_non_integer()))
      return slot.index;
  }
}

uint32_t AccountDictionary::add_key(Slot& slot, uint64_t key) {
  slot = {key, static_cast<uint32_t>(size())};
  keys_.push_back(key);
  return slot.index;
}

void AccountDictionary::rebuild_slots(size_t slot_count) {
  slots_ = {};
  slots_.assign(slot_count, {kEmptyKey, 0});
  const size_t mask = slot_count - 1;
  std::array<uint64_t, kBatchSizeMax> positions;
  for (size_t first = 0; first < size(); first += kBatchSizeMax) {
    const size_t count = std::min(kBatchSizeMax, size() - first);
    for (size_t i = 0; i < count; ++i) {
      positions[i] = get_account(first + i).compute_hash() & mask;
      __builtin_prefetch(slots_.data() + positions[i]);
    }
    for (size_t i = 0; i < count; ++i) {
      size_t position = positions[i];
      while (slots_[position].key != kEmptyKey) position = (position + 1) & mask;
      slots_[position] = {keys_[first + i], static_cast<uint32_t>(first + i)};
    }
  }
}

Array<uint32_t> AccountDictionary::sort_accounts() {
  // Each element is an account's sort key, then its old index.
  Array<uint64_t> order(size());
  for (size_t index = 0; index < size(); ++index) order[index] = get_sort_key(get_account(index)) | index;
  sort_keys(order);
  for (auto* first = order.begin(); first != order.end();) {
    auto* last = std::find_if(first, order.end(),
                              [&](uint64_t entry) { return get_high_half(entry) != get_high_half(*first); });
    if (last - first > 1) {
      std::ranges::sort(first, last, {}, [&](uint64_t entry) { return get_account(get_low_half(entry)); });
    }
    first = last;
  }
  Array<uint32_t> new_indices(size());
  for (size_t index = 0; index < size(); ++index) {
    const uint32_t old_index = get_low_half(order[index]);
    new_indices[old_index] = index;
    order[index] = keys_[old_index];
  }
  keys_ = std::move(order);
  for (Slot& slot : slots_) slot.index = size() == 0 ? 0 : new_indices[slot.index];
  return new_indices;
}

}  // namespace roundtrip
