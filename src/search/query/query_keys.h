// The keys by which a query names rows, as a stream of bit fields of one width:
//
//   key = direction:1bit vertex/partition_count:bits [wants_fingerprints:1bit]
//
// The last field exists only in the row keys of a query that has a fingerprint bit count.
#pragma once

#include "graph/graph_piece.h"

namespace roundtrip {

// Without the optional field.
inline unsigned get_key_bit_count(const GraphLayout& layout) {
  return 1 + std::bit_width((layout.vertex_count() - 1) / layout.partition_count());
}

inline uint64_t make_key(uint32_t local_vertex, Direction direction) {
  return 2 * uint64_t{local_vertex} + direction;
}

class KeyWriter {
 public:
  uint32_t get_count() const { return count_; }
  ByteSpan get_bytes() const { return bytes_; }

  // Appends `get_key(i)` for each i below `key_count`, which is positive.
  template <class KeySource>
  void append_keys(size_t key_count, size_t bit_count, KeySource get_key) {
    const size_t position = count_ * bit_count;
    count_ += key_count;
    bytes_.resize((position + key_count * bit_count + 7) / 8);
    uint8_t* target = bytes_.data() + position / 8;
    size_t pending_count = position % 8;
    uint64_t pending_bits = *target & ((1U << pending_count) - 1);
    for (size_t i = 0; i < key_count; ++i) {
      pending_bits |= get_key(i) << pending_count;
      store_unaligned(target, pending_bits);
      pending_count += bit_count;
      target += pending_count / 8;
      pending_bits >>= pending_count / 8 * 8;
      pending_count %= 8;
    }
  }
  void append_key(uint64_t key, size_t bit_count) {
    append_keys(1, bit_count, [key](size_t) { return key; });
  }

 private:
  Buffer bytes_;
  uint32_t count_ = 0;
};

struct RowKey {
  const GraphPiece* piece;
  uint32_t index;  // in the piece
  Direction direction;
  bool wants_fingerprints;
};

class KeyReader {
 public:
  // Takes `count` keys from `query`, of which at least eight bytes must have been read.
  KeyReader(const GraphPartition& partition, ByteReader& query, size_t count, bool has_fingerprint_field)
      : pieces_(partition.pieces.data()),
        piece_divider_(static_cast<uint32_t>(partition.pieces.size())),
        vertex_count_(
            (partition.layout.vertex_count() + partition.layout.partition_count() - 1 - partition.index) /
            partition.layout.partition_count()),
        key_mask_((uint64_t{1} << get_key_bit_count(partition.layout)) - 1),
        bit_count_(get_key_bit_count(partition.layout) + (has_fingerprint_field ? 1 : 0)),
        count_(count),
        bytes_(query.read_bytes((count * bit_count_ + 7) / 8).data()) {}

  size_t get_count() const { return count_; }

  // Throws kCorrupt.
  RowKey read_key(size_t index) const {
    // The load ends at the key's last byte, because the query need not be padded.
    const size_t end_bit = (index + 1) * bit_count_;
    const uint64_t key =
        load_unaligned<uint64_t>(bytes_ + (end_bit + 7) / 8 - 8) << -end_bit % 8 >> (64 - bit_count_);
    const auto vertex = static_cast<uint32_t>((key & key_mask_) / 2);
    if (vertex >= vertex_count_) [[unlikely]] {
      throw Error(ErrorCode::kCorrupt, "query names vertex {} of a partition of {}", vertex, vertex_count_);
    }
    return {pieces_ + piece_divider_.get_remainder(vertex), piece_divider_.get_quotient(vertex),
            static_cast<Direction>(key % 2), key > key_mask_};
  }

 private:
  const GraphPiece* pieces_;
  Divider piece_divider_;
  uint64_t vertex_count_;
  uint64_t key_mask_;
  size_t bit_count_;
  size_t count_;
  const uint8_t* bytes_;
};

}  // namespace roundtrip
