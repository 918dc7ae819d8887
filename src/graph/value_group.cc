// The fields are interleaved as in SIMD-BP128 (Lemire and Boytsov, 2015): lane j of consecutive vectors has
// the values j, j + 4 and so on. A group that is not full is padded with zeros, and stores only the vectors
// that it needs.
#include "graph/value_group.h"

#include <functional>
#include <utility>

#include "base/divider.h"

namespace roundtrip {
namespace {

using Vector = uint32_t __attribute__((vector_size(16)));
constexpr size_t kLaneCount = 4;
constexpr size_t kVectorCount = ValueGroup::kSizeMax / kLaneCount;
constexpr unsigned kWidthMax = 32;
using FieldBuffer = std::array<uint8_t, kWidthMax * sizeof(Vector)>;

Vector load_vector(const void* vectors, size_t index) {
  return load_unaligned<Vector>(static_cast<const uint8_t*>(vectors) + index * sizeof(Vector));
}
void store_vector(void* vectors, size_t index, Vector vector) {
  store_unaligned(static_cast<uint8_t*>(vectors) + index * sizeof(Vector), vector);
}

Vector subtract_modulo(Vector minuend, Vector subtrahend, uint32_t modulus) {
  return minuend - subtrahend + (std::bit_cast<Vector>(minuend < subtrahend) & modulus);
}

// Replaces each value by `subtract(value, the value before it)`.
template <class Subtract>
void store_differences(ValueGroup& group, uint32_t previous_value, Subtract subtract) {
  Vector previous = Vector{} + previous_value;
  for (size_t i = 0, count = divide_rounding_up(group.size(), kLaneCount); i < count; ++i) {
    const Vector vector = load_vector(group.begin(), i);
    store_vector(group.begin(), i, subtract(vector, __builtin_shufflevector(previous, vector, 3, 4, 5, 6)));
    previous = vector;
  }
}

// Returns the inclusive prefix sums of the lanes.
template <class Add>
Vector scan_lanes(Vector vector, Add add) {
  vector = add(vector, __builtin_shufflevector(Vector{}, vector, 3, 4, 5, 6));
  return add(vector, __builtin_shufflevector(Vector{}, vector, 2, 3, 4, 5));
}

template <unsigned kWidth>
void pack_values(const uint32_t* values, uint8_t* fields) {
  Vector words{};
#pragma GCC unroll 32
  for (unsigned i = 0; i < kVectorCount; ++i) {
    const Vector vector = load_vector(values, i);
    const unsigned shift = i * kWidth % 32;
    words |= vector << shift;
    if (shift + kWidth < 32) continue;
    store_vector(fields, i * kWidth / 32, words);
    words = vector >> 1 >> (31 - shift);
  }
}

template <unsigned kWidth>
void unpack_values(const uint8_t* __restrict fields, uint32_t* __restrict values) {
#pragma GCC unroll 32
  for (unsigned i = 0; i < kVectorCount; ++i) {
    const unsigned shift = i * kWidth % 32;
    Vector vector = load_vector(fields, i * kWidth / 32) >> shift;
    if (shift + kWidth > 32) vector |= load_vector(fields, i * kWidth / 32 + 1) << 1 << (31 - shift);
    store_vector(values, i, vector & static_cast<uint32_t>((uint64_t{1} << kWidth) - 1));
  }
}

struct WidthCodec {
  void (*pack_values)(const uint32_t*, uint8_t*);
  void (*unpack_values)(const uint8_t*, uint32_t*);
};

constexpr auto kCodecs = []<size_t... kWidths>(std::index_sequence<kWidths...>) {
  return std::array{WidthCodec{pack_values<kWidths>, unpack_values<kWidths>}...};
}(std::make_index_sequence<kWidthMax + 1>());

size_t get_field_bytes(size_t size, unsigned width) {
  return divide_rounding_up(divide_rounding_up(size, kLaneCount) * width, 32) * sizeof(Vector);
}

// Whether the vectors of a full group end within the padding of this one.
bool fits_padding(size_t field_bytes, unsigned width) {
  return width * sizeof(Vector) <= field_bytes + kArrayPaddingBytes;
}

struct EncodedGroup {
  size_t size;
  unsigned width;
  ByteSpan fields;
};

EncodedGroup read_encoded_group(ByteReader& reader) {
  const size_t size = reader.read_value<uint8_t>();
  const unsigned width = size == 0 ? 0 : reader.read_value<uint8_t>();
  if (size > ValueGroup::kSizeMax || width > kWidthMax) {
    throw Error(ErrorCode::kCorrupt, "a group has {} values of {} bits", size, width);
  }
  return {size, width, reader.read_bytes(get_field_bytes(size, width))};
}

}  // namespace

uint8_t* ValueGroup::write_values(uint8_t* output) {
  *output++ = static_cast<uint8_t>(size_);
  if (empty()) return output;
  std::fill(end(), values_.end(), 0);
  Vector bits{};
#pragma GCC unroll 32
  for (size_t i = 0; i < kVectorCount; ++i) bits |= load_vector(begin(), i);
  const unsigned width = std::bit_width(bits[0] | bits[1] | bits[2] | bits[3]);
  *output++ = static_cast<uint8_t>(width);
  const size_t field_bytes = get_field_bytes(std::exchange(size_, 0), width);
  if (fits_padding(field_bytes, width)) {
    kCodecs[width].pack_values(begin(), output);
  } else {
    FieldBuffer fields;
    kCodecs[width].pack_values(begin(), fields.data());
    std::memcpy(output, fields.data(), field_bytes);
  }
  return output + field_bytes;
}

uint8_t* ValueGroup::write_ascending(uint8_t* output) {
  output = write_varint(output, values_[0]);
  store_differences(*this, values_[0], std::minus());
  return write_values(output);
}

uint8_t* ValueGroup::write_rows(uint8_t* output, uint32_t modulus, uint32_t& last_value) {
  store_differences(
      *this, std::exchange(last_value, values_[size_ - 1]),
      [modulus](Vector value, Vector previous) { return subtract_modulo(previous, value, modulus); });
  return write_values(output);
}

void ValueGroup::read_values(ByteReader& reader) {
  const EncodedGroup group = read_encoded_group(reader);
  size_ = group.size;
  if (empty()) return;
  if (fits_padding(group.fields.size(), group.width))
    return kCodecs[group.width].unpack_values(group.fields.data(), begin());
  FieldBuffer fields{};
  std::ranges::copy(group.fields, fields.begin());
  kCodecs[group.width].unpack_values(fields.data(), begin());
}

void ValueGroup::read_ascending(ByteReader& reader) {
  Vector sum = Vector{} + static_cast<uint32_t>(reader.read_varint());
  read_values(reader);
  for (size_t i = 0, count = divide_rounding_up(size_, kLaneCount); i < count; ++i) {
    const Vector vector = scan_lanes(load_vector(begin(), i), std::plus());
    store_vector(begin(), i, vector + sum);
    sum += __builtin_shufflevector(vector, vector, 3, 3, 3, 3);
  }
}

void ValueGroup::read_rows(ByteReader& reader, uint32_t modulus, uint32_t& last_value) {
  read_values(reader);
  const auto add_modulo = [modulus](Vector first, Vector second) {
    return subtract_modulo(first, modulus - second, modulus);
  };
  Vector previous = Vector{} + last_value;
  for (size_t i = 0, count = divide_rounding_up(size_, kLaneCount); i < count; ++i) {
    const Vector vector = subtract_modulo(previous, scan_lanes(load_vector(begin(), i), add_modulo), modulus);
    store_vector(begin(), i, vector);
    previous = __builtin_shufflevector(vector, vector, 3, 3, 3, 3);
  }
  if (!empty()) last_value = values_[size_ - 1];
}

void ValueGroup::skip_ascending(ByteReader& reader) {
  reader.read_varint();
  read_encoded_group(reader);
}

}  // namespace roundtrip
