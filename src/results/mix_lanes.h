// mix_bits of base/hash.h on every lane of a Highway vector. Highway includes this file once for each
// instruction set, hence the include guard that toggles.
#if defined(ROUNDTRIP_RESULTS_MIX_LANES_H) == defined(HWY_TARGET_TOGGLE)
#ifdef ROUNDTRIP_RESULTS_MIX_LANES_H
#undef ROUNDTRIP_RESULTS_MIX_LANES_H
#else
#define ROUNDTRIP_RESULTS_MIX_LANES_H
#endif

#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;

template <class Tag, class Vector>
HWY_INLINE Vector mix_lanes(Tag tag, Vector value) {
  value = simd::Mul(simd::Xor(value, simd::ShiftRight<30>(value)), simd::Set(tag, 0xBF58476D1CE4E5B9));
  value = simd::Mul(simd::Xor(value, simd::ShiftRight<27>(value)), simd::Set(tag, 0x94D049BB133111EB));
  return simd::Xor(value, simd::ShiftRight<31>(value));
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
