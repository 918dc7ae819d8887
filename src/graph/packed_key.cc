#include "graph/packed_key.h"

#include <array>
#include <bit>
#include <numeric>

#include "base/compute_pool.h"
#include "base/grouped_loop.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr size_t kRadixKeyCountMin = 192;
// This many keys and their copy fit the second-level cache.
constexpr size_t kCachedKeyCountMax = size_t{1} << 15;
constexpr unsigned kDigitBitsMax = 11;
constexpr unsigned kBucketBitsMax = 8;
constexpr size_t kBucketSizeMin = 2048;

// The high halves of some keys are in [first, first + 2^bit_count).
struct HalfRange {
  uint32_t get_offset(uint64_t key) const { return get_high_half(key) - first; }

  uint32_t first;
  unsigned bit_count;
};

// Calls `move_key(key, (*find_cursor(key))++)` for each of `keys`, and may advance the cursors of a few keys
// before it moves the first of them. The reason is that of run_grouped_loop, but there are two dependent
// loads.
[[gnu::always_inline]] inline void visit_key_targets(std::span<uint64_t> keys, auto find_cursor,
                                                     auto move_key) {
  constexpr size_t kGroupSize = 6;
  size_t first = 0;
  for (; first + kGroupSize <= keys.size(); first += kGroupSize) {
    std::array<std::remove_reference_t<decltype(*find_cursor(0))>, kGroupSize> targets;
    run_grouped_loop<kGroupSize>(
        kGroupSize, [&](size_t i) { return find_cursor(keys[first + i]); },
        [&](size_t i, auto* cursor) { targets[i] = (*cursor)++; });
    for (size_t i = 0; i < kGroupSize; ++i) move_key(keys[first + i], targets[i]);
  }
  for (uint64_t& key : keys.subspan(first)) move_key(key, (*find_cursor(key))++);
}

// From the least significant digit upward.
template <unsigned kDigitCount>
void sort_by_digits(std::span<uint64_t> keys, HalfRange range, Array<uint64_t>& scratch) {
  const unsigned digit_bits = (range.bit_count + kDigitCount - 1) / kDigitCount;
  const uint32_t mask = (1U << digit_bits) - 1;
  std::array<std::array<uint32_t, 1U << kDigitBitsMax>, kDigitCount> offsets;
  for (auto& counts : offsets) std::fill_n(counts.begin(), mask + 1, 0);
  run_grouped_loop(
      keys.size(), [&](size_t i) { return range.get_offset(keys[i]); },
      [&](size_t, uint32_t offset) {
        for (auto& counts : offsets) ++counts[std::exchange(offset, offset >> digit_bits) & mask];
      });
  scratch.resize(keys.size());
  std::span<uint64_t> source = keys;
  std::span<uint64_t> target = scratch;
  for (unsigned digit = 0; digit < kDigitCount; ++digit, std::swap(source, target)) {
    uint32_t* const next = offsets[digit].data();
    std::exclusive_scan(next, next + mask + 1, next, 0U);
    visit_key_targets(
        source, [=](uint64_t key) { return next + (range.get_offset(key) >> digit * digit_bits & mask); },
        [=](const uint64_t& key, uint32_t index) { target[index] = key; });
  }
  if (kDigitCount % 2 != 0) std::ranges::copy(scratch, keys.begin());
}

// Returns the end of each bucket. Every swap moves one key to its bucket without waiting for the key that it
// displaces, which a later pass handles.
auto partition_keys(std::span<uint64_t> keys, HalfRange range, unsigned shift) {
  constexpr size_t kPrefetchDistance = 16;
  std::array<size_t, 1U << kBucketBitsMax> ends{};
  run_grouped_loop(
      keys.size(), [&](size_t i) { return range.get_offset(keys[i]) >> shift; },
      [&](size_t, uint32_t bucket) { ++ends[bucket]; });
  std::array<uint64_t*, ends.size()> cursors;
  for (size_t bucket = 0, end = 0; bucket < ends.size(); ++bucket) {
    cursors[bucket] = keys.data() + end;
    ends[bucket] = end += ends[bucket];
  }
  for (size_t swap_count = 0; swap_count < keys.size();) {
    for (size_t bucket = 0; bucket < ends.size(); ++bucket) {
      const std::span unplaced(cursors[bucket], keys.data() + ends[bucket]);
      // No target is a later key of `unplaced`.
      visit_key_targets(
          unplaced, [&](uint64_t key) { return &cursors[range.get_offset(key) >> shift]; },
          [](uint64_t& key, uint64_t* target) {
            __builtin_prefetch(target + kPrefetchDistance);
            std::swap(key, *target);
          });
      swap_count += unplaced.size();
      ComputePool::run_pending_jobs();
    }
  }
  return ends;
}

void sort_range(std::span<uint64_t> keys, HalfRange range, Array<uint64_t>& scratch) {
  if (range.bit_count == 0) return;
  if (keys.size() < kRadixKeyCountMin) return sort_keys(keys);
  if (keys.size() <= kCachedKeyCountMax)
    return (range.bit_count <= 2 * kDigitBitsMax ? sort_by_digits<2> : sort_by_digits<3>)(keys, range,
                                                                                          scratch);
  const unsigned shift =
      range.bit_count -
      std::min<size_t>({range.bit_count, kBucketBitsMax,
                        static_cast<size_t>(std::bit_width(keys.size() / kBucketSizeMin / 2))});
  size_t first = 0;
  for (uint32_t bucket = 0; const size_t end : partition_keys(keys, range, shift)) {
    if (end > first)
      sort_range(keys.subspan(first, end - first), {range.first + (bucket << shift), shift}, scratch);
    first = end;
    ++bucket;
  }
}

}  // namespace

void sort_by_high_half(std::span<uint64_t> keys) {
  if (std::ranges::is_sorted(keys, {}, [](uint64_t key) { return get_high_half(key); })) return;
  uint32_t min_half = UINT32_MAX;
  uint32_t max_half = 0;
  for (const uint64_t key : keys) {
    min_half = std::min(min_half, get_high_half(key));
    max_half = std::max(max_half, get_high_half(key));
  }
  Array<uint64_t> scratch;
  sort_range(keys, {min_half, static_cast<unsigned>(std::bit_width(max_half - min_half))}, scratch);
}

}  // namespace roundtrip
