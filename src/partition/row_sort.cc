#include "partition/row_sort.h"

#include <hwy/contrib/sort/vqsort.h>

#include <array>

#include "base/grouped_loop.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "partition/row_sort.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

// A neighbor's position is the number of larger ones. For a short row, counting them takes less time than a
// call of the general sort, and no branch depends on the values.
void sort_row_by_lanes(std::span<const Vertex> neighbors, Vertex* output) {
  namespace simd = hwy::HWY_NAMESPACE;
  constexpr size_t kCountedVectorCountMax = 6;
  const simd::CappedTag<Vertex, kArrayPaddingBytes / sizeof(Vertex)> tag;
  if (neighbors.size() > kCountedVectorCountMax * simd::Lanes(tag)) {
    std::ranges::copy(neighbors, output);
    return hwy::VQSort(output, neighbors.size(), hwy::SortDescending());
  }
  alignas(64) std::array<uint32_t, kCountedVectorCountMax * simd::MaxLanes(tag)> positions;
  for (size_t first = 0; first < neighbors.size(); first += simd::Lanes(tag)) {
    const auto values = simd::LoadU(tag, &neighbors[first]);
    auto counts = simd::Zero(tag);
    for (const Vertex neighbor : neighbors) {
      counts =
          simd::MaskedAddOr(counts, simd::Lt(values, simd::Set(tag, neighbor)), counts, simd::Set(tag, 1));
    }
    simd::Store(counts, tag, &positions[first]);
  }
  run_grouped_loop<4>(
      neighbors.size(), [&](size_t i) { return positions[i]; },
      [=](size_t i, uint32_t position) { output[position] = neighbors[i]; });
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(sort_row_by_lanes);

void sort_row(std::span<const Vertex> neighbors, Vertex* output) {
  HWY_DYNAMIC_DISPATCH(sort_row_by_lanes)(neighbors, output);
}

}  // namespace roundtrip
#endif
