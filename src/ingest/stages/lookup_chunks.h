// The chunks in which a lookup span sends its distinct keys. IDs of one kind agree in many bits, such as a
// country code, the version of a UUID or the high bit of each pair of digits, and those bits are sent once
// for a group of keys. A German IBAN then takes 70 bits.
//
// A record is one group:
//   - the span's index and the number of keys, as varints;
//   - a column with twice the size of each key's packed text, or 0 for an integer, plus 1 if the key is the
//     source of some row;
//   - for each of those sizes, in ascending order, the texts of the keys that have it. An integer's text is
//     its token in 8 bytes. Few texts are concatenated; more have one column for each 4 bytes.
// A column of 32-bit words is the first word, the mask of the bits in which some word differs from it, and,
// unless that is 0, ValueGroups of those bits of every word.
#pragma once

#include "ingest/stages/account_key.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {

class LookupGroupWriter {
 public:
  // The text of `key` must stay valid until write_group. Returns whether the group is full.
  bool add_key(AccountKey key, bool is_source) {
    keys_.push_back(key);
    tags_.push_back(2 * key.get_text_size() + (is_source ? 1 : 0));
    text_bytes_ += key.get_text_size();
    return keys_.size() == kKeyCountMax || text_bytes_ >= kTextBytesMax;
  }
  // Writes the added keys, if there are any.
  void write_group(ChunkWriter& writer, uint32_t shard, uint32_t span);

 private:
  static constexpr size_t kKeyCountMax = 1024;
  static constexpr size_t kTextBytesMax = 32 << 10;

  Array<AccountKey> keys_;
  Array<uint32_t> tags_;  // the record's first column
  size_t text_bytes_ = 0;
  Array<uint32_t> order_;  // the indices of the keys by size
  Array<const uint8_t*> texts_;
  Array<uint32_t> words_;
  Buffer record_;
};

class LookupGroupReader {
 public:
  // Reads one record. The reader's bytes are padded like an Array. Throws kCorrupt.
  void read_group(ByteReader& reader);

  uint32_t get_span() const { return span_; }
  // Valid until the next group is read.
  std::span<const AccountKey> get_keys() const { return keys_; }
  bool is_source(size_t index) const { return tags_[index] % 2 != 0; }

 private:
  uint32_t span_ = 0;
  Array<AccountKey> keys_;
  Array<uint32_t> tags_;
  Array<uint32_t> order_;
  Array<uint32_t> words_;
  Buffer texts_;
};

}  // namespace roundtrip
