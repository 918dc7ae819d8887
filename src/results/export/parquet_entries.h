// The distinct accounts of the blocks that a Parquet row group takes its rows from. Some readers misread a
// dictionary with duplicates, so an account of several blocks must have one entry.
#pragma once

#include "graph/account.h"

namespace roundtrip {

class ParquetEntries {
 public:
  size_t get_count() const { return offsets_.size() - 1; }
  // The entry in Parquet's PLAIN encoding. It is followed by the padding of an Array.
  ByteSpan get_encoded(uint32_t entry) const {
    return {bytes_.data() + offsets_[entry], bytes_.data() + offsets_[entry + 1]};
  }

  // Replaces `entries` with the entry of each of `accounts`, which are distinct. Returns false, and does
  // nothing, if they do not fit beside the earlier entries; after clear, any list fits.
  bool try_add_accounts(const AccountList& accounts, Array<uint32_t>& entries);
  void clear();

 private:
  bool has_room_for(const AccountList& accounts) const;
  uint32_t append_entry(std::string_view id);
  uint32_t find_or_append_entry(AccountView account);

  Buffer bytes_;
  Array<uint32_t> offsets_{1, 0};
  Array<uint32_t> hash_slots_;  // open addressing; empty if the entries are those of one large block
};

}  // namespace roundtrip
