// Selects the first cycles in an interval of keys, from cycles that arrive in any order.
//
//   records = (key_size:varint key rows_size:varint rows)*      by ascending key
//
// `rows` is empty unless the query lists transfers, because the key has all that the row of a cycle needs.
#pragma once

#include "index/block_query.h"

namespace roundtrip {

struct CycleRecord {
  // The views point into the reader's bytes. Throws kCorrupt.
  static CycleRecord read_encoded(ByteReader& reader) {
    const std::string_view key = as_text(reader.read_bytes(reader.read_varint()));
    return {key, as_text(reader.read_bytes(reader.read_varint()))};
  }
  void append_encoded(Buffer& records) const;

  std::string_view key;  // see index/cycle_key.h
  std::string_view rows;
};

class CyclePage {
 public:
  // The page has the first `cycle_count_max` cycles, at least 1, whose key is in (after_key, last_key]. An
  // empty `last_key` is no bound.
  CyclePage(std::string_view after_key, std::string_view last_key, uint64_t cycle_count_max);

  // No cycle of another length can enter the page.
  unsigned get_min_length() const { return std::max<unsigned>(lower_bound_.size(), 1); }
  unsigned get_max_length() const { return has_upper_bound() ? upper_bound_.size() : kCycleLengthMax; }

  // Call it from a visitor of `query`.
  void add_cycles(const MatchedCycles& cycles, BlockQuery& query);
  // An upper bound for the size of the records.
  size_t get_byte_count() const { return records_.size(); }
  std::string extract_records();

 private:
  bool has_upper_bound() const { return upper_bound_.size() > 0; }
  CycleRecord get_record(size_t offset) const;
  void drop_surplus_records();

  const uint64_t cycle_count_max_;
  // The accounts of the cycle at `after_key`, and of that at `last_key` or at the end of a full page.
  AccountList lower_bound_;
  AccountList upper_bound_;
  Buffer records_;
  Array<size_t> offsets_;  // into `records_`
};

}  // namespace roundtrip
