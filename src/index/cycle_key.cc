#include "index/cycle_key.h"

#include "results/cycle_graph.h"

namespace roundtrip {
namespace {

constexpr uint8_t kLongSizeTag = 255;

}  // namespace

void append_cycle_key(std::string& key, const AccountList& accounts, std::span<const uint32_t> cycle) {
  key.push_back(static_cast<char>(cycle.size()));
  for (const uint32_t index : cycle) {
    AccountView::DigitBuffer digits;
    const std::string_view id = accounts[index].get_text(digits);
    if (id.size() >= kLongSizeTag)
      key.append({static_cast<char>(kLongSizeTag), static_cast<char>(id.size() >> 8)});
    key.push_back(static_cast<char>(id.size()));
    key.append(id);
  }
}

void decode_cycle_key(std::string_view key, AccountList& accounts) {
  if (key.empty()) return;
  ByteReader reader(as_bytes(key));
  const unsigned length = reader.read_value<uint8_t>();
  bool is_valid = length > 0 && length <= kCycleLengthMax;
  for (unsigned position = 0; is_valid && position < length; ++position) {
    size_t size = reader.read_value<uint8_t>();
    if (size == kLongSizeTag) {
      size = __builtin_bswap16(reader.read_value<uint16_t>());
      is_valid = size >= kLongSizeTag;
    }
    is_valid = is_valid && size > 0;
    if (is_valid) accounts.push_back(AccountView::parse_text(as_text(reader.read_bytes(size))));
  }
  if (!is_valid || !reader.is_at_end())
    throw Error(ErrorCode::kCorrupt, "{} bytes are not the key of a cycle", key.size());
}

}  // namespace roundtrip
