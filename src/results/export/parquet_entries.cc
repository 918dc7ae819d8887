#include "results/export/parquet_entries.h"

namespace roundtrip {
namespace {

// Only blocks within these limits share their entries. A larger block makes a row group of useful size alone,
// and its accounts need no hashing.
constexpr size_t kSharedEntryCountMax = size_t{1} << 15;
constexpr size_t kSharedBytesMax = size_t{1} << 20;
constexpr size_t kHashSlotCount = 4 * kSharedEntryCountMax;
constexpr uint32_t kEmptySlot = UINT32_MAX;

}  // namespace

bool ParquetEntries::has_room_for(const AccountList& accounts) const {
  return get_count() + accounts.size() <= kSharedEntryCountMax &&
         bytes_.size() + accounts.get_memory_bytes() <= kSharedBytesMax;
}

uint32_t ParquetEntries::append_entry(std::string_view id) {
  uint8_t* const target = bytes_.extend(sizeof(uint32_t) + id.size());
  store_unaligned(target, static_cast<uint32_t>(id.size()));
  std::memcpy(target + sizeof(uint32_t), id.data(), id.size());
  offsets_.push_back(static_cast<uint32_t>(bytes_.size()));
  return static_cast<uint32_t>(get_count() - 1);
}

uint32_t ParquetEntries::find_or_append_entry(AccountView account) {
  AccountView::DigitBuffer digits;
  const std::string_view id = account.get_text(digits);
  size_t slot = account.compute_hash() % kHashSlotCount;
  for (; hash_slots_[slot] != kEmptySlot; slot = (slot + 1) % kHashSlotCount) {
    if (as_text(get_encoded(hash_slots_[slot]).subspan(sizeof(uint32_t))) == id) return hash_slots_[slot];
  }
  return hash_slots_[slot] = append_entry(id);
}

bool ParquetEntries::try_add_accounts(const AccountList& accounts, Array<uint32_t>& entries) {
  const bool is_shared = has_room_for(accounts);
  if (get_count() > 0 && (!is_shared || hash_slots_.empty())) return false;
  if (is_shared && hash_slots_.empty()) hash_slots_.assign(kHashSlotCount, kEmptySlot);
  entries.resize(accounts.size());
  AccountView::DigitBuffer digits;
  for (size_t index = 0; index < accounts.size(); ++index) {
    entries[index] =
        is_shared ? find_or_append_entry(accounts[index]) : append_entry(accounts[index].get_text(digits));
  }
  if (bytes_.size() > UINT32_MAX) throw Error(ErrorCode::kCorrupt, "a block has over 4 GiB of account IDs");
  return true;
}

void ParquetEntries::clear() {
  bytes_.clear();
  offsets_.resize(1);
  hash_slots_.clear();
}

}  // namespace roundtrip
