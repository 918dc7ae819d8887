// Account IDs are opaque text. A canonical decimal (no sign, no leading zero) below 2^63 is held as its
// value, which is smaller and faster to hash and compare; results are the same in either form.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {

inline constexpr size_t kAccountIdBytesMax = 1024;

// Does not own its text.
class AccountView {
 public:
  using DigitBuffer = std::array<char, 20>;

  // `text` is not empty.
  static AccountView parse_text(std::string_view text) {
    // The size is tested first, because the first character of a hexadecimal ID is unpredictable.
    if (text.empty() || text.size() > kDigitCountMax || text[0] > '9') return from_non_integer(text);
    return parse_possible_integer(text);
  }
  static AccountView from_integer(uint64_t value) { return {nullptr, value}; }
  // `text` is known not to have an integer form.
  static AccountView from_non_integer(std::string_view text) { return {text.data(), text.size()}; }

  bool is_integer() const { return text_ == nullptr; }
  uint64_t get_integer() const { return value_; }
  std::string_view get_non_integer() const { return {text_, value_}; }
  // The result points into `digits` if the account is an integer.
  std::string_view get_text(DigitBuffer& digits) const;
  std::string to_string() const;

  // A fast hash for placement and lookup. Stored formats depend on it.
  uint64_t compute_hash() const {
    return is_integer() ? mix_bits(value_) : compute_checksum(as_bytes(get_non_integer()));
  }

  // The encoding is the varint 2 * value, or the varint 2 * length + 1 and then the text.
  size_t get_encoded_size_max() const { return kVarintBytesMax + (is_integer() ? 0 : value_); }
  uint8_t* write_encoded(uint8_t* target) const {
    if (is_integer()) return write_varint(target, value_ * 2);
    return std::copy_n(reinterpret_cast<const uint8_t*>(text_), value_, write_varint(target, value_ * 2 + 1));
  }
  void append_encoded(Buffer& buffer) const {
    const uint8_t* end = write_encoded(buffer.extend(get_encoded_size_max()));
    buffer.resize(end - buffer.data());
  }
  // The result points into the reader's bytes.
  static AccountView read_encoded(ByteReader& reader) {
    const uint64_t tag = reader.read_varint();
    return tag % 2 == 0 ? from_integer(tag / 2) : from_non_integer(as_text(reader.read_bytes(tag / 2)));
  }

  bool operator==(const AccountView& other) const {
    return value_ == other.value_ && is_integer() == other.is_integer() &&
           (is_integer() || get_non_integer() == other.get_non_integer());
  }
  // Shortlex order: by byte length, then by bytes.
  std::strong_ordering operator<=>(const AccountView& other) const {
    return is_integer() && other.is_integer() ? value_ <=> other.value_ : compare_text(other);
  }

 private:
  static constexpr size_t kDigitCountMax = 19;

  AccountView(const char* text, uint64_t value) : text_(text), value_(value) {}
  static AccountView parse_possible_integer(std::string_view text);
  std::strong_ordering compare_text(const AccountView& other) const;

  const char* text_;
  uint64_t value_;  // the integer, or the length of `text_`
};

struct AccountEdge {
  AccountView source;
  AccountView target;
};

// A sequence of accounts. Views stay valid until the list changes.
class AccountList {
 public:
  size_t size() const { return keys_.size(); }
  size_t get_memory_bytes() const { return keys_.size_bytes() + text_.size_bytes(); }
  AccountView operator[](size_t index) const {
    const uint64_t key = keys_[index];
    if (key < kTextFlag) return AccountView::from_integer(key);
    return AccountView::from_non_integer({text_.data() + ((key - kTextFlag) >> 16), key & 0xFFFF});
  }
  void prefetch_account(size_t index) const { __builtin_prefetch(keys_.data() + index); }
  void prefetch_text(size_t index) const {
    if (keys_[index] >= kTextFlag) __builtin_prefetch(text_.data() + ((keys_[index] - kTextFlag) >> 16));
  }

  void push_back(AccountView account) {
    if (account.is_integer()) return keys_.push_back(account.get_integer());
    push_text(account);
  }
  // Appends source[index] for each of `indexes`, with overlapping cache misses.
  void append_selected(const AccountList& source, std::span<const uint32_t> indexes);
  // Appends `count` accounts that are unspecified until replace_accounts has set them.
  void extend(size_t count) { keys_.extend(count); }
  // Sets the accounts from `first_index` on to those of `source`.
  void replace_accounts(size_t first_index, const AccountList& source);
  void shrink_to_fit() {
    keys_.shrink_to_fit();
    text_.shrink_to_fit();
  }
  void clear() {
    keys_.clear();
    text_.clear();
  }

  // A list of integers is stored as fixed-width offsets from its minimum.
  void append_encoded(Buffer& buffer) const;
  // Both throw kCorrupt.
  void append_decoded(ByteReader& reader);
  static AccountList read_encoded(ByteReader& reader) {
    AccountList accounts;
    accounts.append_decoded(reader);
    return accounts;
  }

 private:
  static constexpr uint64_t kTextFlag = uint64_t{1} << 63;

  void push_text(AccountView account);

  Array<uint64_t> keys_;  // the integer, or kTextFlag | offset << 16 | length
  Array<char> text_;
};

}  // namespace roundtrip
