#include "graph/account.h"

#include <algorithm>
#include <charconv>

namespace roundtrip {
namespace {

constexpr uint64_t kEightZeros = 0x3030303030303030;

// Each byte of `digits` is a character XOR '0', the most significant digit in the lowest byte.
bool are_eight_digits(uint64_t digits) {
  return (((digits + 0x7676767676767676) | digits) & 0x8080808080808080) == 0;
}

// Combines neighboring digits, then pairs, then groups of four.
uint64_t combine_eight_digits(uint64_t digits) {
  digits = (digits * 10 + (digits >> 8)) & 0x00FF00FF00FF00FF;
  digits = (digits * 100 + (digits >> 16)) & 0x0000FFFF0000FFFF;
  return (digits * 10000 + (digits >> 32)) & 0xFFFFFFFF;
}

}  // namespace

AccountView AccountView::parse_possible_integer(std::string_view text) {
  if (text.size() > 1 && text[0] == '0') return from_non_integer(text);
  uint64_t value = 0;
  if (text.size() < 8) {
    for (const char character : text) {
      const unsigned digit = static_cast<unsigned char>(character) - unsigned{'0'};
      if (digit > 9) return from_non_integer(text);
      value = value * 10 + digit;
    }
    return from_integer(value);
  }
  // The first group has 1 to 8 digits, and is padded with leading zeros.
  const uint8_t* bytes = as_bytes(text).data();
  size_t offset = (text.size() - 1) % 8 + 1;
  uint64_t digits = (load_unaligned<uint64_t>(bytes) ^ kEightZeros) << (64 - 8 * offset);
  for (;; offset += 8) {
    if (!are_eight_digits(digits)) return from_non_integer(text);
    value = value * 100'000'000 + combine_eight_digits(digits);
    if (offset == text.size()) break;
    digits = load_unaligned<uint64_t>(bytes + offset) ^ kEightZeros;
  }
  return value <= INT64_MAX ? from_integer(value) : from_non_integer(text);
}

std::string_view AccountView::get_text(DigitBuffer& digits) const {
  if (!is_integer()) return get_non_integer();
  return {digits.data(), std::to_chars(digits.data(), digits.data() + digits.size(), value_).ptr};
}

std::string AccountView::to_string() const {
  DigitBuffer digits;
  return std::string(get_text(digits));
}

std::strong_ordering AccountView::compare_text(const AccountView& other) const {
  DigitBuffer digits;
  DigitBuffer other_digits;
  const std::string_view text = get_text(digits);
  const std::string_view other_text = other.get_text(other_digits);
  return text.size() != other_text.size() ? text.size() <=> other_text.size() : text <=> other_text;
}

void AccountList::push_text(AccountView account) {
  const std::string_view text = account.get_non_integer();
  if (text.empty() || text.size() > kAccountIdBytesMax) {
    throw Error(ErrorCode::kCorrupt, "account ID has {} bytes; the limits are 1 and {}", text.size(),
                kAccountIdBytesMax);
  }
  keys_.push_back(kTextFlag | text_.size() << 16 | text.size());
  text_.append(text);
}

void AccountList::append_selected(const AccountList& source, std::span<const uint32_t> indexes) {
  constexpr size_t kPrefetchDistance = 48;
  const uint64_t* const source_keys = source.keys_.data();
  const std::span keys(keys_.extend(indexes.size()), indexes.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i + kPrefetchDistance < keys.size()) __builtin_prefetch(&source_keys[indexes[i + kPrefetchDistance]]);
    keys[i] = source_keys[indexes[i]];
  }
  const auto get_text = [&](uint64_t key) {
    return source.text_.data() + (key < kTextFlag ? 0 : (key - kTextFlag) >> 16);
  };
  for (size_t i = 0; !source.text_.empty() && i < keys.size(); ++i) {
    if (i + kPrefetchDistance < keys.size()) __builtin_prefetch(get_text(keys[i + kPrefetchDistance]));
    if (keys[i] < kTextFlag) continue;
    const std::span text(get_text(keys[i]), keys[i] & 0xFFFF);
    keys[i] = kTextFlag | text_.size() << 16 | text.size();
    text_.append(text);
  }
}

void AccountList::replace_accounts(size_t first_index, const AccountList& source) {
  const uint64_t offset_bits = text_.size() << 16;
  std::ranges::transform(source.keys_, keys_.begin() + first_index,
                         [offset_bits](uint64_t key) { return key < kTextFlag ? key : key + offset_bits; });
  text_.append(source.text_);
}

// Layout: varint count, then one byte: the width of each offset, or 0 if the accounts are encoded one by one.
void AccountList::append_encoded(Buffer& buffer) const {
  append_varint(buffer, size());
  if (keys_.empty() || !text_.empty()) {
    buffer.push_back(0);
    for (size_t i = 0; i < size(); ++i) (*this)[i].append_encoded(buffer);
    return;
  }
  uint64_t min_key = UINT64_MAX;
  uint64_t max_key = 0;
  for (const uint64_t key : keys_) {  // std::ranges::minmax mispredicts a branch on every second pair
    min_key = std::min(min_key, key);
    max_key = std::max(max_key, key);
  }
  const unsigned width = get_byte_width(max_key - min_key);
  buffer.push_back(static_cast<uint8_t>(width));
  append_varint(buffer, min_key);
  uint8_t* target = buffer.extend(size() * width);
  for (const uint64_t key : keys_) {
    store_unaligned(target, key - min_key);
    target += width;
  }
}

void AccountList::append_decoded(ByteReader& reader) {
  const uint64_t count = reader.read_varint();
  const unsigned width = reader.read_value<uint8_t>();
  if (count > reader.get_remaining_size() || width > sizeof(uint64_t)) {
    throw Error(ErrorCode::kCorrupt, "account list has count {} and width {} in {} bytes", count, width,
                reader.get_remaining_size());
  }
  if (width == 0) {
    if (keys_.empty()) keys_.reserve(count);
    for (uint64_t i = 0; i < count; ++i) push_back(AccountView::read_encoded(reader));
    return;
  }
  const uint64_t min_key = reader.read_varint();
  const ByteSpan offsets = reader.read_bytes(count * width);
  const uint64_t mask = UINT64_MAX >> (64 - 8 * width);
  uint64_t* key = keys_.extend(count);
  for (size_t position = 0; position < offsets.size(); position += width) {
    uint64_t offset = 0;
    if (position + sizeof(offset) <= offsets.size()) [[likely]] {
      offset = load_unaligned<uint64_t>(&offsets[position]) & mask;
    } else {
      for (size_t i = 0; i < width; ++i) offset |= uint64_t{offsets[position + i]} << 8 * i;
    }
    *key++ = (min_key + offset) % kTextFlag;
  }
}

}  // namespace roundtrip
