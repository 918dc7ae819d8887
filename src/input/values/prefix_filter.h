#pragma once

#include <bitset>
#include <optional>
#include <string_view>

namespace roundtrip {

// A set of words that keeps only their first three letters, without letter case.
class PrefixFilter {
 public:
  void add_word(std::string_view word) {
    if (const auto code = encode_prefix(word)) codes_.set(*code);
  }
  // False if `text` starts with three ASCII letters with which no word starts.
  bool may_contain(std::string_view text) const {
    const auto code = encode_prefix(text);
    return !code || codes_[*code];
  }

 private:
  static constexpr size_t kPrefixBytes = 3;
  static constexpr size_t kLetterBits = 5;

  static std::optional<size_t> encode_prefix(std::string_view text) {
    if (text.size() < kPrefixBytes) return std::nullopt;
    size_t code = 0;
    for (const unsigned char character : text.substr(0, kPrefixBytes)) {
      const unsigned letter_index = (character | 0x20U) - 'a';
      if (letter_index > 'z' - 'a') return std::nullopt;
      code = code << kLetterBits | letter_index;
    }
    return code;
  }

  std::bitset<size_t{1} << (kPrefixBytes * kLetterBits)> codes_;
};

}  // namespace roundtrip
