// The unit in which pieces and the partition phase encode integers: up to 128 values, as bit fields of the
// width that the largest needs. A group is its size in one byte and, unless it is empty, the width in one
// byte and the fields.
#pragma once

#include <array>
#include <span>

#include "base/bytes.h"

namespace roundtrip {

class ValueGroup {
 public:
  static constexpr uint32_t kSizeMax = 128;

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool is_full() const { return size_ == kSizeMax; }
  uint32_t* begin() { return values_.data(); }
  uint32_t* end() { return values_.data() + size_; }
  const uint32_t* begin() const { return values_.data(); }
  const uint32_t* end() const { return values_.data() + size_; }
  uint32_t& operator[](size_t index) { return values_[index]; }
  uint32_t operator[](size_t index) const { return values_[index]; }
  void push_back(uint32_t value) { values_[size_++] = value; }
  // Returns the values that did not fit.
  std::span<const uint32_t> append_prefix(std::span<const uint32_t> values) {
    const size_t count = std::min(values.size(), kSizeMax - size_);
    std::copy_n(values.begin(), count, end());
    size_ += count;
    return values.subspan(count);
  }
  void resize(size_t size) { size_ = size; }
  void clear() { size_ = 0; }

  size_t get_encoded_bytes_max() const { return size_ == 0 ? 1 : 7 + (size_ + 3) * sizeof(uint32_t); }
  // These clear the group. They return the end of the encoding, and touch up to kArrayPaddingBytes after it.
  uint8_t* write_values(uint8_t* output);
  // For values that never decrease: stores the first, and a group of the differences. The group is not empty.
  uint8_t* write_ascending(uint8_t* output);
  // For a stream of descending rows of values below `modulus`: stores each value's distance from the one
  // before it, modulo `modulus`, so the ends of the rows need not be known. `last_value` is the state of the
  // stream, from 0.
  uint8_t* write_rows(uint8_t* output, uint32_t modulus, uint32_t& last_value);

  // The reader's bytes are padded like an Array. These throw kCorrupt.
  void read_values(ByteReader& reader);
  void read_ascending(ByteReader& reader);
  void read_rows(ByteReader& reader, uint32_t modulus, uint32_t& last_value);
  static void skip_ascending(ByteReader& reader);

 private:
  size_t size_ = 0;
  alignas(16) std::array<uint32_t, kSizeMax> values_;
};

}  // namespace roundtrip
