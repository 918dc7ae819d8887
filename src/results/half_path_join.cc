#include "results/half_path_join.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/half_path_join.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;

// mix_bits of base/hash.h on every lane.
template <class Tag, class Vector>
HWY_INLINE Vector mix_lanes(Tag tag, Vector value) {
  value = simd::Mul(simd::Xor(value, simd::ShiftRight<30>(value)), simd::Set(tag, 0xBF58476D1CE4E5B9));
  value = simd::Mul(simd::Xor(value, simd::ShiftRight<27>(value)), simd::Set(tag, 0x94D049BB133111EB));
  return simd::Xor(value, simd::ShiftRight<31>(value));
}

JoinTotals join_by_lanes(const HalfPaths& longer, const HalfPaths& shorter) {
  const simd::CappedTag<uint64_t, kArrayPaddingBytes / sizeof(uint64_t)> tag;
  auto digests = simd::Zero(tag);
  uint64_t cycle_count = 0;
  for (size_t first = 0; first < longer.count; first += simd::Lanes(tag)) {
    const auto edge_sums = simd::LoadU(tag, &longer.edge_sums[first]);
    const auto used_lanes = simd::FirstN(tag, longer.count - first);
    for (size_t path = 0; path < shorter.count; ++path) {
      auto disjoint_lanes = used_lanes;
      for (unsigned column = 0; column < longer.column_count; ++column) {
        const auto accounts = simd::LoadU(tag, &longer.accounts[column * longer.stride + first]);
        for (unsigned other = 0; other < shorter.column_count; ++other) {
          const auto other_account = simd::Set(tag, shorter.get_account(path, other));
          disjoint_lanes = simd::MaskedNe(disjoint_lanes, accounts, other_account);
        }
      }
      const auto terms = mix_lanes(tag, simd::Add(edge_sums, simd::Set(tag, shorter.edge_sums[path])));
      digests = simd::MaskedAddOr(digests, disjoint_lanes, digests, terms);
      cycle_count += simd::CountTrue(tag, disjoint_lanes);
    }
  }
  return {cycle_count, simd::ReduceSum(tag, digests)};
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(join_by_lanes);

JoinTotals join_half_paths(const HalfPaths& heads, const HalfPaths& tails) {
  const bool has_more_heads = heads.count > tails.count;
  return HWY_DYNAMIC_DISPATCH(join_by_lanes)(has_more_heads ? heads : tails, has_more_heads ? tails : heads);
}

}  // namespace roundtrip
#endif
