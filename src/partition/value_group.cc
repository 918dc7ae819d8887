#include "partition/value_group.h"

#include <numeric>
#include <utility>

#include "base/divider.h"

namespace roundtrip {
namespace {

// Eight fields end at a byte boundary, so with a constant width all their shifts are constants.
constexpr size_t kStepSize = 8;
constexpr unsigned kWidthMax = 32;

template <size_t kWidth>
void pack_values(const uint32_t* values, size_t count, uint8_t* output) {
  for (size_t first = 0; first < count; first += kStepSize, output += kWidth) {
    uint64_t word = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kStepSize; ++i) {
      const uint64_t value = values[first + i];
      const size_t shift = i * kWidth % 64;
      word |= value << shift;
      if (shift + kWidth < 64) continue;
      store_unaligned(output + i * kWidth / 64 * 8, word);
      word = value >> 1 >> (63 - shift);
    }
    store_unaligned(output + kWidth / 8 * 8, word);
  }
}

template <size_t kWidth>
void unpack_values(const uint8_t* input, size_t count, uint32_t* values) {
  for (size_t first = 0; first < count; first += kStepSize, input += kWidth) {
#pragma GCC unroll 8
    for (size_t i = 0; i < kStepSize; ++i) {
      values[first + i] = load_unaligned<uint64_t>(input + i * kWidth / 8) >> (i * kWidth % 8) &
                          ((uint64_t{1} << kWidth) - 1);
    }
  }
}

struct WidthCodec {
  void (*pack_values)(const uint32_t*, size_t, uint8_t*);
  void (*unpack_values)(const uint8_t*, size_t, uint32_t*);
};

constexpr auto kCodecs = []<size_t... kWidths>(std::index_sequence<kWidths...>) {
  return std::array{WidthCodec{pack_values<kWidths>, unpack_values<kWidths>}...};
}(std::make_index_sequence<kWidthMax + 1>());

struct EncodedGroup {
  size_t size;
  unsigned width;
  const uint8_t* fields;
};

EncodedGroup read_encoded_group(ByteReader& reader) {
  const size_t size = reader.read_value<uint8_t>();
  const unsigned width = size == 0 ? 0 : reader.read_value<uint8_t>();
  if (size > ValueGroup::kSizeMax || width > kWidthMax) {
    throw Error(ErrorCode::kCorrupt, "a group has {} values of {} bits", size, width);
  }
  return {size, width, reader.read_bytes(divide_rounding_up(size * width, 8)).data()};
}

}  // namespace

uint8_t* ValueGroup::write_values(uint8_t* output) const {
  *output++ = static_cast<uint8_t>(size_);
  if (empty()) return output;
  const unsigned width = std::bit_width(std::accumulate(begin(), end(), 0U, std::bit_or()));
  *output++ = static_cast<uint8_t>(width);
  kCodecs[width].pack_values(begin(), size_, output);
  // Removes the bits of the stale values after the last.
  const size_t bit_count = size_ * width;
  output[bit_count / 8] &= (1U << bit_count % 8) - 1;
  return output + divide_rounding_up(bit_count, 8);
}

uint8_t* ValueGroup::write_ascending(uint8_t* output) const {
  ValueGroup differences;
  differences.resize(size_ - 1);
  std::transform(begin() + 1, end(), begin(), differences.begin(), std::minus());
  return differences.write_values(write_varint(output, values_[0]));
}

void ValueGroup::read_values(ByteReader& reader) {
  const EncodedGroup group = read_encoded_group(reader);
  size_ = group.size;
  kCodecs[group.width].unpack_values(group.fields, size_, begin());
}

void ValueGroup::skip_ascending(ByteReader& reader) {
  reader.read_varint();
  read_encoded_group(reader);
}

void ValueGroup::read_ascending(ByteReader& reader) {
  const auto first_value = static_cast<uint32_t>(reader.read_varint());
  read_values(reader);
  if (is_full()) throw Error(ErrorCode::kCorrupt, "an ascending group has {} differences", size_);
  push_back(0);
  uint32_t sum = first_value;
  for (uint32_t& value : *this) sum += std::exchange(value, sum);
}

}  // namespace roundtrip
