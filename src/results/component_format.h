// The encoding of one shard of the component table (docs/internals/formats.md). Decoders throw kCorrupt.
//
//   shard     = header, largest components, bucket..., directory
//   largest   = (varint size, label)...
//   bucket    = group...
//   group     = varint row count, varint component size, label (absent if the size is 1), account...
//   directory = the offset of each bucket and of the last one's end, 8 bytes each
//
// A bucket names each of its components once, so a row costs little more than its account ID.
#pragma once

#include "results/component_table.h"

namespace roundtrip {

struct ComponentShardHeader {
  static constexpr uint32_t kMagic = 0x54435452;  // "RTCT"
  static constexpr uint32_t kVersion = 1;

  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  uint32_t bucket_count = 0;
  uint32_t largest_components_bytes = 0;
};
static_assert(sizeof(ComponentShardHeader) == 16);

inline constexpr size_t kRowsPerBucket = 128;  // on average

// The hash is mixed again because its high bits chose the shard.
inline uint32_t select_component_bucket(AccountView account, uint32_t bucket_count) {
  return select_bucket(mix_bits(account.compute_hash()), bucket_count);
}

// The order of list_largest_components.
struct SizedLabel {
  uint64_t size;
  AccountView label;

  bool operator<(const SizedLabel& other) const {
    return size != other.size ? size > other.size : label < other.label;
  }
};

// Calls `visit(ComponentRow)` for each row of consecutive buckets.
void decode_component_rows(ByteSpan buckets, auto&& visit) {
  ByteReader reader(buckets);
  while (!reader.is_at_end()) {
    const uint64_t row_count = reader.read_varint();
    const uint64_t size = reader.read_varint();
    const AccountView label = size == 1 ? AccountView::from_integer(0) : AccountView::read_encoded(reader);
    for (uint64_t row = 0; row < row_count; ++row) {
      const AccountView account = AccountView::read_encoded(reader);
      visit(ComponentRow{account, size == 1 ? account : label, size});
    }
  }
}

}  // namespace roundtrip
