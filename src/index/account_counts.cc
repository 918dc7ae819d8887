#include "index/account_counts.h"

#include <numeric>

namespace roundtrip {
namespace {

// Without the ID, but with the tree's node and the allocator's headers.
constexpr size_t kTopEntryBytes = sizeof(TopAccounts::Entry) + 64;

}  // namespace

uint64_t sum_counts(const LengthCounts& counts) { return std::reduce(counts.begin(), counts.end()); }

CountRow CountRow::read_encoded(ByteReader& reader) {
  CountRow row{AccountView::read_encoded(reader)};
  uint64_t mask = reader.read_varint();
  if (mask >> kCycleLengthMax != 0)
    throw Error(ErrorCode::kCorrupt, "the length mask {:x} is out of range", mask);
  for (; mask != 0; mask &= mask - 1) row.counts[std::countr_zero(mask)] = reader.read_varint();
  return row;
}

void CountRow::append_encoded(Buffer& buffer) const {
  account.append_encoded(buffer);
  uint32_t mask = 0;
  for (unsigned index = 0; index < counts.size(); ++index) mask |= uint32_t{counts[index] != 0} << index;
  append_varint(buffer, mask);
  for (; mask != 0; mask &= mask - 1) append_varint(buffer, counts[std::countr_zero(mask)]);
}

void visit_count_rows(ByteSpan rows, const CountRowVisitor& visit) {
  for (ByteReader reader(rows); !reader.is_at_end();) visit(CountRow::read_encoded(reader));
}

uint32_t AccountCountTable::find_or_add_account(AccountView account, uint64_t hash) {
  if (4 * size() >= 3 * slots_.size()) grow_slots();
  for (size_t position = hash;; ++position) {
    Slot& slot = slots_[position & (slots_.size() - 1)];
    if (slot.index == kNoIndex) {
      slot = {hash, static_cast<uint32_t>(size()), account.is_integer()};
      accounts_.push_back(account);
      std::fill_n(counts_.extend(max_length_), max_length_, 0);
      return slot.index;
    }
    // The hash of an integer is a bijection, which saves the cache miss of a comparison.
    if (slot.hash == hash && ((slot.is_integer && account.is_integer()) || accounts_[slot.index] == account))
      return slot.index;
  }
}

void AccountCountTable::grow_slots() {
  const Array<Slot> old_slots = std::exchange(slots_, Array<Slot>(2 * slots_.size(), Slot()));
  for (const Slot& slot : old_slots) {
    if (slot.index == kNoIndex) continue;
    size_t position = slot.hash;
    while (slots_[position & (slots_.size() - 1)].index != kNoIndex) ++position;
    slots_[position & (slots_.size() - 1)] = slot;
  }
}

void AccountCountTable::add_row(const CountRow& row) {
  const uint32_t index = find_or_add_account(row.account, row.account.compute_hash());
  for (unsigned length = 1; length <= max_length_; ++length) add_count(index, length, row.counts[length - 1]);
}

void AccountCountTable::drop_accounts_above(uint64_t hash_last) {
  slots_ = {};
  AccountCountTable kept(max_length_);
  for (uint32_t index = 0; index < size(); ++index) {
    if (accounts_[index].compute_hash() <= hash_last) kept.add_row(get_row(index));
  }
  *this = std::move(kept);
}

CountRow AccountCountTable::get_row(uint32_t index) const {
  CountRow row{accounts_[index]};
  std::copy_n(&counts_[size_t{index} * max_length_], max_length_, row.counts.begin());
  return row;
}

Array<uint32_t> AccountCountTable::sort_indexes() const {
  struct Key {
    uint64_t hash;
    uint32_t index;
  };
  Array<Key> keys(size());
  for (uint32_t index = 0; index < size(); ++index) keys[index] = {accounts_[index].compute_hash(), index};
  std::ranges::sort(keys, [this](const Key& left, const Key& right) {
    return left.hash != right.hash ? left.hash < right.hash : accounts_[left.index] < accounts_[right.index];
  });
  Array<uint32_t> indexes(size());
  std::ranges::transform(keys, indexes.begin(), &Key::index);
  return indexes;
}

bool TopAccounts::Entry::operator<(const Entry& other) const {
  if (cycle_count != other.cycle_count) return cycle_count > other.cycle_count;
  return AccountView::parse_text(id) < AccountView::parse_text(other.id);
}

void TopAccounts::add_row(const CountRow& row) {
  const uint64_t cycle_count = sum_counts(row.counts);
  if (count_max_ == 0 || (entries_.size() == count_max_ && cycle_count < entries_.rbegin()->cycle_count) ||
      (after_entry_ && cycle_count > after_entry_->cycle_count))
    return;
  Entry entry{cycle_count, row.account.to_string(), row.counts};
  if (after_entry_ && !(*after_entry_ < entry)) return;
  const size_t bytes = kTopEntryBytes + entry.id.size();
  if (entries_.insert(std::move(entry)).second) entry_bytes_ += bytes;
  if (entries_.size() > count_max_) remove_last_entry();
  while (entry_bytes_ > bytes_max_ && entries_.size() > 1) {
    remove_last_entry();
    count_max_ = entries_.size();
  }
}

void TopAccounts::remove_last_entry() {
  entry_bytes_ -= kTopEntryBytes + entries_.rbegin()->id.size();
  entries_.erase(std::prev(entries_.end()));
}

void TopAccounts::visit_rows(const CountRowVisitor& visit) const {
  for (const Entry& entry : entries_) visit({AccountView::parse_text(entry.id), entry.counts});
}

}  // namespace roundtrip
