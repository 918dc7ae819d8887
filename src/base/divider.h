#pragma once

#include <cstdint>

namespace roundtrip {

constexpr uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Divides 32-bit values by a fixed divisor with one multiplication (Lemire, Kaser and Kurz, 2019).
class Divider {
 public:
  explicit Divider(uint32_t divisor = 1) : reciprocal_(UINT64_MAX / divisor), divisor_(divisor) {}

  uint32_t get_divisor() const { return divisor_; }
  uint32_t get_quotient(uint32_t value) const {
    return static_cast<uint32_t>((static_cast<__uint128_t>(reciprocal_) * (uint64_t{value} + 1)) >> 64);
  }
  uint32_t get_remainder(uint32_t value) const { return value - get_quotient(value) * divisor_; }

 private:
  uint64_t reciprocal_;
  uint32_t divisor_;
};

}  // namespace roundtrip
