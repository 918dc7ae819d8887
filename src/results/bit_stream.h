// Fields of a few bits each, packed from the least significant bit of each byte upward.
#pragma once

#include "base/bytes.h"

namespace roundtrip {

inline constexpr unsigned kBitFieldWidthMax = 56;

// The target must have room for all fields, and be padded as an Array is.
class BitWriter {
 public:
  explicit BitWriter(uint8_t* target = nullptr) : target_(target) {}

  // `value` is below 2^`width`, and `width` at most kBitFieldWidthMax.
  void write_bits(uint64_t value, unsigned width) {
    uint8_t* const target = target_;
    const uint64_t bits = pending_bits_ | value << pending_count_;
    const unsigned count = pending_count_ + width;
    target_ = target + count / 8;
    pending_bits_ = bits >> count / 8 * 8;
    pending_count_ = count % 8;
    store_unaligned(target, bits);  // last, because the compiler must assume that it changes any member
  }
  // The last byte is filled with zeros.
  uint8_t* get_end() const { return target_ + (pending_count_ > 0); }

 private:
  uint8_t* target_;
  uint64_t pending_bits_ = 0;
  unsigned pending_count_ = 0;
};

// Throws Error(kCorrupt) instead of reading past the end.
class BitReader {
 public:
  explicit BitReader(ByteSpan bytes) : bytes_(bytes) {}

  size_t get_remaining_bit_count() const { return 8 * bytes_.size() - position_; }

  // `width` is at most kBitFieldWidthMax.
  uint64_t read_bits(unsigned width) {
    const size_t offset = position_ / 8;
    const uint64_t word = offset + sizeof(uint64_t) <= bytes_.size()
                              ? load_unaligned<uint64_t>(bytes_.data() + offset)
                              : load_last_word(width);
    return word >> std::exchange(position_, position_ + width) % 8 & ((uint64_t{1} << width) - 1);
  }
  bool read_flag() { return read_bits(1) != 0; }

 private:
  [[gnu::noinline, gnu::cold]] uint64_t load_last_word(unsigned width) const {
    if (width > get_remaining_bit_count()) {
      throw Error(ErrorCode::kCorrupt, "truncated data: {} bits expected, {} remain", width,
                  get_remaining_bit_count());
    }
    std::array<uint8_t, sizeof(uint64_t)> word{};
    std::ranges::copy(bytes_.subspan(position_ / 8), word.begin());
    return load_unaligned<uint64_t>(word.data());
  }

  ByteSpan bytes_;
  size_t position_ = 0;
};

}  // namespace roundtrip
