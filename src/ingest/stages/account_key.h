// The form in which an account is shuffled and compared. Each account has exactly one key: its integer, or
// its packed text, in which two digits at an even offset take one byte. An IBAN, a UUID and a hexadecimal
// hash pack to about half their size.
#pragma once

#include <smmintrin.h>

#include <array>

#include "graph/account.h"
#include "ingest/ingest.pb.h"

namespace roundtrip {

inline constexpr size_t kPackedTextBytesMax = kAccountIdBytesMax + 1;
// Packed text is followed by this many accessible bytes, which copying it overwrites.
inline constexpr size_t kKeyPaddingBytes = sizeof(__m128i);

using AccountTextBuffer = std::array<uint8_t, kPackedTextBytesMax + kArrayPaddingBytes>;

// Both return the end of the output, and overwrite up to kArrayPaddingBytes after it. Packing adds at most
// one byte.
uint8_t* pack_text(std::string_view text, KeyFormat format, uint8_t* output);
uint8_t* unpack_text(ByteSpan packed_text, uint8_t* output);

// Does not own its packed text. Without `kMayBeText`, the code for text is compiled out of the loops over
// edges.
template <bool kMayBeText>
class BasicAccountKey {
 public:
  BasicAccountKey() = default;
  static BasicAccountKey from_integer(uint64_t value) { return BasicAccountKey(value + kIntegerTokenMin); }
  static BasicAccountKey from_packed_text(const uint8_t* text, size_t size) {
    return BasicAccountKey(kTextBitsMin | reinterpret_cast<uintptr_t>(text) << kSizeBits | size);
  }
  static BasicAccountKey from_integer_token(uint64_t token) { return BasicAccountKey(token); }
  // Writes the packed text, if any, to `output` and advances it.
  static BasicAccountKey pack_account(AccountView account, KeyFormat format, uint8_t*& output) {
    if (account.is_integer()) return from_integer(account.get_integer());
    const uint8_t* text = std::exchange(output, pack_text(account.get_non_integer(), format, output));
    return from_packed_text(text, output - text);
  }
  AccountView get_integer_account() const { return AccountView::from_integer(bits_ - kIntegerTokenMin); }
  AccountView unpack_account(AccountTextBuffer& buffer) const {
    if (is_integer()) return get_integer_account();
    return AccountView::from_non_integer(
        as_text({buffer.data(), unpack_text(get_packed_text(), buffer.data())}));
  }

  bool is_integer() const { return !kMayBeText || bits_ < kTextBitsMin; }
  // The size of the packed text, or an integer ID plus a constant that exceeds every size. Never 0.
  uint64_t get_token() const { return is_integer() ? bits_ : get_text_size(); }
  static bool is_integer_token(uint64_t token) { return !kMayBeText || token >= kIntegerTokenMin; }
  // 0 for an integer.
  size_t get_text_size() const { return is_integer() ? 0 : get_packed_text().size(); }
  ByteSpan get_packed_text() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a key of one word halves the arrays of a segment
    return {reinterpret_cast<const uint8_t*>(bits_ << 2 >> (kSizeBits + 2)), bits_ % (1 << kSizeBits)};
  }
  void prefetch_text() const {
    if (!is_integer()) __builtin_prefetch(get_packed_text().data());
  }
  // Returns the end of the copy.
  uint8_t* copy_packed_text(uint8_t* output) const {
    const ByteSpan text = get_packed_text();
    size_t offset = 0;
    do {
      store_unaligned(output + offset, load_unaligned<__m128i>(text.data() + offset));
      offset += sizeof(__m128i);
    } while (offset < text.size());
    return output + text.size();
  }

  // Independent of AccountView::compute_hash, and cheaper. The numbering of vertices depends on it.
  uint64_t compute_order_hash() const {
    if (is_integer()) return fold_product(bits_, kSeeds[0]);
    ByteSpan text = get_packed_text();
    uint64_t hash = text.size();
    const auto add_words = [&hash](__m128i words) {
      hash = fold_product(words[0] ^ kSeeds[1], words[1] ^ kSeeds[2] ^ hash);
    };
    for (; text.size() > sizeof(__m128i); text = text.subspan(sizeof(__m128i)))
      add_words(load_unaligned<__m128i>(text.data()));
    add_words(load_unaligned<__m128i>(text.data()) & get_prefix_mask(text.size()));
    return fold_product(hash, kSeeds[0]);
  }
  bool operator==(BasicAccountKey other) const {
    if (is_integer() || other.is_integer()) return bits_ == other.bits_;
    const ByteSpan text = get_packed_text();
    const ByteSpan other_text = other.get_packed_text();
    if (text.size() != other_text.size()) return false;
    for (size_t offset = 0;; offset += sizeof(__m128i)) {
      const __m128i difference =
          load_unaligned<__m128i>(&text[offset]) ^ load_unaligned<__m128i>(&other_text[offset]);
      if (text.size() - offset <= sizeof(__m128i))
        return _mm_testz_si128(difference, get_prefix_mask(text.size() - offset)) != 0;
      if (_mm_testz_si128(difference, difference) == 0) return false;
    }
  }

 private:
  static constexpr uint64_t kIntegerTokenMin = kPackedTextBytesMax + 1;
  static constexpr uint64_t kTextBitsMin = uint64_t{3} << 62;
  static constexpr int kSizeBits = std::bit_width(kPackedTextBytesMax);
  static constexpr uint64_t kSeeds[] = {0x9E3779B97F4A7C15, 0xA0761D6478BD642F, 0xE7037ED1A0B428DB};

  explicit BasicAccountKey(uint64_t bits) : bits_(bits) {}

  static uint64_t fold_product(uint64_t left, uint64_t right) {
    const __uint128_t product = static_cast<__uint128_t>(left) * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
  // The first `size` bytes are set.
  static __m128i get_prefix_mask(size_t size) {
    alignas(32) static constexpr uint64_t kWords[] = {UINT64_MAX, UINT64_MAX, 0, 0};
    return load_unaligned<__m128i>(reinterpret_cast<const uint8_t*>(kWords) + sizeof(__m128i) - size);
  }

  uint64_t bits_;  // the token of an integer, or kTextBitsMin | address << kSizeBits | size
};

using AccountKey = BasicAccountKey<true>;
using IntegerKey = BasicAccountKey<false>;

// Sets `keys` to the source and the target of each of `edges`, and `packed_text` to their text. Returns the
// bitwise OR of their tokens.
uint64_t pack_edge_keys(std::span<const AccountEdge> edges, KeyFormat format, Buffer& packed_text,
                        Array<AccountKey>& keys);

// Writes a key as its token, little-endian and of a fixed width, and then its packed text. That is faster
// than a varint, and a byte shorter for typical integer IDs. Reading and writing touch up to kKeyPaddingBytes
// after the key.
class KeyCodec {
 public:
  explicit KeyCodec(size_t token_width = 1)
      : token_width_(token_width), token_mask_(UINT64_MAX >> (64 - 8 * token_width)) {}

  size_t get_token_width() const { return token_width_; }
  size_t get_encoded_size(auto key) const { return token_width_ + key.get_text_size(); }

  // The token of `key` fits the width. Returns the address after the key.
  uint8_t* write_key(uint8_t* output, auto key) const {
    store_unaligned(output, key.get_token());
    return key.is_integer() ? output + token_width_ : key.copy_packed_text(output + token_width_);
  }

  uint64_t peek_token(const uint8_t* input) const { return load_unaligned<uint64_t>(input) & token_mask_; }
  // Advances `input`, into which the result points.
  template <class Key>
  Key read_key(const uint8_t*& input) const {
    const uint64_t token = peek_token(input);
    input += token_width_;
    if (Key::is_integer_token(token)) return Key::from_integer_token(token);
    return Key::from_packed_text(std::exchange(input, input + token), token);
  }

 private:
  size_t token_width_;
  uint64_t token_mask_;
};

}  // namespace roundtrip
