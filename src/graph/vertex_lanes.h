// Vectors of vertices, and their conversion from and to bit fields of an even width. Highway includes this
// file once for each instruction set, hence the include guard that toggles.
#if defined(ROUNDTRIP_GRAPH_VERTEX_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef ROUNDTRIP_GRAPH_VERTEX_LANES_H
#undef ROUNDTRIP_GRAPH_VERTEX_LANES_H
#else
#define ROUNDTRIP_GRAPH_VERTEX_LANES_H
#endif

#include <hwy/highway.h>

#include "graph/vertex.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;
using VertexTag = simd::ScalableTag<uint32_t>;
using VertexVector = simd::Vec<VertexTag>;
inline constexpr VertexTag kVertexTag;
inline constexpr size_t kVertexLaneCount = simd::MaxLanes(kVertexTag);
static_assert(kVertexLaneCount * sizeof(Vertex) <= kArrayPaddingBytes);

HWY_INLINE VertexVector broadcast_value(uint32_t value) { return simd::Set(kVertexTag, value); }
HWY_INLINE VertexVector load_lanes(const uint32_t* source) { return simd::LoadU(kVertexTag, source); }
HWY_INLINE void store_lanes(VertexVector lanes, uint32_t* target) { simd::StoreU(lanes, kVertexTag, target); }
HWY_INLINE simd::Mask<VertexTag> select_first_lanes(size_t count) {
  return simd::FirstN(kVertexTag, std::min(count, kVertexLaneCount));
}
// The indexes are taken modulo the lane count.
HWY_INLINE auto make_lane_indexes(VertexVector indexes) {
  return simd::IndicesFromVec(kVertexTag, simd::And(indexes, broadcast_value(kVertexLaneCount - 1)));
}

// Returns the quotients.
HWY_INLINE VertexVector divide_lanes(VertexVector dividends, uint32_t divisor, VertexVector& remainders) {
  const VertexVector quotients =
      simd::MulHigh(dividends, broadcast_value(UINT32_MAX / divisor));  // or one less
  remainders = simd::Sub(dividends, simd::Mul(quotients, broadcast_value(divisor)));
  const auto is_low = simd::Ge(remainders, broadcast_value(divisor));
  remainders = simd::MaskedSubOr(remainders, is_low, remainders, broadcast_value(divisor));
  return simd::MaskedAddOr(quotients, is_low, quotients, broadcast_value(1));
}

// Spreads bit fields over the lanes. Each lane combines the two 32-bit words that its field may touch.
class FieldUnpacker {
 public:
  // `first_bit` is even and below 8, and 0 if `bit_count` is 32.
  FieldUnpacker(unsigned bit_count, unsigned first_bit)
      : FieldUnpacker(
            simd::MulAdd(simd::Iota(kVertexTag, 0), broadcast_value(bit_count), broadcast_value(first_bit)),
            UINT32_MAX >> (32 - bit_count)) {}

  VertexVector load_fields(const uint8_t* source) const {
    const VertexVector words =
        simd::BitCast(kVertexTag, simd::LoadU(simd::Repartition<uint8_t, VertexTag>(), source));
    const VertexVector low = simd::Shr(simd::TableLookupLanes(words, low_words_), low_shifts_);
    const VertexVector high =
        simd::Shl(simd::TableLookupLanes(simd::Add(words, words), high_words_), high_shifts_);
    return simd::And(simd::Or(low, high), mask_);
  }

 private:
  FieldUnpacker(VertexVector first_bits, uint32_t mask)
      : low_words_(make_lane_indexes(simd::ShiftRight<5>(first_bits))),
        high_words_(make_lane_indexes(simd::Add(simd::ShiftRight<5>(first_bits), broadcast_value(1)))),
        low_shifts_(simd::And(first_bits, broadcast_value(31))),
        high_shifts_(simd::AndNot(first_bits, broadcast_value(31))),
        mask_(broadcast_value(mask)) {}

  decltype(make_lane_indexes(VertexVector())) low_words_, high_words_;
  VertexVector low_shifts_, high_shifts_, mask_;
};

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
