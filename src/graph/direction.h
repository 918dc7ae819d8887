#pragma once

#include <array>
#include <cstdint>

namespace roundtrip {

enum Direction : uint8_t { kForward = 0, kBackward = 1 };  // out-edges, in-edges

inline Direction get_opposite(Direction direction) { return direction == kForward ? kBackward : kForward; }
inline constexpr std::array<Direction, 2> kDirections = {kForward, kBackward};

}  // namespace roundtrip
