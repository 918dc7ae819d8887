#include "base/sort.h"

#include <hwy/contrib/sort/vqsort.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/sort.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

// Loads the predecessors of each vector before a store can overwrite the first of them.
size_t remove_repeats(std::span<uint32_t> keys) {
  namespace simd = hwy::HWY_NAMESPACE;
  const simd::CappedTag<uint32_t, kArrayPaddingBytes / sizeof(uint32_t)> tag;
  size_t count = 1;
  auto previous = simd::LoadU(tag, keys.data());
  for (size_t i = 1; i < keys.size(); i += simd::Lanes(tag)) {
    const auto lanes = simd::LoadU(tag, &keys[i]);
    const auto is_new =
        simd::And(simd::FirstN(tag, std::min(keys.size() - i, simd::Lanes(tag))), simd::Ne(lanes, previous));
    previous = simd::LoadU(tag, keys.data() + std::min(i + simd::Lanes(tag) - 1, keys.size()));
    simd::StoreU(simd::Compress(lanes, is_new), tag, &keys[count]);
    count += simd::CountTrue(tag, is_new);
  }
  return count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(remove_repeats);

void sort_keys(std::span<uint32_t> keys) { hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending()); }
void sort_keys(std::span<uint64_t> keys) { hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending()); }

void sort_unique_keys(Array<uint32_t>& keys) {
  if (keys.size() < 2) return;
  sort_keys(keys);
  keys.resize(HWY_DYNAMIC_DISPATCH(remove_repeats)(keys));
}

}  // namespace roundtrip
#endif
