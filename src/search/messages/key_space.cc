#include "search/messages/key_space.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/messages/key_space.cc"
#include <hwy/foreach_target.h>

#include "graph/vertex_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

// A layer has left the cache by its next step, and the hardware does not prefetch across pages.
constexpr size_t kPrefetchedKeyCount = 1024;

void convert_by_lanes(std::span<uint32_t> vertices, uint32_t partition_count, uint32_t owned_key_count,
                      uint32_t first_key) {
  for (size_t i = 0; i < vertices.size(); i += kVertexLaneCount) {
    const VertexVector lanes = load_lanes(&vertices[i]);
    VertexVector owners;
    const VertexVector indexes = divide_lanes(lanes, partition_count, owners);
    const VertexVector keys = simd::MulAdd(owners, broadcast_value(owned_key_count),
                                           simd::Add(indexes, broadcast_value(first_key)));
    store_lanes(simd::IfThenElse(select_first_lanes(vertices.size() - i), keys, lanes), &vertices[i]);
  }
}

void copy_remainders_by_lanes(KeySpan keys, uint32_t divisor, uint32_t* remainders) {
  for (size_t i = 0; i < keys.size(); i += kVertexLaneCount) {
    VertexVector lanes;
    divide_lanes(load_lanes(&keys[i]), divisor, lanes);
    store_lanes(lanes, remainders + i);
  }
}

size_t copy_range_by_lanes(KeySpan keys, KeyRange range, uint32_t* selected) {
  size_t count = 0;
  for (size_t i = 0; i < keys.size(); i += kVertexLaneCount) {
    __builtin_prefetch(&keys[i] + kPrefetchedKeyCount);
    const VertexVector lanes = load_lanes(&keys[i]);
    const auto is_selected = simd::And(
        select_first_lanes(keys.size() - i),
        simd::Le(simd::Sub(lanes, broadcast_value(range.first)), broadcast_value(range.last - range.first)));
    store_lanes(simd::Compress(lanes, is_selected), selected + count);
    count += simd::CountTrue(kVertexTag, is_selected);
  }
  return count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(convert_by_lanes);
HWY_EXPORT(copy_remainders_by_lanes);
HWY_EXPORT(copy_range_by_lanes);

KeyBits test_keys(const VertexFilter& filter, KeySpan keys) {
  KeyBits bits(keys.size() / 64 + 1);
  bits.back() = 0;
  test_vertices({.filter = filter}, keys, bits.data());
  return bits;
}

size_t count_set_bits(const KeyBits& bits) {
  size_t count = 0;
  for (const uint64_t word : bits) count += std::popcount(word);
  return count;
}

void append_selected_keys(KeySpan keys, const KeyBits& bits, Array<uint32_t>& selected) {
  const size_t count = count_set_bits(bits);
  visit_set_bits(bits.data(), count,
                 [&, end = selected.extend(count)](uint32_t index) mutable { *end++ = keys[index]; });
}

void append_keys_in_range(KeySpan keys, KeyRange range, Array<uint32_t>& selected) {
  const size_t size = selected.size();
  selected.resize(size +
                  HWY_DYNAMIC_DISPATCH(copy_range_by_lanes)(keys, range, selected.extend(keys.size())));
}

KeySpace::KeySpace(const GraphLayout& layout, uint32_t start_count, double edge_count)
    : partition_count_(layout.partition_count()),
      copies_(divide_rounding_up(layout.vertex_count(), partition_count_)) {
  const uint32_t copy_count = UINT32_MAX / partition_count_ / copies_.get_divisor();
  if (copy_count == 0)
    throw Error(ErrorCode::kInvalidInput, "the strategy dfs has no keys for {} partitions of {} vertices",
                partition_count_, copies_.get_divisor());
  // Doubling a worker's keys halves the meetings by chance, and costs one bit per key sent.
  constexpr double kKeysPerEdge = 256;
  const auto key_count = static_cast<uint32_t>(std::min<double>(kKeysPerEdge * edge_count, INT32_MAX));
  owners_ = Divider(std::min({copy_count, start_count, key_count / copies_.get_divisor() + 1}) *
                    copies_.get_divisor());
}

KeyBits KeySpace::test_indexes(const VertexFilter& filter, KeySpan keys) const {
  KeyBits bits(keys.size() / 64 + 1);
  bits.back() = 0;
  std::array<uint32_t, kVertexChunkSize + kArrayPaddingBytes / sizeof(uint32_t)> indexes{};
  for (size_t first = 0; first < keys.size(); first += kVertexChunkSize) {
    const size_t count = std::min(kVertexChunkSize, keys.size() - first);
    HWY_DYNAMIC_DISPATCH(copy_remainders_by_lanes)(keys.subspan(first, count), copies_.get_divisor(),
                                                   indexes.data());
    test_vertices({.filter = filter}, std::span(indexes).first(count), &bits[first / 64]);
  }
  return bits;
}

void KeySpace::convert_vertices(std::span<uint32_t> vertices, uint32_t copy) const {
  HWY_DYNAMIC_DISPATCH(convert_by_lanes)(vertices, partition_count_, owners_.get_divisor(),
                                         make_key(0, copy, 0));
}

}  // namespace roundtrip
#endif
