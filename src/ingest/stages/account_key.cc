// Packed ASCII text has the byte kPairBase + N in place of each two digits N at an even offset. Any other
// text is kVerbatimPrefix and then its bytes.
#include "ingest/stages/account_key.h"

#include <algorithm>

// Highway compiles this file once for each instruction set and selects one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ingest/stages/account_key.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace roundtrip::HWY_NAMESPACE {

namespace simd = hwy::HWY_NAMESPACE;

constexpr uint8_t kPairBase = 0x80;
constexpr uint8_t kVerbatimPrefix = 0xFF;
constexpr uint16_t kHighByte = 0xFF00;

using ByteTag = simd::CappedTag<uint8_t, 2 * kKeyPaddingBytes>;
using PairTag = simd::RepartitionToWide<ByteTag>;

// Stores those of the first `size` bytes of `lanes` that are 0 in `removed`, and returns their end.
HWY_INLINE uint8_t* store_compacted(simd::Vec<PairTag> lanes, simd::Vec<PairTag> removed, size_t size,
                                    uint8_t* output) {
  const ByteTag tag;
  const auto is_kept = simd::AndNot(simd::MaskFromVec(simd::BitCast(tag, removed)), simd::FirstN(tag, size));
  return output + simd::CompressStore(simd::BitCast(tag, lanes), is_kept, tag, output);
}

uint8_t* pack_digit_pairs(std::string_view text, uint8_t* output) {
  const ByteTag byte_tag;
  const PairTag tag;
  uint8_t* end = output;
  for (size_t offset = 0; offset < text.size(); offset += simd::Lanes(byte_tag)) {
    const size_t size = std::min(simd::Lanes(byte_tag), text.size() - offset);
    const auto characters = simd::LoadN(byte_tag, as_bytes(text).data() + offset, size);
    if (!simd::AllFalse(byte_tag, simd::TestBit(characters, simd::Set(byte_tag, kPairBase)))) [[unlikely]] {
      *output = kVerbatimPrefix;
      return std::ranges::copy(as_bytes(text), output + 1).out;
    }
    const auto digit_bytes = simd::Xor(characters, simd::Set(byte_tag, '0'));
    const auto digits = simd::BitCast(tag, digit_bytes);
    const auto is_pair = simd::Eq(simd::BitCast(tag, simd::Min(digit_bytes, simd::Set(byte_tag, 9))), digits);
    const auto values = simd::ShiftRight<8>(simd::Mul(digits, simd::Set(tag, 10 << 8 | 1)));
    const auto lanes = simd::IfThenElse(is_pair, simd::Or(values, simd::Set(tag, kPairBase)),
                                        simd::BitCast(tag, characters));
    end = store_compacted(lanes, simd::IfThenElseZero(is_pair, simd::Set(tag, kHighByte)), size, end);
  }
  return end;
}

uint8_t* unpack_digit_pairs(ByteSpan packed_text, uint8_t* output) {
  if (packed_text[0] == kVerbatimPrefix) return std::ranges::copy(packed_text.subspan(1), output).out;
  const PairTag tag;
  for (size_t offset = 0; offset < packed_text.size(); offset += simd::Lanes(tag)) {
    const size_t size = std::min(simd::Lanes(tag), packed_text.size() - offset);
    const auto bytes =
        simd::PromoteTo(tag, simd::LoadU(simd::Rebind<uint8_t, PairTag>(), &packed_text[offset]));
    const auto is_pair = simd::TestBit(bytes, simd::Set(tag, kPairBase));
    const auto values = simd::Xor(bytes, simd::Set(tag, kPairBase));
    const auto tens = simd::MulHigh(values, simd::Set(tag, UINT16_MAX / 10 + 1));
    const auto ones = simd::Sub(values, simd::Mul(tens, simd::Set(tag, 10)));
    const auto digits = simd::Or3(tens, simd::ShiftLeft<8>(ones), simd::Set(tag, '0' << 8 | '0'));
    output = store_compacted(simd::IfThenElse(is_pair, digits, bytes),
                             simd::IfThenZeroElse(is_pair, simd::Set(tag, kHighByte)), 2 * size, output);
  }
  return output;
}

}  // namespace roundtrip::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace roundtrip {

HWY_EXPORT(pack_digit_pairs);
HWY_EXPORT(unpack_digit_pairs);

uint8_t* pack_text(std::string_view text, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(pack_digit_pairs)(text, output);
}

uint8_t* unpack_text(ByteSpan packed_text, uint8_t* output) {
  return HWY_DYNAMIC_DISPATCH(unpack_digit_pairs)(packed_text, output);
}

}  // namespace roundtrip
#endif
