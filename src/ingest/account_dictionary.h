// Assigns consecutive local indices to the accounts of one shard.
//
// The table is far larger than the processor's caches, so it takes accounts in batches and overlaps their
// cache misses. An integer ID costs one miss; a text ID costs a second one to compare its bytes.
#pragma once

#include <span>

#include "graph/account.h"

namespace roundtrip {

class AccountDictionary {
 public:
  static constexpr size_t kBatchSizeMax = 256;

  size_t size() const { return keys_.size(); }
  // Valid until the dictionary changes.
  AccountView get_account(size_t index) const { return decode_key(keys_[index]); }
  // After sort_accounts, each get_account of a text ID is a cache miss. `index` may exceed the size.
  void prefetch_account(size_t index) const {
    if (index < size() && keys_[index] >= kTextFlag) __builtin_prefetch(&text_[keys_[index] & kOffsetMask]);
  }
  // Calls `visit(AccountView)` for each account, in an order without cache misses.
  void visit_accounts(auto visit) const {
    for (const uint64_t key : keys_) {
      if (key < kTextFlag) visit(AccountView::from_integer(key));
    }
    for (size_t offset = 0; offset < text_.size();) {
      const AccountView account = decode_key(kTextFlag | offset);
      visit(account);
      offset += sizeof(uint16_t) + account.get_non_integer().size();
    }
  }

  // A bound on the memory in use until `batch_size` more accounts have been interned and sort_accounts has
  // returned, apart from the text of those accounts.
  size_t get_peak_memory_bytes(size_t batch_size) const;

  // Sets indices[i] to the index of accounts[i], which is added if it is new.
  void intern_accounts(std::span<const AccountView> accounts, uint32_t* indices);

  // Only the high 32 bits are used.
  static uint64_t get_sort_key(AccountView account) { return account.compute_hash() << 32; }
  // Renumbers the accounts by ascending sort key, and independently of the order in which they were added.
  // Returns the new index of each old one.
  Array<uint32_t> sort_accounts();

 private:
  // A key is an integer ID, or kTextFlag | 23 bits of the hash | the offset of the ID in `text_`.
  static constexpr uint64_t kTextFlag = uint64_t{1} << 63;
  static constexpr uint64_t kOffsetMask = (uint64_t{1} << 40) - 1;
  static constexpr uint64_t kEmptyKey = UINT64_MAX;

  struct [[gnu::packed]] Slot {
    uint64_t key;
    uint32_t index;
  };

  static uint64_t get_text_tag(uint64_t hash) { return (kTextFlag | hash << 16) & ~kOffsetMask; }
  static size_t get_slot_count(size_t account_count);

  AccountView decode_key(uint64_t key) const {
    if (key < kTextFlag) return AccountView::from_integer(key);
    const uint8_t* entry = &text_[key & kOffsetMask];
    return AccountView::from_non_integer(
        as_text({entry + sizeof(uint16_t), load_unaligned<uint16_t>(entry)}));
  }
  void prefetch_text(uint64_t hash) const;
  uint32_t intern_integer(uint64_t value, uint64_t hash);
  uint32_t intern_text(AccountView account, uint64_t hash);
  uint32_t add_key(Slot& slot, uint64_t key);
  void rebuild_slots(size_t slot_count);

  Array<Slot> slots_;     // linear probing from the low bits of the hash; the high bits selected the shard
  Array<uint64_t> keys_;  // by index
  Buffer text_;           // each ID after its 16-bit length
};

}  // namespace roundtrip
