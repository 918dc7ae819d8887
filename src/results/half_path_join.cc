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

// Returns the number of cycles of one pairing, and adds their digests to `digests`. The lanes hold paths of
// `inner`. Inlining makes `stride` and `outer_depth` constants in the usual cases.
HWY_INLINE uint64_t join_pairing(const PathCodec& codec, const HalfPaths& inner, size_t stride,
                                 const HalfPaths& outer, unsigned outer_depth, JoinVector& digests) {
  const JoinTag tag;
  const JoinVector low_bits = simd::Set(tag, codec.get_low_bits());
  const JoinVector high_bits = simd::Set(tag, codec.get_high_bits());
  const size_t last = (inner.count - 1) / simd::Lanes(tag) * simd::Lanes(tag);
  const JoinVector unused_lanes = simd::VecFromMask(tag, simd::Not(simd::FirstN(tag, inner.count - last)));
  uint64_t cycle_count = 0;
  for (size_t path = 0; path < outer.count; ++path) {
    JoinVector patterns[kEntryDepthMax];
    for (unsigned i = 0; i < outer_depth; ++i)
      patterns[i] = simd::Set(tag, codec.make_pattern(codec.get_account(outer.get_path(path).data(), i + 1)));
    const JoinVector outer_sum = simd::Set(tag, outer.edge_sums[path]);
    const auto join_lanes = [&](size_t first, JoinVector matches) HWY_ATTR __attribute__((always_inline)) {
      JoinVector words[PathCodec::kWordCountMax];
      if (outer_depth > 0) load_paths(&inner.words[first * stride], stride, words);
      for (unsigned i = 0; i < outer_depth; ++i) {
        for (size_t word = 0; word < stride; ++word) {  // PathCodec::match_pattern on every lane
          const JoinVector difference = simd::Xor(words[word], patterns[i]);
          matches = simd::Or(matches, simd::AndNot(difference, simd::Sub(difference, low_bits)));
        }
      }
      const auto disjoint_lanes = simd::Eq(simd::And(matches, high_bits), simd::Zero(tag));
      const JoinVector terms =
          mix_lanes(tag, simd::Add(simd::LoadU(tag, inner.edge_sums + first), outer_sum));
      digests = simd::Add(digests, simd::IfThenElseZero(disjoint_lanes, terms));
      cycle_count += simd::CountTrue(tag, disjoint_lanes);
    };
    for (size_t first = 0; first < last; first += simd::Lanes(tag)) join_lanes(first, simd::Zero(tag));
    join_lanes(last, unused_lanes);
  }
  return cycle_count;
}

uint64_t join_by_lanes(const PathCodec& codec, const PairingBatch& batch,
                       uint64_t* HWY_RESTRICT cycle_counts) {
  const Direction deeper_side =
      batch.lists[kForward]->depth >= batch.lists[kBackward]->depth ? kForward : kBackward;
  JoinVector digests = simd::Zero(JoinTag());
  for (size_t i = 0; i < batch.count; ++i) {
    HalfPaths inner = batch.get_paths(deeper_side, i);
    HalfPaths outer = batch.get_paths(get_opposite(deeper_side), i);
    // Only where the unused lanes would cost more than a mispredicted branch.
    if (outer.count > (inner.word_count > 1 ? inner.count : 2 + inner.count * inner.count))
      std::swap(inner, outer);
    cycle_counts[i] = inner.count == 0 ? 0
                      : inner.word_count > 1
                          ? join_pairing(codec, inner, inner.word_count, outer, outer.depth, digests)
                      : outer.depth == 1 ? join_pairing(codec, inner, 1, outer, 1, digests)
                      : outer.depth == 2 ? join_pairing(codec, inner, 1, outer, 2, digests)
                                         : join_pairing(codec, inner, 1, outer, outer.depth, digests);
  }
  return simd::ReduceSum(JoinTag(), digests);
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(join_by_lanes);

uint64_t join_half_paths(const PathCodec& codec, const PairingBatch& batch, uint64_t* cycle_counts) {
  return HWY_DYNAMIC_DISPATCH(join_by_lanes)(codec, batch, cycle_counts);
}

}  // namespace roundtrip
#endif
