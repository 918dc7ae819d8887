// Packed ASCII text has the byte kPairBase + N in place of each two digits N at an even offset. Any other
// text is kVerbatimPrefix and then its bytes. Highway's byte compression is five times slower without
// AVX-512.
//
// In KEY_FORMAT_HEX_DIGITS, a UUID or a hexadecimal hash whose letters have one case is instead a prefix byte
// and four bits per digit.
#include "ingest/stages/account_key.h"

#include <algorithm>

#include "input/values/byte_range.h"

namespace roundtrip {
namespace {

constexpr uint8_t kPairBase = 0x80;
constexpr uint8_t kVerbatimPrefix = 0xFF;
// The prefix of hexadecimal text is kHexPrefixMin, plus twice its HexForm, plus 1 for upper case.
constexpr uint8_t kHexPrefixMin = 0xF0;
enum HexForm : uint8_t { kBareHex, kUuid, kZeroPrefixHex, kBackslashPrefixHex };
constexpr size_t kHexDigitCountMin = 32;
constexpr size_t kUuidTextBytes = 36;
constexpr size_t kUuidHyphenOffsets[] = {8, 13, 18, 23};
constexpr size_t kVectorBytes = sizeof(__m128i);
constexpr size_t kLaneCount = kVectorBytes / 2;

// Shuffle i removes the high byte of each 16-bit lane whose bit is set in i.
alignas(kVectorBytes) constexpr auto kCompactions = [] {
  std::array<std::array<uint8_t, kVectorBytes>, 1 << kLaneCount> shuffles{};
  for (size_t lane_bits = 0; lane_bits < shuffles.size(); ++lane_bits) {
    for (size_t index = 0, size = 0; index < kVectorBytes; ++index) {
      if ((index & lane_bits >> index / 2) % 2 == 0) shuffles[lane_bits][size++] = index;
    }
  }
  return shuffles;
}();

// Stores the first `size` bytes of `lanes`, without the high bytes of those in `is_narrow`. Returns their
// end.
uint8_t* store_compacted(__m128i lanes, __m128i is_narrow, size_t size, uint8_t* output) {
  const unsigned lane_bits = _mm_movemask_epi8(_mm_packs_epi16(is_narrow, is_narrow)) & ((1 << size / 2) - 1);
  store_unaligned(output, _mm_shuffle_epi8(lanes, load_unaligned<__m128i>(kCompactions[lane_bits].data())));
  return output + size - std::popcount(lane_bits);
}

// The bytes of `characters` after the first `size` are zero.
uint8_t* pack_vector(__m128i characters, size_t size, uint8_t* output) {
  const __m128i digits = characters ^ _mm_set1_epi8('0');
  const __m128i is_pair = _mm_cmpeq_epi16(_mm_min_epu8(digits, _mm_set1_epi8(9)), digits);
  const __m128i pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10)) | _mm_set1_epi16(kPairBase);
  return store_compacted(_mm_blendv_epi8(characters, pairs, is_pair), is_pair, size, output);
}

// Returns the last `size` bytes of `text`, followed by zeros, and reads nothing outside it. A text that is
// shorter than a vector is loaded whole.
__m128i load_suffix(ByteSpan text, size_t size) {
  const uint8_t* const end = text.data() + text.size();
  if (text.size() >= kVectorBytes) {
    // An index beyond the vector overflows into the sign bit, which clears its byte.
    const __m128i indexes = _mm_set_epi64x(0x0F0E0D0C0B0A0908, 0x0706050403020100);
    return _mm_shuffle_epi8(load_unaligned<__m128i>(end - kVectorBytes),
                            _mm_add_epi8(indexes, _mm_set1_epi8(static_cast<char>(0x80 - size))));
  }
  if (size > sizeof(uint64_t)) {
    return _mm_set_epi64x(load_unaligned<uint64_t>(end - sizeof(uint64_t)) >> 8 * (kVectorBytes - size),
                          load_unaligned<uint64_t>(text.data()));
  }
  uint64_t word = 0;
  for (size_t index = 0; index < size; ++index) word |= uint64_t{text[index]} << 8 * index;
  return _mm_set_epi64x(0, word);
}

// Packs vectors of 16 characters, and records which classes of characters occur.
class HexPacker {
 public:
  // Writes 8 bytes.
  void pack_digits(__m128i characters, uint8_t* output) {
    const __m128i is_letter = match_byte_range(characters | _mm_set1_epi8(' '), 'a', 'f');
    is_valid_ &= is_letter | match_byte_range(characters, '0', '9');
    // The bit that distinguishes the cases becomes the sign bit.
    const __m128i case_bits = _mm_slli_epi16(characters, 2);
    has_lower_case_ |= case_bits & is_letter;
    has_upper_case_ |= ~case_bits & is_letter;
    const __m128i digits = _mm_add_epi8(characters & _mm_set1_epi8(0x0F), is_letter & _mm_set1_epi8(9));
    const __m128i pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 16));
    store_unaligned(output, _mm_cvtsi128_si64(_mm_packus_epi16(pairs, pairs)));
  }

  bool has_upper_case() const { return _mm_movemask_epi8(has_upper_case_) != 0; }
  bool is_hex_text() const {
    return _mm_movemask_epi8(is_valid_) == UINT16_MAX &&
           !(has_upper_case() && _mm_movemask_epi8(has_lower_case_) != 0);
  }

 private:
  __m128i is_valid_ = _mm_set1_epi8(-1);
  __m128i has_lower_case_ = _mm_setzero_si128();
  __m128i has_upper_case_ = _mm_setzero_si128();
};

// The only form that `text` can have.
HexForm select_hex_form(ByteSpan text) {
  if (text[1] == 'x')
    return text[0] == '0' ? kZeroPrefixHex : text[0] == '\\' ? kBackslashPrefixHex : kBareHex;
  const auto is_hyphen = [text](size_t offset) { return text[offset] == '-'; };
  return text.size() == kUuidTextBytes && std::ranges::all_of(kUuidHyphenOffsets, is_hyphen) ? kUuid
                                                                                             : kBareHex;
}

// Returns null if `text` has no hexadecimal form.
uint8_t* try_pack_hex(ByteSpan text, uint8_t* output) {
  if (text.size() < kHexDigitCountMin || text.size() % 2 != 0) return nullptr;
  const HexForm form = select_hex_form(text);
  if (form >= kZeroPrefixHex) text = text.subspan(2);
  const auto load_vector = [text](size_t offset) { return load_unaligned<__m128i>(&text[offset]); };
  HexPacker packer;
  if (form == kUuid) {
    const auto load_word = [text](size_t offset) { return load_unaligned<int32_t>(&text[offset]); };
    packer.pack_digits(_mm_setr_epi32(load_word(0), load_word(4), load_word(9), load_word(14)), output + 1);
    packer.pack_digits(_mm_insert_epi32(load_vector(20), load_word(19), 0), output + 1 + kLaneCount);
  } else {
    const size_t last_offset = text.size() - kVectorBytes;
    for (size_t offset = 0; offset < last_offset; offset += kVectorBytes)
      packer.pack_digits(load_vector(offset), output + 1 + offset / 2);
    packer.pack_digits(load_vector(last_offset), output + 1 + last_offset / 2);
  }
  if (!packer.is_hex_text()) return nullptr;
  *output = kHexPrefixMin + 2 * form + (packer.has_upper_case() ? 1 : 0);
  return output + 1 + (form == kUuid ? kVectorBytes : text.size() / 2);
}

uint8_t* unpack_hex(ByteSpan packed_text, uint8_t* output) {
  const auto form = static_cast<HexForm>((packed_text[0] - kHexPrefixMin) / 2);
  const auto alphabet =
      load_unaligned<__m128i>(as_bytes(packed_text[0] % 2 == 0 ? std::string_view("0123456789abcdef")
                                                               : std::string_view("0123456789ABCDEF"))
                                  .data());
  if (form >= kZeroPrefixHex) {
    *output++ = form == kZeroPrefixHex ? '0' : '\\';
    *output++ = 'x';
  }
  const ByteSpan pairs = packed_text.subspan(1);
  for (size_t offset = 0; offset < pairs.size(); offset += kLaneCount) {
    const __m128i lanes = _mm_cvtepu8_epi16(load_unaligned<__m128i>(&pairs[offset]));
    const __m128i digits = (_mm_srli_epi16(lanes, 4) | _mm_slli_epi16(lanes, 8)) & _mm_set1_epi8(0x0F);
    store_unaligned(output + 2 * offset, _mm_shuffle_epi8(alphabet, digits));
  }
  uint8_t* end = output + 2 * pairs.size();
  if (form != kUuid) return end;
  for (const size_t offset : kUuidHyphenOffsets) {
    std::shift_right(output + offset, ++end, 1);
    output[offset] = '-';
  }
  return end;
}

}  // namespace

uint8_t* pack_text(std::string_view text, KeyFormat format, uint8_t* output) {
  if (uint8_t* hex_end = format == KEY_FORMAT_HEX_DIGITS ? try_pack_hex(as_bytes(text), output) : nullptr)
    return hex_end;
  uint8_t* end = output;
  __m128i all_bits = _mm_setzero_si128();
  ByteSpan rest = as_bytes(text);
  for (; rest.size() > kVectorBytes; rest = rest.subspan(kVectorBytes)) {
    const auto characters = load_unaligned<__m128i>(rest.data());
    all_bits |= characters;
    end = pack_vector(characters, kVectorBytes, end);
  }
  const __m128i characters = load_suffix(as_bytes(text), rest.size());
  if (_mm_movemask_epi8(all_bits | characters) == 0) [[likely]]
    return pack_vector(characters, rest.size(), end);
  *output = kVerbatimPrefix;
  return std::ranges::copy(as_bytes(text), output + 1).out;
}

[[gnu::flatten]] uint64_t pack_edge_keys(std::span<const AccountEdge> edges, KeyFormat format,
                                         Buffer& packed_text, Array<AccountKey>& keys) {
  const auto get_size_max = [](AccountView account) {
    return account.is_integer() ? 0 : account.get_non_integer().size() + 1;
  };
  size_t size_max = 0;
  for (const auto& [source, target] : edges) size_max += get_size_max(source) + get_size_max(target);
  packed_text.resize(size_max);
  keys.resize(2 * edges.size());
  uint8_t* text = packed_text.data();
  uint64_t token_bits = 0;
  for (AccountKey* key = keys.data(); const auto& [source, target] : edges) {
    token_bits |= (*key++ = AccountKey::pack_account(source, format, text)).get_token();
    token_bits |= (*key++ = AccountKey::pack_account(target, format, text)).get_token();
  }
  packed_text.resize(text - packed_text.data());
  return token_bits;
}

uint8_t* unpack_text(ByteSpan packed_text, uint8_t* output) {
  if (packed_text[0] == kVerbatimPrefix) return std::ranges::copy(packed_text.subspan(1), output).out;
  if (packed_text[0] >= kHexPrefixMin) return unpack_hex(packed_text, output);
  for (size_t offset = 0; offset < packed_text.size(); offset += kLaneCount) {
    const __m128i bytes = _mm_cvtepu8_epi16(load_unaligned<__m128i>(&packed_text[offset]));
    const __m128i is_character = _mm_cmplt_epi16(bytes, _mm_set1_epi16(kPairBase));
    const __m128i values = bytes ^ _mm_set1_epi16(kPairBase);
    const __m128i tens = _mm_mulhi_epu16(values, _mm_set1_epi16(UINT16_MAX / 10 + 1));
    const __m128i ones = _mm_sub_epi16(values, _mm_mullo_epi16(tens, _mm_set1_epi16(10)));
    const __m128i digits = tens | _mm_slli_epi16(ones, 8) | _mm_set1_epi8('0');
    output = store_compacted(_mm_blendv_epi8(digits, bytes, is_character), is_character,
                             2 * std::min(kLaneCount, packed_text.size() - offset), output);
  }
  return output;
}

}  // namespace roundtrip
