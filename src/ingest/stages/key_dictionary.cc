#include "ingest/stages/key_dictionary.h"

#include <algorithm>
#include <tuple>

#include "base/sort.h"
#include "graph/packed_key.h"

namespace roundtrip {
namespace {

constexpr size_t kSlotCountMin = 1024;
constexpr size_t kSlotsPerKeyMin = 6;
// The slots, the entry, and the arrays by index that sorting needs.
constexpr size_t kBytesPerKeyMax = 2 * kSlotsPerKeyMin * sizeof(uint32_t) + 32;

}  // namespace

KeyDictionary::KeyDictionary(size_t memory_bytes) : memory_bytes_(memory_bytes), slots_(kSlotCountMin) {
  clear();
}

void KeyDictionary::clear() {
  slots_.assign(slots_.size(), kEmptySlot);
  signatures_.clear();
  text_offsets_.assign(1, 0);
  text_.clear();
}

void KeyDictionary::intern_keys(std::span<const AccountKey> keys, Array<uint32_t>& indices) {
  indices.resize(keys.size());
  uint32_t* output = indices.data();
  const auto intern_key = [this](AccountKey key, uint64_t hash, uint64_t signature, auto is_match) {
    const size_t mask = slots_.size() - 1;
    for (size_t slot_index = hash & mask;; slot_index = (slot_index + 1) & mask) {
      const uint32_t index = slots_[slot_index];
      if (index == kEmptySlot) [[unlikely]]
        return add_key(key, signature, slot_index);
      if (signatures_[index] == signature && is_match(index)) [[likely]]
        return index;
    }
  };
  for (const AccountKey key : keys) {
    const uint64_t hash = key.compute_order_hash();
    *output++ = key.is_integer() ? intern_key(key, hash, key.get_integer(), [](uint32_t) { return true; })
                                 : intern_key(key, hash, kTextFlag | hash, [&](uint32_t index) {
                                     return key.has_same_text(get_text_key(index));
                                   });
  }
}

[[gnu::noinline]] uint32_t KeyDictionary::add_key(AccountKey key, uint64_t signature, size_t slot_index) {
  if (size() * kBytesPerKeyMax + text_.size() > memory_bytes_) {
    throw Error(ErrorCode::kOutOfMemory,
                "ingest needs more than {} bytes for the {} or more accounts of one bucket", memory_bytes_,
                size());
  }
  slots_[slot_index] = size();
  signatures_.push_back(signature);
  if (!key.is_integer()) key.copy_packed_text(text_.extend(key.get_packed_text().size()));
  text_offsets_.push_back(text_.size());
  if (size() * kSlotsPerKeyMin > slots_.size()) {
    slots_.assign(2 * slots_.size(), kEmptySlot);
    const size_t mask = slots_.size() - 1;
    for (size_t index = 0; index < size(); ++index) {
      slot_index = get_key(index).compute_order_hash() & mask;
      while (slots_[slot_index] != kEmptySlot) slot_index = (slot_index + 1) & mask;
      slots_[slot_index] = index;
    }
  }
  return size() - 1;
}

Array<uint32_t> KeyDictionary::list_sorted_indices() const {
  Array<uint64_t> entries(size());
  for (size_t index = 0; index < size(); ++index) {
    entries[index] = pack_key(get_high_half(get_key(index).compute_order_hash()), index);
  }
  sort_keys(entries);
  const auto get_full_order = [this](uint64_t entry) {
    const AccountKey key = get_key(get_low_half(entry));
    return std::tuple(key.compute_order_hash(), signatures_[get_low_half(entry)],
                      key.is_integer() ? std::string_view() : as_text(key.get_packed_text()));
  };
  for (auto* first = entries.begin(); first != entries.end();) {
    auto* last = std::find_if(first, entries.end(),
                              [&](uint64_t entry) { return get_high_half(entry) != get_high_half(*first); });
    if (last - first > 1) std::ranges::sort(first, last, {}, get_full_order);
    first = last;
  }
  Array<uint32_t> indices(size());
  std::ranges::transform(entries, indices.begin(), get_low_half);
  return indices;
}

}  // namespace roundtrip
