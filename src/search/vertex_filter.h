// A Bloom filter of vertices in which all bits of one vertex lie in one 32-bit word, so that a vector of
// vertices is tested with one gather (search/row_kernels.h).
#pragma once

#include <array>

#include "base/bytes.h"

namespace roundtrip {

// Does not own its words, which need no alignment.
struct VertexFilter {
  static constexpr size_t kWordBytes = sizeof(uint32_t);

  static constexpr unsigned kProbeCountMax = 3;
  static constexpr unsigned kSeedCount = 3;

  struct Shape {
    size_t size_bytes = 0;
    unsigned probe_count = kProbeCountMax;
  };

  static size_t get_size_bytes(size_t vertex_count, double bits_per_vertex) {
    return (static_cast<size_t>(bits_per_vertex * static_cast<double>(vertex_count)) / 32 + 1) * kWordBytes;
  }

  // The filter to send along with the last fetch of a search, so that the partitions return only the
  // neighbors that may lie on the other side: the one that minimizes the bytes on the wire, or none (size 0).
  // Every partition gets all of it. `fetched_bytes` is the expected size of one partition's unfiltered
  // answer.
  static Shape select_shape(size_t vertex_count, double fetched_bytes) {
    struct Density {
      double bits_per_vertex;
      unsigned probe_count;
      double false_positive_rate;
    };
    constexpr std::array<Density, 8> kDensities = {{{1.5, 1, 0.49},
                                                    {2, 1, 0.39},
                                                    {3, 2, 0.25},
                                                    {4, 2, 0.17},
                                                    {5, 3, 0.12},
                                                    {6.5, 3, 0.07},
                                                    {9, 3, 0.036},
                                                    {14, 3, 0.014}}};
    constexpr double kRunBytes = 5;
    constexpr double kRelativeSizeMax = 0.92;
    Shape best;
    double best_cost = kRelativeSizeMax * fetched_bytes - kRunBytes;
    for (const Density& density : kDensities) {
      const size_t size_bytes = get_size_bytes(vertex_count, density.bits_per_vertex);
      const double cost = static_cast<double>(size_bytes) + density.false_positive_rate * fetched_bytes;
      if (cost >= best_cost) continue;
      best = {size_bytes, density.probe_count};
      best_cost = cost;
    }
    return best;
  }

  ByteSpan words;  // empty if the filter admits every vertex
  unsigned probe_count = kProbeCountMax;
  unsigned seed = 0;  // filters with different seeds err independently
};

}  // namespace roundtrip
