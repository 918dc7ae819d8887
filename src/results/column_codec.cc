#include "results/column_codec.h"

#include "results/bit_stream.h"
#include "results/block_format.h"
#include "results/cycle_graph.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/column_codec.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;
using IndexTag = simd::CappedTag<int32_t, 16>;
using IndexVector = simd::Vec<IndexTag>;
static_assert(kColumnChunkSize <= kBitFieldWidthMax && kColumnChunkSize % 16 == 0);

// Each lane becomes the maximum of the lanes up to it. No value is negative.
template <size_t kDistance = 1>
HWY_INLINE IndexVector compute_prefix_maxima(IndexVector values) {
  if constexpr (kDistance < simd::MaxLanes(IndexTag())) {
    return compute_prefix_maxima<2 * kDistance>(
        simd::Max(values, simd::SlideUpLanes(IndexTag(), values, kDistance)));
  }
  return values;
}

template <size_t kDistance = 1>
HWY_INLINE IndexVector compute_prefix_sums(IndexVector values) {
  if constexpr (kDistance < simd::MaxLanes(IndexTag())) {
    return compute_prefix_sums<2 * kDistance>(
        simd::Add(values, simd::SlideUpLanes(IndexTag(), values, kDistance)));
  }
  return values;
}

HWY_INLINE uint64_t get_mask_bits(simd::Mask<IndexTag> mask) {
  std::array<uint8_t, 8> bytes{};  // the least that StoreMaskBits accepts
  simd::StoreMaskBits(IndexTag(), mask, bytes.data());
  return simd::MaxLanes(IndexTag()) > 8 ? load_unaligned<uint16_t>(bytes.data()) : bytes[0];
}

// Returns the end of the chunks.
uint8_t* write_chunks(std::span<const uint32_t> values, bool has_lists, uint8_t* target) {
  const IndexTag tag;
  BitWriter bits(target);
  IndexVector index_end = simd::Zero(tag);  // the successor of the greatest index so far
  std::array<int32_t, kColumnChunkSize> distances;
  for (size_t first = 0; first < values.size(); first += kColumnChunkSize) {
    const auto size = static_cast<unsigned>(std::min(kColumnChunkSize, values.size() - first));
    uint64_t list_ends = 0;
    uint64_t explicit_flags = 0;
    size_t explicit_count = 0;
    IndexVector min_distances = simd::Zero(tag);
    IndexVector max_distances = simd::Zero(tag);
    for (size_t i = 0; i < size; i += simd::Lanes(tag)) {
      const auto is_used = simd::FirstN(tag, size - i);
      const IndexVector references = simd::IfThenElseZero(
          is_used, simd::BitCast(tag, simd::LoadU(simd::RebindToUnsigned<IndexTag>(), &values[first + i])));
      const IndexVector successors =
          simd::Add(simd::And(references, simd::Set(tag, INT32_MAX)), simd::Set(tag, 1));
      const IndexVector maxima = compute_prefix_maxima(successors);
      const IndexVector lane_distances =
          simd::Sub(simd::Max(index_end, simd::Slide1Up(tag, maxima)), successors);
      index_end = simd::Max(index_end, simd::MaxOfLanes(tag, successors));
      const auto is_explicit = simd::And(is_used, simd::Ne(lane_distances, simd::Set(tag, -1)));
      min_distances = simd::Min(min_distances, simd::IfThenElseZero(is_explicit, lane_distances));
      max_distances = simd::Max(max_distances, simd::IfThenElseZero(is_explicit, lane_distances));
      explicit_count += simd::CompressStore(lane_distances, is_explicit, tag, &distances[explicit_count]);
      explicit_flags |= get_mask_bits(is_explicit) << i;
      list_ends |= get_mask_bits(simd::IsNegative(references)) << i;
    }
    if (has_lists) bits.write_bits(list_ends, size);
    bits.write_bits(explicit_flags, size);
    if (explicit_count == 0) continue;
    const auto bias = static_cast<uint32_t>(-simd::ReduceMin(tag, min_distances));
    const unsigned width = std::bit_width(simd::ReduceMax(tag, max_distances) + bias);
    const unsigned bias_width = std::bit_width(bias);
    bits.write_bits(width | unsigned{bias > 0} << kFieldWidthBits, kFieldWidthBits + 1);
    if (bias > 0)
      bits.write_bits(bias_width | uint64_t{bias} << kFieldWidthBits, kFieldWidthBits + bias_width);
    size_t i = width == 0 ? explicit_count : 0;
    for (; i + 1 < explicit_count && 2 * width <= kBitFieldWidthMax; i += 2)
      bits.write_bits((distances[i] + bias) | uint64_t{distances[i + 1] + bias} << width, 2 * width);
    for (; i < explicit_count; ++i) bits.write_bits(distances[i] + bias, width);
  }
  return bits.get_end();
}

// Reads the rest of a chunk of `size` indexes. The step of an index is its excess over the greatest earlier
// one.
HWY_INLINE void read_steps(BitReader& bits, unsigned size, int32_t* steps) {
  std::fill_n(steps, kColumnChunkSize, 1);
  // The surplus of the last chunk repeats the greatest index.
  std::fill(steps + size, steps + kColumnChunkSize, 0);
  uint64_t explicit_flags = bits.read_bits(size);
  if (explicit_flags == 0) return;
  const auto width = static_cast<unsigned>(bits.read_bits(kFieldWidthBits));
  const uint64_t bias =
      bits.read_flag() ? bits.read_bits(static_cast<unsigned>(bits.read_bits(kFieldWidthBits))) : 0;
  for (; explicit_flags != 0; explicit_flags &= explicit_flags - 1)
    steps[std::countr_zero(explicit_flags)] = static_cast<int32_t>(bias - bits.read_bits(width));
}

// The greatest index so far is a prefix sum of the positive steps. `values` has space for `count` indexes in
// whole chunks. Returns the greatest index as an unsigned number, which is at least 2^31 if any index is
// negative.
uint32_t read_chunks(BitReader& source, bool has_lists, size_t count, std::span<uint32_t> values) {
  const IndexTag tag;
  const simd::RebindToUnsigned<IndexTag> unsigned_tag;
  // All steps are stored first, because loading a vector just after its lanes were stored stalls.
  BitReader bits = source;
  Array<uint64_t> list_ends(values.size() / kColumnChunkSize);
  auto* const steps = reinterpret_cast<int32_t*>(values.data());
  for (size_t first = 0; first < count; first += kColumnChunkSize) {
    const auto size = static_cast<unsigned>(std::min(kColumnChunkSize, count - first));
    list_ends[first / kColumnChunkSize] = has_lists ? bits.read_bits(size) : 0;
    read_steps(bits, size, steps + first);
  }
  source = bits;

  const IndexVector flag_shifts = simd::Sub(simd::Set(tag, 31), simd::Iota(tag, 0));
  IndexVector max_index = simd::Set(tag, -1);
  auto unsigned_maxima = simd::Zero(unsigned_tag);
  for (int32_t* position = steps; const uint64_t flags : list_ends) {
    for (size_t i = 0; i < kColumnChunkSize; i += simd::Lanes(tag), position += simd::Lanes(tag)) {
      const IndexVector lane_steps = simd::LoadU(tag, position);
      const IndexVector sums = compute_prefix_sums(simd::Max(lane_steps, simd::Zero(tag)));
      const IndexVector indexes =
          simd::Add(simd::Add(max_index, sums), simd::Min(lane_steps, simd::Zero(tag)));
      max_index = simd::Add(max_index, simd::BroadcastLane<simd::MaxLanes(tag) - 1>(sums));
      unsigned_maxima = simd::Max(unsigned_maxima, simd::BitCast(unsigned_tag, indexes));
      const IndexVector lane_flags =
          simd::Shl(simd::Set(tag, static_cast<uint16_t>(flags >> i)), flag_shifts);
      simd::StoreU(simd::OrAnd(indexes, lane_flags, simd::Set(tag, INT32_MIN)), tag, position);
    }
  }
  return simd::ReduceMax(unsigned_tag, unsigned_maxima);
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(write_chunks);
HWY_EXPORT(read_chunks);

void encode_column(const Array<uint32_t>& values, bool has_lists, Buffer& block) {
  // Two flags and 31 bits per value, and under 8 bytes for the widths and the bias.
  constexpr size_t kChunkBytesMax = kColumnChunkSize * 33 / 8 + 8;
  append_varint(block, values.size());
  uint8_t* const target = block.extend((values.size() / kColumnChunkSize + 1) * kChunkBytesMax);
  block.resize(HWY_DYNAMIC_DISPATCH(write_chunks)(values, has_lists, target) - block.data());
}

Array<uint32_t> decode_column(ByteReader& reader, bool has_lists, size_t index_end) {
  const uint64_t count = reader.read_varint();
  BitReader bits(ByteReader(reader).read_bytes(reader.get_remaining_size()));
  check_block_format(count <= bits.get_remaining_bit_count(), "a column is truncated");
  Array<uint32_t> values((count + kColumnChunkSize - 1) / kColumnChunkSize * kColumnChunkSize);
  const uint32_t max_index = HWY_DYNAMIC_DISPATCH(read_chunks)(bits, has_lists, count, values);
  values.resize(count);
  check_block_format(count == 0 || max_index < std::min<size_t>(index_end, kListEndFlag),
                     "an index is out of range");
  reader.read_bytes(reader.get_remaining_size() - bits.get_remaining_bit_count() / 8);
  return values;
}

}  // namespace roundtrip
#endif
