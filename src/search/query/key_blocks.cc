#include "search/query/key_blocks.h"

#include "search/query/query_format.h"

namespace roundtrip {
namespace {

constexpr size_t kKeyBlockSize = 64;

}  // namespace

void append_key_blocks(const GraphLayout& layout, std::span<const uint32_t> keys, Buffer& output) {
  const uint32_t mask = get_key_mask(layout);
  std::array<uint32_t, kKeyBlockSize> differences;
  append_varint(output, keys.size());
  for (size_t first = 0; first < keys.size(); first += kKeyBlockSize) {
    const size_t count = std::min(kKeyBlockSize, keys.size() - first);
    uint32_t all_bits = differences[0] = (keys[first] - (first == 0 ? 0 : keys[first - 1])) & mask;
    for (size_t i = first == 0 ? 1 : 0; i < count; ++i)
      all_bits |= differences[i] = (keys[first + i] - keys[first + i - 1]) & mask;
    output.push_back(get_field_bit_count(all_bits));
    append_packed(std::span(differences).first(count), output.back(), output);
  }
}

void read_key_blocks(const GraphLayout& layout, uint32_t partition, ByteReader& input,
                     Array<uint32_t>& keys) {
  const uint64_t count = input.read_varint();
  if (count > input.get_remaining_size())
    throw Error(ErrorCode::kCorrupt, "{} keys do not fit {} bytes", count, input.get_remaining_size());
  const std::span added(keys.extend(count), count);
  for (size_t first = 0; first < count; first += kKeyBlockSize) {
    const unsigned bit_count = input.read_value<uint8_t>();
    if (bit_count == 0 || bit_count > kUnpackedBitCount || bit_count % 2 != 0)
      throw Error(ErrorCode::kCorrupt, "a key block has unsupported bit_count {}", bit_count);
    unpack_fields(read_fields(input, std::min(kKeyBlockSize, count - first), bit_count), &added[first]);
  }
  const uint32_t mask = get_key_mask(layout);
  for (uint32_t sum = 0; uint32_t& key : added) key = (sum += key) & mask;
  check_keys(layout, partition, added);
}

}  // namespace roundtrip
