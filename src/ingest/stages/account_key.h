// The form in which an account is shuffled and compared. Each account has exactly one key: its integer, or
// its packed text, in which two digits at an even offset take one byte. An IBAN packs to about half its size.
#pragma once

#include <smmintrin.h>

#include <array>

#include "graph/account.h"

namespace roundtrip {

inline constexpr size_t kPackedTextBytesMax = kAccountIdBytesMax + 1;

// Does not own its packed text, which must be followed by kPaddingBytes readable bytes.
class AccountKey {
 public:
  static constexpr size_t kPaddingBytes = sizeof(__m128i);
  using TextBuffer = std::array<uint8_t, kPackedTextBytesMax * 2 + kPaddingBytes>;

  AccountKey() = default;
  static AccountKey from_integer(uint64_t value) { return AccountKey(value); }
  static AccountKey from_packed_text(const uint8_t* text, size_t size) {
    return AccountKey(kTextFlag | reinterpret_cast<uintptr_t>(text) << kSizeBits | size);
  }
  // Writes the packed text, if any, to `output` and advances it. That takes at most one byte more than the
  // text, and overwrites the kPaddingBytes after it.
  static AccountKey pack_account(AccountView account, uint8_t*& output) {
    if (account.is_integer()) return from_integer(account.get_integer());
    const uint8_t* text = std::exchange(output, pack_text(account.get_non_integer(), output));
    return from_packed_text(text, output - text);
  }
  // The result points into `buffer` or into the packed text.
  AccountView unpack_account(TextBuffer& buffer) const {
    return is_integer() ? AccountView::from_integer(bits_)
                        : AccountView::from_non_integer(unpack_text(get_packed_text(), buffer));
  }

  bool is_integer() const { return bits_ < kTextFlag; }
  uint64_t get_integer() const { return bits_; }
  ByteSpan get_packed_text() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a key of one word halves the arrays of a segment
    return {reinterpret_cast<const uint8_t*>((bits_ - kTextFlag) >> kSizeBits), bits_ % (1 << kSizeBits)};
  }
  // Overwrites up to kPaddingBytes after the copy, and returns its end.
  uint8_t* copy_packed_text(uint8_t* output) const {
    const ByteSpan text = get_packed_text();
    std::memcpy(output, text.data(), kPaddingBytes);
    if (text.size() > kPaddingBytes) std::memcpy(output, text.data(), text.size());
    return output + text.size();
  }

  // Independent of AccountView::compute_hash, and cheaper. The numbering of vertices depends on it.
  uint64_t compute_order_hash() const {
    if (is_integer()) return fold_product(bits_ ^ kSeeds[0], kSeeds[2]);
    const ByteSpan text = get_packed_text();
    uint64_t hash = text.size();
    for (size_t offset = 0; offset < text.size(); offset += sizeof(__m128i)) {
      const __m128i words = load_text_vector(text, offset);
      hash = fold_product(words[0] ^ kSeeds[0], words[1] ^ kSeeds[1] ^ hash);
    }
    return fold_product(hash, kSeeds[2]);
  }
  // Neither key is an integer.
  bool has_same_text(AccountKey other) const {
    const ByteSpan text = get_packed_text();
    const ByteSpan other_text = other.get_packed_text();
    if (text.size() != other_text.size()) return false;
    __m128i difference = _mm_setzero_si128();
    for (size_t offset = 0; offset < text.size(); offset += sizeof(__m128i)) {
      difference |=
          load_text_vector(text, offset) ^ load_text_vector({other_text.data(), text.size()}, offset);
    }
    return _mm_testz_si128(difference, difference) != 0;
  }

 private:
  static constexpr uint64_t kTextFlag = uint64_t{1} << 63;
  static constexpr int kSizeBits = std::bit_width(kPackedTextBytesMax);
  static constexpr uint64_t kSeeds[] = {0xA0761D6478BD642F, 0xE7037ED1A0B428DB, 0x9E3779B97F4A7C15};

  explicit AccountKey(uint64_t bits) : bits_(bits) {}

  static uint8_t* pack_text(std::string_view text, uint8_t* output);
  static std::string_view unpack_text(ByteSpan packed_text, TextBuffer& buffer);

  static uint64_t fold_product(uint64_t left, uint64_t right) {
    const __uint128_t product = static_cast<__uint128_t>(left) * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  // The bytes beyond `text` are cleared.
  static __m128i load_text_vector(ByteSpan text, size_t offset) {
    const auto size = static_cast<char>(std::min(text.size() - offset, sizeof(__m128i)));
    return load_unaligned<__m128i>(text.data() + offset) &
           _mm_cmpgt_epi8(_mm_set1_epi8(size), _mm_set_epi64x(0x0F0E0D0C0B0A0908, 0x0706050403020100));
  }

  uint64_t bits_;  // the integer, or kTextFlag | address << kSizeBits | size
};

// Writes a key as a little-endian token of a fixed width, which is faster than a varint and a byte shorter
// for typical integer IDs. A token up to kPackedTextBytesMax is the size of the packed text that follows, and
// a larger one is an integer ID plus kIntegerTokenMin. No key has the token 0. Reading and writing touch up
// to AccountKey::kPaddingBytes after the key.
class KeyCodec {
 public:
  explicit KeyCodec(size_t token_width = 1)
      : token_width_(token_width), token_mask_(UINT64_MAX >> (64 - 8 * token_width)) {}

  static uint64_t get_token(AccountKey key) {
    return key.is_integer() ? key.get_integer() + kIntegerTokenMin : key.get_packed_text().size();
  }
  size_t get_token_width() const { return token_width_; }
  size_t get_encoded_size(AccountKey key) const {
    return token_width_ + (key.is_integer() ? 0 : key.get_packed_text().size());
  }

  // The token of `key` fits the width. Returns the address after the key.
  uint8_t* write_key(uint8_t* output, AccountKey key) const {
    store_unaligned(output, get_token(key));
    return key.is_integer() ? output + token_width_ : key.copy_packed_text(output + token_width_);
  }

  uint64_t peek_token(const uint8_t* input) const { return load_unaligned<uint64_t>(input) & token_mask_; }
  // Advances `input`, into which the result points.
  AccountKey read_key(const uint8_t*& input) const {
    const uint64_t token = peek_token(input);
    input += token_width_;
    if (token >= kIntegerTokenMin) return AccountKey::from_integer((token - kIntegerTokenMin) & INT64_MAX);
    return AccountKey::from_packed_text(std::exchange(input, input + token), token);
  }

 private:
  static constexpr uint64_t kIntegerTokenMin = kPackedTextBytesMax + 1;

  size_t token_width_;
  uint64_t token_mask_;
};

}  // namespace roundtrip
