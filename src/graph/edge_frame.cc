#include "graph/edge_frame.h"

#include <algorithm>
#include <bit>

#include "base/divider.h"
#include "graph/packed_key.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "graph/edge_frame.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

namespace simd = hwy::HWY_NAMESPACE;

constexpr uint64_t kWidthCount = 33;

// The kernels load and store whole vectors, which the arrays' padding allows.
using Tag = simd::CappedTag<uint32_t, 8>;

void convert_ordinals_to_vertices(std::span<uint32_t> values, OrdinalLayout layout) {
  const Tag tag;
  const auto divisors = simd::Set(tag, layout.stride);
  const auto reciprocals = simd::Set(tag, UINT32_MAX / layout.stride);
  for (size_t i = 0; i < values.size(); i += simd::Lanes(tag)) {
    const auto dividends = simd::LoadU(tag, &values[i]);
    auto quotients = simd::MulHigh(dividends, reciprocals);  // at most 1 too small
    auto remainders = simd::Sub(dividends, simd::Mul(quotients, divisors));
    const auto is_too_small = simd::Ge(remainders, divisors);
    quotients = simd::Sub(quotients, simd::VecFromMask(tag, is_too_small));
    remainders = simd::Sub(remainders, simd::IfThenElseZero(is_too_small, divisors));
    simd::StoreU(simd::MulAdd(remainders, simd::Set(tag, layout.shard_count), quotients), tag, &values[i]);
  }
}

// Stores `base` plus the prefix sums of the fields of `width` bits that start at `bit_offset`.
HWY_INLINE void sum_fields(const uint8_t* bits, uint64_t bit_offset, uint32_t width, uint32_t base,
                           std::span<uint32_t> sums) {
  const Tag tag;
  constexpr size_t kLaneCount = simd::MaxLanes(tag);
  const auto lane_offsets = simd::Mul(simd::Iota(tag, 0), simd::Set(tag, width));
  const auto mask = simd::Set(tag, (uint64_t{1} << width) - 1);
  const auto shift_mask = simd::Set(tag, 31);
  auto bases = simd::Set(tag, base);
  for (size_t i = 0; i < sums.size(); i += kLaneCount, bit_offset += kLaneCount * width) {
    const auto offsets = simd::Add(lane_offsets, simd::Set(tag, bit_offset % 8));
    const auto word_indexes = simd::IndicesFromVec(tag, simd::ShiftRight<5>(offsets));
    const auto* words = reinterpret_cast<const uint32_t*>(bits + bit_offset / 8);
    const auto low_words = simd::TableLookupLanes(simd::LoadU(tag, words), word_indexes);
    const auto high_words = simd::TableLookupLanes(simd::LoadU(tag, words + 1), word_indexes);
    auto values =
        simd::And(simd::Or(simd::Shr(low_words, simd::And(offsets, shift_mask)),
                           simd::Shl(simd::ShiftLeft<1>(high_words), simd::AndNot(offsets, shift_mask))),
                  mask);
    if constexpr (kLaneCount > 1) values = simd::Add(values, simd::SlideUpLanes(tag, values, 1));
    if constexpr (kLaneCount > 2) values = simd::Add(values, simd::SlideUpLanes(tag, values, 2));
    if constexpr (kLaneCount > 4) values = simd::Add(values, simd::SlideUpLanes(tag, values, 4));
    values = simd::Add(values, bases);
    simd::StoreU(values, tag, &sums[i]);
    bases = simd::BroadcastLane<kLaneCount - 1>(values);
  }
}

// Fills `targets` from run headers, and calls `visit_run(first edge, edge count, width)`. The first varint of
// a header is the target's difference times `width_count` plus the width.
template <uint64_t width_count>
void decode_runs(ByteReader reader, uint64_t account_count, std::span<uint32_t> targets, auto visit_run) {
  const Tag tag;
  uint64_t target = 0;
  for (size_t position = 0; position < targets.size();) {
    const uint64_t code = reader.read_varint();
    target += code / width_count;
    const uint64_t run_length = reader.read_varint();
    if (target >= account_count || run_length > targets.size() - position) {
      throw Error(ErrorCode::kCorrupt, "edge frame has {} edges to target {} of {} accounts", run_length,
                  target, account_count);
    }
    for (size_t offset = 0; offset < run_length; offset += simd::Lanes(tag))
      simd::StoreU(simd::Set(tag, target), tag, &targets[position + offset]);
    visit_run(position, run_length, code % width_count);
    position += run_length;
  }
}

void decode_version_2(ByteReader reader, uint64_t account_count, std::span<uint32_t> targets,
                      std::span<Vertex> sources) {
  const uint32_t shard_count = reader.read_varint();
  const uint32_t stride = reader.read_varint();
  if (stride == 0) throw Error(ErrorCode::kCorrupt, "edge frame has the stride 0");
  uint32_t base_ordinal = reader.read_varint();
  const ByteSpan bits = reader.read_bytes(reader.read_value<uint32_t>());
  uint64_t bit_offset = 0;
  decode_runs<kWidthCount>(
      reader, account_count, targets, [&](size_t first_edge, size_t count, uint64_t width) HWY_ATTR {
        if (bit_offset + count * width > 8 * bits.size()) {
          throw Error(ErrorCode::kCorrupt, "the sources of an edge frame exceed their {} bytes", bits.size());
        }
        sum_fields(bits.data(), bit_offset, width, std::exchange(base_ordinal, 0),
                   sources.subspan(first_edge, count));
        bit_offset += count * width;
      });
  convert_ordinals_to_vertices(sources, {shard_count, stride});
}

void decode_version_1(ByteReader reader, uint64_t account_count, std::span<uint32_t> targets,
                      std::span<Vertex> sources) {
  const uint64_t source_max = reader.read_varint();
  if (source_max >= kNoVertex) throw Error(ErrorCode::kCorrupt, "edge frame has the source {}", source_max);
  const VertexCodec codec(source_max + 1);
  const uint8_t* packed = reader.read_bytes(sources.size() * codec.get_width()).data();
  for (size_t i = 0; i < sources.size(); ++i) sources[i] = codec.load_vertex(packed, i);
  decode_runs<1>(reader, account_count, targets, [](size_t, size_t, uint64_t) {});
}

void encode_version_2(std::span<const uint64_t> runs, std::span<const uint32_t> ordinals,
                      OrdinalLayout layout, Buffer& frame) {
  Array<uint32_t> differences(ordinals.size());
  for (size_t i = 1; i < ordinals.size(); ++i) differences[i] = ordinals[i] - ordinals[i - 1];
  for (const uint64_t run : runs.first(runs.size() - 1))
    differences[get_low_half(run)] = ordinals[get_low_half(run)];
  differences[0] = 0;
  frame.clear();
  append_varint(frame, ordinals.size());
  for (const uint32_t value : {layout.shard_count, layout.stride, ordinals[0]}) append_varint(frame, value);
  uint8_t* const size_field = frame.extend(sizeof(uint32_t) + ordinals.size_bytes());
  uint8_t* const bits = size_field + sizeof(uint32_t);
  Buffer headers(runs.size() * 2 * kVarintBytesMax);
  uint8_t* header = headers.data();
  uint8_t* output = bits;
  uint64_t pending_bits = 0;  // of the last, incomplete byte
  uint64_t pending_bit_count = 0;
  for (size_t run = 0; run + 1 < runs.size(); ++run) {
    const std::span values(differences.begin() + get_low_half(runs[run]),
                           differences.begin() + get_low_half(runs[run + 1]));
    const Tag tag;
    auto maxima = simd::Set(tag, 1);
    for (size_t i = 0; i < values.size(); i += simd::Lanes(tag))
      maxima = simd::Max(
          maxima, simd::IfThenElseZero(simd::FirstN(tag, values.size() - i), simd::LoadU(tag, &values[i])));
    const uint64_t width = std::bit_width(simd::ReduceMax(tag, maxima));
    for (const uint64_t difference : values) {
      pending_bits |= difference << pending_bit_count;
      store_unaligned(output, pending_bits);
      pending_bit_count += width;
      output += pending_bit_count / 8;
      pending_bits >>= pending_bit_count / 8 * 8;
      pending_bit_count %= 8;
    }
    const uint32_t target_difference =
        get_high_half(runs[run]) - (run == 0 ? 0 : get_high_half(runs[run - 1]));
    header = write_varint(write_varint(header, target_difference * kWidthCount + width), values.size());
  }
  const uint32_t size = output - bits + divide_rounding_up(pending_bit_count, 8);
  store_unaligned(size_field, size);
  frame.resize(bits + size - frame.data());
  frame.append({headers.data(), header});
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(encode_version_2);
HWY_EXPORT(decode_version_1);
HWY_EXPORT(decode_version_2);

void encode_edge_frame(std::span<const uint64_t> runs, std::span<const uint32_t> ordinals,
                       OrdinalLayout layout, Buffer& frame) {
  HWY_DYNAMIC_DISPATCH(encode_version_2)(runs, ordinals, layout, frame);
}

void decode_edge_frame(ByteSpan frame, int version, uint64_t account_count, Array<uint32_t>& targets,
                       Array<Vertex>& sources) {
  ByteReader reader(frame);
  const uint64_t edge_count = reader.read_varint();
  // A source takes at least a bit.
  if (edge_count > 8 * reader.get_remaining_size())
    throw Error(ErrorCode::kCorrupt, "edge frame has {} edges in {} bytes", edge_count,
                reader.get_remaining_size());
  sources.resize(edge_count);
  targets.resize(edge_count);
  const auto decode =
      version == 1 ? HWY_DYNAMIC_POINTER(decode_version_1) : HWY_DYNAMIC_POINTER(decode_version_2);
  decode(reader, account_count, targets, sources);
}

}  // namespace roundtrip
#endif
