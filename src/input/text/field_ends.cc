#include "input/text/field_ends.h"

#include <bit>

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/text/field_ends.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;

constexpr size_t kChunkBytes = 64;
static_assert(kChunkBytes <= kArrayPaddingBytes);

// Bit i tells whether chunk[i] is one of `characters`.
template <class... Characters>
HWY_INLINE uint64_t match_chunk(const char* chunk, Characters... characters) {
  const simd::CappedTag<uint8_t, kChunkBytes> tag;
  uint64_t bits = 0;
  for (size_t offset = 0; offset < kChunkBytes; offset += simd::Lanes(tag)) {
    const auto bytes = simd::LoadU(tag, reinterpret_cast<const uint8_t*>(chunk) + offset);
    auto matches = simd::MaskFalse(tag);
    ((matches = simd::Or(matches, simd::Eq(bytes, simd::Set(tag, characters)))), ...);
    bits |= simd::BitsFromMask(tag, matches) << offset;
  }
  return bits;
}

PlainLines scan_field_ends(std::string_view text, char delimiter, Array<uint32_t>& offsets) {
  uint32_t* output = offsets.extend(text.size() + kChunkBytes);
  PlainLines lines;
  for (uint32_t offset = 0; offset < text.size(); offset += kChunkBytes) {
    const char* chunk = text.data() + offset;
    const uint64_t valid = UINT64_MAX >> (kChunkBytes - std::min(kChunkBytes, text.size() - offset));
    const uint64_t line_ends = match_chunk(chunk, '\n') & valid;
    if ((match_chunk(chunk, '"', '\0', '\r', '#', '%') & valid) != 0) {
      const uint64_t returns = match_chunk(chunk, '\r') & valid;
      if ((match_chunk(chunk, '"', '\0') & valid) != 0 || (returns & ~match_chunk(chunk + 1, '\n')) != 0)
        return {};
      lines.has_carriage_returns |= returns != 0;
      lines.has_comment_characters |= (match_chunk(chunk, '#', '%') & valid) != 0;
    }
    lines.count += std::popcount(line_ends);
    uint64_t field_ends = line_ends | (match_chunk(chunk, delimiter) & valid);
    // Groups of a fixed length make the loop predictable; the surplus elements are overwritten.
    constexpr size_t kGroupSize = 6;
    uint32_t* const output_end = output + std::popcount(field_ends);
    for (; output < output_end; output += kGroupSize) {
#pragma GCC unroll 6
      for (size_t i = 0; i < kGroupSize; ++i, field_ends &= field_ends - 1) {
        output[i] = offset + 1 + std::countr_zero(field_ends);
      }
    }
    output = output_end;
  }
  offsets.resize(output - offsets.data());
  return lines;
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(scan_field_ends);

PlainLines append_field_ends(std::string_view text, char delimiter, Array<uint32_t>& offsets) {
  return HWY_DYNAMIC_DISPATCH(scan_field_ends)(text, delimiter, offsets);
}

}  // namespace roundtrip
#endif
