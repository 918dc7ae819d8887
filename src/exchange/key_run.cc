#include "exchange/key_run.h"

#include "graph/bit_packing.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exchange/key_run.cc"
#include <hwy/foreach_target.h>

#include "graph/vertex_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

// Sets bit i + (keys[i] >> shift) - first_high. Uses one byte per bit at first, so that no store depends on
// an earlier one.
void write_high_bits(std::span<const uint32_t> keys, int shift, uint32_t first_high,
                     std::span<uint8_t> bits) {
  const simd::ScalableTag<uint8_t> tag;
  HWY_ALIGN std::array<uint8_t, 4 * kRunKeyCountMax> flags;
  std::fill_n(flags.begin(), 8 * bits.size() + simd::Lanes(tag), 0);
#pragma GCC unroll 4
  for (size_t i = 0; i < keys.size(); ++i) flags[i + (keys[i] >> shift) - first_high] = 1;
  for (size_t i = 0; i < 8 * bits.size(); i += simd::Lanes(tag))
    simd::StoreMaskBits(tag, simd::Ne(simd::Load(tag, &flags[i]), simd::Zero(tag)), &bits[i / 8]);
}

void add_high_bits(std::span<uint32_t> keys, int shift, uint32_t first_high, ByteSpan bits) {
  std::array<uint32_t, kRunKeyCountMax + 2 * kVertexLaneCount> positions;
  VertexVector next_positions = simd::Iota(kVertexTag, first_high);
  size_t count = 0;
  for (size_t bit = 0; count < keys.size() && bit < 8 * bits.size(); bit += kVertexLaneCount) {
    const uint64_t word = load_unaligned<uint64_t>(&bits[bit / 8]) >> bit % 8;
    const auto is_set = simd::LoadMaskBits(kVertexTag, reinterpret_cast<const uint8_t*>(&word));
    store_lanes(simd::Compress(next_positions, is_set), &positions[count]);
    count += simd::CountTrue(kVertexTag, is_set);
    next_positions = simd::Add(next_positions, broadcast_value(kVertexLaneCount));
  }
  if (count < keys.size())
    throw Error(ErrorCode::kCorrupt, "a run has the high bits of {} of its {} keys", count, keys.size());
  for (size_t i = 0; i < keys.size(); i += kVertexLaneCount) {
    const VertexVector high_bits = simd::Sub(load_lanes(&positions[i]), simd::Iota(kVertexTag, i));
    store_lanes(simd::Or(load_lanes(&keys[i]), simd::ShiftLeftSame(high_bits, shift)), &keys[i]);
  }
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(write_high_bits);
HWY_EXPORT(add_high_bits);

namespace {

// The high bits rise by less than 8/3 per key, which minimizes the size over the even widths of the low bits.
struct RunShape {
  RunShape(uint32_t first_key, uint32_t key_span, uint32_t key_count)
      : low_bit_count(static_cast<int>(get_field_bit_count(key_span / key_count * 3 / 8))),
        first_high(first_key >> low_bit_count),
        high_bytes((key_count - 2 + ((first_key + key_span) >> low_bit_count) - first_high + 7) / 8) {}

  int low_bit_count;
  uint32_t first_high;
  uint32_t high_bytes;
};

}  // namespace

void append_run(std::span<const uint32_t> keys, const uint32_t* sources, Buffer& output) {
  append_varint(output, 2 * keys.size() + (sources != nullptr ? 1 : 0));
  append_varint(output, keys[0]);
  if (keys.size() > 1) append_varint(output, keys.back() - keys[0]);
  if (keys.size() > 2) {
    const RunShape shape(keys[0], keys.back() - keys[0], keys.size());
    const std::span inner_keys = keys.subspan(1, keys.size() - 2);
    append_packed(inner_keys, shape.low_bit_count, output);
    HWY_DYNAMIC_DISPATCH(write_high_bits)(inner_keys, shape.low_bit_count, shape.first_high,
                                          {output.extend(shape.high_bytes), shape.high_bytes});
  }
  if (sources != nullptr) std::memcpy(output.extend(keys.size_bytes()), sources, keys.size_bytes());
}

size_t read_run(ByteReader& input, Array<uint32_t>* keys, Array<uint32_t>* sources) {
  const uint64_t header = input.read_varint();
  const size_t count = header / 2;
  if (count == 0 || count > kRunKeyCountMax)
    throw Error(ErrorCode::kCorrupt, "a run has {} keys, not 1 to {}", count, kRunKeyCountMax);
  const auto first_key = static_cast<uint32_t>(input.read_varint());
  const auto key_span = static_cast<uint32_t>(count > 1 ? input.read_varint() : 0);
  uint32_t* const added = keys != nullptr ? keys->extend(count) : nullptr;
  if (count > 2) {
    const RunShape shape(first_key, key_span, count);
    const PackedSpan low_bits{input.read_bytes(get_packed_bytes(count - 2, shape.low_bit_count)).data(),
                              static_cast<uint32_t>(count - 2), static_cast<uint8_t>(shape.low_bit_count)};
    const ByteSpan high_bits = input.read_bytes(shape.high_bytes);
    if (added != nullptr)
      HWY_DYNAMIC_DISPATCH(add_high_bits)({added + 1, unpack_fields(low_bits, added + 1)},
                                          shape.low_bit_count, shape.first_high, high_bits);
  }
  const ByteSpan source_bytes = input.read_bytes(header % 2 * count * sizeof(uint32_t));
  if (added == nullptr) return count;
  added[0] = first_key;
  added[count - 1] = first_key + key_span;
  if (!source_bytes.empty()) std::memcpy(sources->extend(count), source_bytes.data(), source_bytes.size());
  return count;
}

}  // namespace roundtrip
#endif
