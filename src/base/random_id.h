#pragma once

#include <cstdint>
#include <random>

namespace roundtrip {

// 64 bits from the operating system; never 0.
inline uint64_t generate_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace roundtrip
