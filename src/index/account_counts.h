// The numbers of cycles of accounts, by length.
//
//   row = account length_mask:varint count:varint*      one count for each bit of the mask; bit 0 is length 1
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "graph/account.h"
#include "results/cycle_graph.h"

namespace roundtrip {

using LengthCounts = std::array<uint64_t, kCycleLengthMax>;  // element 0 counts length 1

uint64_t sum_counts(const LengthCounts& counts);

// Does not own the text of `account`.
struct CountRow {
  // Throws kCorrupt.
  static CountRow read_encoded(ByteReader& reader);
  void append_encoded(Buffer& buffer) const;

  AccountView account;
  LengthCounts counts{};
};
using CountRowVisitor = std::function<void(const CountRow& row)>;

// Visits every row of `rows`. Throws kCorrupt.
void visit_count_rows(ByteSpan rows, const CountRowVisitor& visit);

// Both ends are included.
struct AccountHashInterval {
  bool contains(uint64_t hash) const { return hash - first <= last - first; }

  uint64_t first;
  uint64_t last;
};

// Sums the rows of equal accounts.
class AccountCountTable {
 public:
  explicit AccountCountTable(unsigned max_length) : max_length_(max_length) {}

  // Approximate, and at the peak of the table's growth.
  static size_t get_row_bytes(unsigned max_length) { return 96 + max_length * sizeof(uint64_t); }
  size_t get_memory_bytes() const {
    return accounts_.size() * get_row_bytes(max_length_) + accounts_.get_memory_bytes();
  }
  size_t size() const { return accounts_.size(); }

  // `hash` is that of `account`. Returns the account's index. Accounts are numbered in the order of their
  // first calls.
  uint32_t find_or_add_account(AccountView account, uint64_t hash);
  void prefetch_account(uint64_t hash) const {
    __builtin_prefetch(slots_.data() + (hash & (slots_.size() - 1)));
  }
  void prefetch_count(uint32_t index, unsigned length) const {
    __builtin_prefetch(counts_.data() + size_t{index} * max_length_ + length - 1, 1);
  }
  // `length` is at most `max_length`.
  void add_count(uint32_t index, unsigned length, uint64_t count) {
    counts_[size_t{index} * max_length_ + length - 1] += count;
  }
  void add_row(const CountRow& row);
  // Removes the accounts whose hash exceeds `hash_last`.
  void drop_accounts_above(uint64_t hash_last);
  // Drops the upper part of `hashes`, which has those of all accounts, until the table has at most
  // `bytes_max`.
  void limit_memory(size_t bytes_max, AccountHashInterval& hashes) {
    while (get_memory_bytes() > bytes_max && size() > 1 && hashes.first < hashes.last)
      drop_accounts_above(hashes.last = hashes.first + (hashes.last - hashes.first) / 3 * 2);
  }

  CountRow get_row(uint32_t index) const;
  // The indexes by ascending hash, and then by ID.
  Array<uint32_t> sort_indexes() const;

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;
  struct Slot {
    uint64_t hash = 0;
    uint32_t index = kNoIndex;
    bool is_integer = false;
  };

  void grow_slots();

  unsigned max_length_;
  // With linear probing from the low bits of the hash, because the high bits select the shard.
  Array<Slot> slots_{16, Slot()};
  AccountList accounts_;
  Array<uint64_t> counts_;  // `max_length_` for each account
};

// Keeps the accounts with the most cycles; of two with equally many, the smaller ID comes first.
class TopAccounts {
 public:
  struct Entry {
    bool operator<(const Entry& other) const;

    uint64_t cycle_count;
    std::string id;
    LengthCounts counts;
  };

  // Ignores the accounts up to and including `after_entry`. Keeps fewer than `count_max`, but at least one,
  // if they would take more than `bytes_max`.
  explicit TopAccounts(size_t count_max, std::optional<Entry> after_entry = std::nullopt,
                       size_t bytes_max = SIZE_MAX)
      : count_max_(count_max), after_entry_(std::move(after_entry)), bytes_max_(bytes_max) {}

  // A repeated row has no effect.
  void add_row(const CountRow& row);
  const std::set<Entry>& get_entries() const { return entries_; }
  // Whether it may have dropped an account that follows its last entry.
  bool is_full() const { return entries_.size() == count_max_; }
  void visit_rows(const CountRowVisitor& visit) const;

 private:
  void remove_last_entry();

  size_t count_max_;
  std::optional<Entry> after_entry_;
  size_t bytes_max_;
  size_t entry_bytes_ = 0;
  std::set<Entry> entries_;
};

}  // namespace roundtrip
