// A dense Bloom filter that a worker sends along with the last fetch of a search, so that the partitions
// return only the neighbors that may lie on the search's other side. Every partition gets the whole filter,
// so it pays only if the fetched side is larger than the other by a factor of about a sixth of the partition
// count.
#pragma once

#include <array>
#include <tuple>

#include "base/bytes.h"
#include "graph/vertex.h"

namespace roundtrip {

// Views 32-bit words, in each of which a vertex has two bits.
class RowFilter {
 public:
  static constexpr size_t kWordBytes = sizeof(uint32_t);

  // The size that minimizes the bytes on the wire, or 0 if no filter saves enough to pay for its CPU time.
  // `fetched_bytes` is the expected size of one partition's unfiltered answer.
  static size_t select_size_bytes(size_t vertex_count, double fetched_bytes) {
    // Bits per vertex, and the false positive rate (1 - exp(-2 / bits))^2 with a margin for uneven words.
    constexpr std::array<std::pair<double, double>, 6> kDensities = {
        {{2, 0.41}, {3, 0.25}, {4, 0.17}, {6, 0.09}, {9, 0.05}, {14, 0.025}}};
    constexpr double kRunBytes = 4;
    constexpr double kRelativeSizeMax = 0.85;
    size_t best_size = 0;
    double best_cost = kRelativeSizeMax * fetched_bytes - kRunBytes;
    for (const auto& [bits, false_positive_rate] : kDensities) {
      const size_t size =
          (static_cast<size_t>(bits * static_cast<double>(vertex_count)) / 32 + 1) * kWordBytes;
      const double cost = static_cast<double>(size) + false_positive_rate * fetched_bytes;
      if (cost < best_cost) std::tie(best_size, best_cost) = std::pair(size, cost);
    }
    return best_size;
  }

  static void insert(std::span<uint8_t> words, Vertex vertex) {
    const auto [offset, mask] = locate_bits(words.size(), vertex);
    store_unaligned(&words[offset], load_unaligned<uint32_t>(&words[offset]) | mask);
  }
  static bool contains(ByteSpan words, Vertex vertex) {
    const auto [offset, mask] = locate_bits(words.size(), vertex);
    return (load_unaligned<uint32_t>(&words[offset]) & mask) == mask;
  }

 private:
  static std::pair<size_t, uint32_t> locate_bits(size_t size_bytes, Vertex vertex) {
    const uint64_t hash = vertex * uint64_t{0xD6E8FEB86659FD93};
    return {((hash >> 32) * (size_bytes / kWordBytes) >> 32) * kWordBytes,
            1U << (hash >> 27) % 32 | 1U << (hash >> 22) % 32};
  }
};

}  // namespace roundtrip
