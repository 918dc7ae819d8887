#include "results/half_path_join.h"

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "results/half_path_join.cc"
#include <hwy/foreach_target.h>

#include "results/mix_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

using JoinTag = simd::CappedTag<uint64_t, kPathLaneCountMax>;
using JoinVector = simd::Vec<JoinTag>;

// Loads one path per lane, so that `words[i]` has word i of each.
HWY_INLINE void load_paths(const uint64_t* paths, size_t stride, JoinVector* words) {
  const JoinTag tag;
  if (stride == 1) {
    words[0] = simd::LoadU(tag, paths);
    return;
  }
  const simd::RebindToSigned<JoinTag> index_tag;
  const auto offsets =
      simd::Mul(simd::Iota(index_tag, 0), simd::Set(index_tag, static_cast<int64_t>(stride)));
  for (size_t word = 0; word < stride; ++word) words[word] = simd::GatherIndex(tag, paths + word, offsets);
}

// `patterns` has, for each path of `shorter`, the pattern of each of its accounts. Inlining makes `stride` a
// constant in the usual case.
HWY_INLINE JoinTotals join_with_stride(const PathCodec& codec, size_t stride, const HalfPaths& longer,
                                       const HalfPaths& shorter, const uint64_t* patterns) {
  const JoinTag tag;
  const JoinVector low_bits = simd::Set(tag, codec.get_low_bits());
  const JoinVector high_bits = simd::Set(tag, codec.get_high_bits());
  JoinVector digests = simd::Zero(tag);
  uint64_t cycle_count = 0;
  for (size_t first = 0; first < longer.count; first += simd::Lanes(tag)) {
    JoinVector words[PathCodec::kWordCountMax];
    load_paths(&longer.words[first * stride], stride, words);
    const JoinVector edge_sums = simd::LoadU(tag, longer.edge_sums + first);
    // An unused lane starts as a match.
    const JoinVector unused_lanes =
        simd::VecFromMask(tag, simd::Not(simd::FirstN(tag, longer.count - first)));
    const uint64_t* pattern = patterns;
    for (size_t path = 0; path < shorter.count; ++path) {
      JoinVector matches = unused_lanes;
      for (const uint64_t* end = pattern + shorter.depth; pattern != end; ++pattern) {
        for (size_t word = 0; word < stride; ++word) {  // PathCodec::match_pattern on every lane
          const JoinVector difference = simd::Xor(words[word], simd::Set(tag, *pattern));
          matches = simd::Or(matches, simd::AndNot(difference, simd::Sub(difference, low_bits)));
        }
      }
      const auto disjoint_lanes = simd::Eq(simd::And(matches, high_bits), simd::Zero(tag));
      const JoinVector terms = mix_lanes(tag, simd::Add(edge_sums, simd::Set(tag, shorter.edge_sums[path])));
      digests = simd::MaskedAddOr(digests, disjoint_lanes, digests, terms);
      cycle_count += simd::CountTrue(tag, disjoint_lanes);
    }
  }
  return {cycle_count, simd::ReduceSum(tag, digests)};
}

JoinTotals join_by_lanes(const PathCodec& codec, const HalfPaths& longer, const HalfPaths& shorter,
                         const uint64_t* patterns) {
  return longer.word_count == 1 ? join_with_stride(codec, 1, longer, shorter, patterns)
                                : join_with_stride(codec, longer.word_count, longer, shorter, patterns);
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(join_by_lanes);

JoinTotals join_half_paths(const PathCodec& codec, const HalfPaths& heads, const HalfPaths& tails,
                           Array<uint64_t>& patterns) {
  const bool has_more_heads = heads.count > tails.count;
  const HalfPaths& shorter = has_more_heads ? tails : heads;
  patterns.resize(shorter.count * shorter.depth);
  uint64_t* pattern = patterns.data();
  for (size_t path = 0; path < shorter.count; ++path) {
    for (unsigned depth = 1; depth <= shorter.depth; ++depth) {
      *pattern++ = codec.make_pattern(codec.get_account(shorter.get_path(path).data(), depth));
    }
  }
  return HWY_DYNAMIC_DISPATCH(join_by_lanes)(codec, has_more_heads ? heads : tails, shorter, patterns.data());
}

}  // namespace roundtrip
#endif
