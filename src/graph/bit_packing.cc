#include "graph/bit_packing.h"

#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "graph/bit_packing.cc"
#include <hwy/foreach_target.h>

#include "graph/vertex_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

constexpr size_t kWritePrefetchBytes = 2048;

// A packed word is the union of the end of one field and of up to three fields that start in it.
constexpr size_t kTermCount = 4;

struct PackingTable {
  std::array<std::array<uint32_t, kVertexLaneCount>, kTermCount> lanes{}, shifts{};
};

// Element i is for fields of 2 * i bits.
constexpr auto kPackingTables = [] {
  std::array<PackingTable, kUnpackedBitCount / 2 + 1> tables{};
  for (uint32_t bit_count = 2; bit_count <= kUnpackedBitCount; bit_count += 2) {
    for (uint32_t word = 0; word < kVertexLaneCount; ++word) {
      const uint32_t last_field = (32 * word + 31) / bit_count;
      for (uint32_t term = 0; term < kTermCount; ++term) {
        const uint32_t field = std::min(32 * word / bit_count + term, last_field);  // a repeat is harmless
        tables[bit_count / 2].lanes[term][word] = field % kVertexLaneCount;
        tables[bit_count / 2].shifts[term][word] = term == 0 ? 32 * word % bit_count : field * bit_count % 32;
      }
    }
  }
  return tables;
}();

HWY_INLINE VertexVector select_fields(VertexVector fields, const PackingTable& table, size_t term) {
  return simd::TableLookupLanes(fields, simd::SetTableIndices(kVertexTag, table.lanes[term].data()));
}

void pack_by_lanes(std::span<const uint32_t> values, unsigned bit_count, uint8_t* target) {
  const PackingTable& table = kPackingTables[bit_count / 2];
  const VertexVector mask = broadcast_value(UINT32_MAX >> (32 - bit_count));
  for (size_t i = 0; i < values.size(); i += kVertexLaneCount, target += kVertexLaneCount * bit_count / 8) {
    const VertexVector fields =
        simd::IfThenElseZero(select_first_lanes(values.size() - i), simd::And(load_lanes(&values[i]), mask));
    VertexVector words = simd::Shr(select_fields(fields, table, 0), load_lanes(table.shifts[0].data()));
    for (size_t term = 1; term < kTermCount; ++term)
      words = simd::Or(words,
                       simd::Shl(select_fields(fields, table, term), load_lanes(table.shifts[term].data())));
    const simd::Repartition<uint8_t, VertexTag> byte_tag;
    __builtin_prefetch(target + kWritePrefetchBytes, 1);
    simd::StoreU(simd::BitCast(byte_tag, words), byte_tag, target);
  }
}

uint32_t* unpack_by_lanes(PackedSpan fields, uint32_t* target) {
  const FieldUnpacker unpacker(fields.bit_count, fields.first_bit);
  const uint8_t* source = fields.bytes;
  for (size_t i = 0; i < fields.count;
       i += kVertexLaneCount, source += kVertexLaneCount * fields.bit_count / 8) {
    store_lanes(unpacker.load_fields(source), target + i);
  }
  return target + fields.count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(pack_by_lanes);
HWY_EXPORT(unpack_by_lanes);

void append_packed(std::span<const uint32_t> values, unsigned bit_count, Buffer& target) {
  if (bit_count == kUnpackedBitCount)
    return target.append({reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()});
  HWY_DYNAMIC_DISPATCH(pack_by_lanes)(values, bit_count,
                                      target.extend(get_packed_bytes(values.size(), bit_count)));
}

uint32_t* unpack_fields(PackedSpan fields, uint32_t* target) {
  return HWY_DYNAMIC_DISPATCH(unpack_by_lanes)(fields, target);
}

}  // namespace roundtrip
#endif
