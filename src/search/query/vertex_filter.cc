#include "search/query/vertex_filter.h"

#include <array>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/query/vertex_filter.cc"
#include <hwy/foreach_target.h>

#include "search/query/vertex_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {
namespace {

constexpr size_t kChunkSize = 256;
constexpr std::array<uint32_t, VertexFilter::kSeedCount + 1> kMultipliers = {0xD6E8FEB9, 0x2C1B3C6D,
                                                                             0x85EBCA6B, 0xC2B2AE35};

// Where up to kChunkSize vertices have their bits. The lanes past the last vertex have none.
struct FilterProbes {
  HWY_INLINE FilterProbes(const VertexFilter& filter, const Vertex* vertices, size_t count) {
    const VertexVector word_multiplier = broadcast_value(kMultipliers[filter.seed]);
    const VertexVector bit_multiplier = broadcast_value(kMultipliers[filter.seed + 1]);
    const VertexVector word_count = broadcast_value(filter.word_count);
    const VertexVector first_bit = broadcast_value(1);
    const VertexVector second_bit = broadcast_value(filter.probe_count >= 2 ? 1 : 0);
    const VertexVector third_bit = broadcast_value(filter.probe_count >= 3 ? 1 : 0);
    const VertexVector shift_mask = broadcast_value(31);
    for (size_t i = 0; i < count; i += kVertexLaneCount) {
      const VertexVector lanes = load_lanes(vertices + i);
      const VertexVector hash = simd::Mul(lanes, bit_multiplier);
      const VertexVector pattern =
          simd::Or3(simd::Shl(first_bit, simd::ShiftRight<27>(hash)),
                    simd::Shl(second_bit, simd::And(simd::ShiftRight<22>(hash), shift_mask)),
                    simd::Shl(third_bit, simd::And(simd::ShiftRight<17>(hash), shift_mask)));
      store_lanes(simd::MulHigh(simd::Mul(lanes, word_multiplier), word_count), &word_indexes[i]);
      store_lanes(simd::IfThenElseZero(select_first_lanes(count - i), pattern), &patterns[i]);
    }
  }

  HWY_ALIGN std::array<uint32_t, kChunkSize> word_indexes;
  HWY_ALIGN std::array<uint32_t, kChunkSize> patterns;
};

void insert_by_lanes(const VertexFilter& filter, std::span<const Vertex> vertices, uint8_t* words) {
  for (size_t first = 0; first < vertices.size(); first += kChunkSize) {
    const size_t count = std::min(kChunkSize, vertices.size() - first);
    const FilterProbes probes(filter, &vertices[first], count);
    for (size_t i = 0; i < count; i += kVertexLaneCount) {
      for (size_t lane = i; lane < i + kVertexLaneCount; ++lane) {
        uint8_t* word = words + probes.word_indexes[lane] * VertexFilter::kWordBytes;
        store_unaligned(word, load_unaligned<uint32_t>(word) | probes.patterns[lane]);
      }
    }
  }
}

// Replaces each word index with its word. Scalar loads in a loop of their own are faster than a gather
// instruction.
HWY_INLINE void load_words(const uint8_t* words, uint32_t* indexes, size_t count) {
  for (const uint32_t* end = indexes + count; indexes < end; indexes += kVertexLaneCount) {
    for (size_t lane = 0; lane < kVertexLaneCount; ++lane) {
      auto word = load_unaligned<uint32_t>(words + indexes[lane] * VertexFilter::kWordBytes);
      asm("" : "+r"(word));  // keeps the compiler from assembling a vector lane by lane
      indexes[lane] = word;
    }
  }
}

size_t select_by_lanes(const VertexSelection& selection, Vertex* vertices, size_t total_count,
                       uint64_t* selected_bits) {
  const VertexVector multiplier = broadcast_value(get_class_key(1));
  const VertexVector first_key = broadcast_value(selection.vertex_class.first_key);
  const VertexVector key_range =
      broadcast_value(selection.vertex_class.last_key - selection.vertex_class.first_key);
  const bool has_class = !selection.vertex_class.contains_all();
  const bool has_filter = selection.filter.word_count > 0;
  size_t selected_count = 0;
  for (size_t first = 0; first < total_count; first += kChunkSize) {
    const size_t count = std::min(kChunkSize, total_count - first);
    FilterProbes probes(selection.filter, vertices + first, has_filter ? count : 0);
    if (has_filter) load_words(selection.filter.words, probes.word_indexes.data(), count);
    // The masks come first, in a loop of their own, so that the address of each store is known early.
    std::array<simd::Mask<VertexTag>, kChunkSize / kVertexLaneCount> masks;
    for (size_t i = 0; i < count; i += kVertexLaneCount) {
      auto selected = select_first_lanes(count - i);
      if (has_class)
        selected = simd::And(
            selected, simd::Le(simd::Sub(simd::Mul(load_lanes(vertices + first + i), multiplier), first_key),
                               key_range));
      if (has_filter) {
        const VertexVector missing =
            simd::AndNot(load_lanes(&probes.word_indexes[i]), load_lanes(&probes.patterns[i]));
        selected = simd::And(selected, simd::Eq(missing, simd::Zero(kVertexTag)));
      }
      masks[i / kVertexLaneCount] = selected;
    }
    uint64_t bits = 0;
    for (size_t i = 0; i < count; i += kVertexLaneCount) {
      const auto selected = masks[i / kVertexLaneCount];
      store_lanes(simd::Compress(load_lanes(vertices + first + i), selected), vertices + selected_count);
      const uint64_t lane_bits = simd::BitsFromMask(kVertexTag, selected);
      selected_count += std::popcount(lane_bits);
      selected_bits[(first + i) / 64] = bits = (i % 64 == 0 ? 0 : bits) | lane_bits << i % 64;
    }
  }
  return selected_count;
}

}  // namespace
}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(insert_by_lanes);
HWY_EXPORT(select_by_lanes);

// Two words per vertex admit 0.2% of the other vertices, and half a word 0.8%.
void FilterBuilder::reset(size_t expected_vertex_count, unsigned seed) {
  constexpr size_t kCachedWordCount = size_t{8} << 10;
  constexpr size_t kWordCountMin = 32;
  reset(kWordCountMin + std::clamp(kCachedWordCount, expected_vertex_count / 2, expected_vertex_count * 2),
        VertexFilter::kProbeCountMax, seed);
}

void FilterBuilder::reset(size_t word_count, unsigned probe_count, unsigned seed) {
  words_.assign(word_count * VertexFilter::kWordBytes, 0);
  filter_ = {words_.data(), static_cast<uint32_t>(word_count), static_cast<uint8_t>(probe_count),
             static_cast<uint8_t>(seed)};
}

void FilterBuilder::insert_vertices(std::span<const Vertex> vertices) {
  HWY_DYNAMIC_DISPATCH(insert_by_lanes)(filter_, vertices, words_.data());
}

size_t select_vertices(const VertexSelection& selection, Vertex* vertices, size_t count,
                       uint64_t* selected_bits) {
  return HWY_DYNAMIC_DISPATCH(select_by_lanes)(selection, vertices, count, selected_bits);
}

}  // namespace roundtrip
#endif
