// Little-endian encoding into a Buffer, and bounds-checked decoding from a ByteSpan.
#pragma once

#include <bit>
#include <cstring>
#include <string_view>

#include "base/array.h"
#include "base/error.h"

namespace roundtrip {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kVarintBytesMax = 10;

inline ByteSpan as_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
template <class T>
ByteSpan as_bytes(const Array<T>& values) {
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()};
}

template <class T>
T load_unaligned(const uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}
template <class T>
void store_unaligned(uint8_t* target, const T& value) {
  std::memcpy(target, &value, sizeof(T));
}

// The bytes needed to hold every value up to `max_value`; at least one.
inline unsigned get_byte_width(uint64_t max_value) { return (std::bit_width(max_value | 1) + 7) / 8; }

// Writes at most kVarintBytesMax bytes and returns their end.
inline uint8_t* write_varint(uint8_t* target, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *target++ = static_cast<uint8_t>(value | 0x80);
  *target++ = static_cast<uint8_t>(value);
  return target;
}
inline void append_varint(Buffer& buffer, uint64_t value) {
  const uint8_t* end = write_varint(buffer.extend(kVarintBytesMax), value);
  buffer.resize(end - buffer.data());
}
template <class T>
void append_value(Buffer& buffer, const T& value) {
  store_unaligned(buffer.extend(sizeof(T)), value);
}

// Every method throws Error(kCorrupt) instead of reading past the end.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan bytes) : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  size_t get_remaining_size() const { return end_ - position_; }
  bool is_at_end() const { return position_ == end_; }

  ByteSpan read_bytes(size_t size) {
    if (size > get_remaining_size()) [[unlikely]] {
      throw_truncated(size);
    }
    position_ += size;
    return {position_ - size, size};
  }
  template <class T>
  T read_value() {
    return load_unaligned<T>(read_bytes(sizeof(T)).data());
  }
  uint64_t read_varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const uint8_t byte = read_value<uint8_t>();
      value |= uint64_t{byte & 0x7Fu} << shift;
      if (byte < 0x80) return value;
    }
    throw Error(ErrorCode::kCorrupt, "varint is longer than {} bytes", kVarintBytesMax);
  }

 private:
  [[noreturn, gnu::noinline]] void throw_truncated(size_t size) const {
    throw Error(ErrorCode::kCorrupt, "truncated data: {} bytes expected, {} remain", size,
                get_remaining_size());
  }

  const uint8_t* position_;
  const uint8_t* end_;
};

}  // namespace roundtrip
