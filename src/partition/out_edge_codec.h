// The wire form of the out-edges that one worker sends to another, in ascending order of target. A record
// packs the source's position at the receiver and the distance from the previous target into a fixed number
// of bytes. A distance of all ones means that the target itself follows.
#pragma once

#include <algorithm>
#include <bit>

#include "base/divider.h"
#include "graph/vertex.h"

namespace roundtrip {

// Both methods touch up to 8 bytes after the record.
class OutEdgeCodec {
 public:
  static constexpr size_t kRecordBytesMax = sizeof(uint64_t) + sizeof(Vertex);

  // Positions are below 2^position_bits, and `position_bits` is at most 48.
  OutEdgeCodec(unsigned position_bits, uint64_t mean_distance)
      : position_bits_(position_bits),
        record_bytes_(std::min<size_t>(
            divide_rounding_up(position_bits + std::bit_width(2 * mean_distance + 1), 8), sizeof(uint64_t))),
        escape_distance_(UINT64_MAX >> (64 - 8 * record_bytes_ + position_bits)) {}

  // `last_target` is the state of the stream, and starts at 0. Returns the end of the record.
  uint8_t* write_edge(uint8_t* output, uint64_t position, Vertex target, Vertex& last_target) const {
    const uint64_t distance =
        std::min<uint64_t>(target - std::exchange(last_target, target), escape_distance_);
    store_unaligned(output, distance << position_bits_ | position);
    store_unaligned(output + record_bytes_, target);
    return output + record_bytes_ + (distance == escape_distance_ ? sizeof(Vertex) : 0);
  }

  // Advances `input` and `target`, which is the state of the stream, and returns the position.
  uint64_t read_edge(const uint8_t*& input, Vertex& target) const {
    const auto record = load_unaligned<uint64_t>(input);
    const uint64_t distance = record >> position_bits_ & escape_distance_;
    input += record_bytes_;
    target += static_cast<Vertex>(distance);
    if (distance == escape_distance_) [[unlikely]] {
      target = load_unaligned<Vertex>(std::exchange(input, input + sizeof(Vertex)));
    }
    return record & ((uint64_t{1} << position_bits_) - 1);
  }

 private:
  unsigned position_bits_;
  size_t record_bytes_;
  uint64_t escape_distance_;
};

}  // namespace roundtrip
