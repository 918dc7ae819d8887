// How the strategy dfs encodes partial paths. The paths that reach one meeting vertex continue over the same
// edges, so from there on they travel as a bundle, which has each path's own vertices and the common ones
// once.
#pragma once

#include <algorithm>

#include "results/cycle_graph.h"

namespace roundtrip {

// Paths of one length at one node. The vertices after the start are a path's prefix, then the suffix. Both
// spans hold vertices in the form of a VertexCodec, and are followed by kArrayPaddingBytes readable bytes.
struct PathBundle {
  static constexpr uint32_t kNoGroup = UINT32_MAX;
  // Keeps a record well below the size of a batch.
  static constexpr uint32_t kPathCountMax = 256;

  // A record is varint(group_index + 1); with a group, varint(path_count * kCycleLengthMax + prefix_length);
  // the prefixes; and the suffix. `length` counts the vertices of a path after the start.
  static PathBundle read_record(ByteReader& reader, VertexCodec codec, unsigned length) {
    PathBundle bundle{.group_index = static_cast<uint32_t>(reader.read_varint() - 1)};
    if (bundle.group_index != kNoGroup) {
      const uint64_t shape = reader.read_varint();
      bundle.path_count = static_cast<uint32_t>(shape / kCycleLengthMax);
      bundle.prefix_length = shape % kCycleLengthMax;
    }
    if (bundle.prefix_length >= length) {
      throw Error(ErrorCode::kCorrupt, "a bundle has prefix_length {}, but its paths have length {}",
                  bundle.prefix_length, length);
    }
    bundle.prefixes = reader.read_bytes(size_t{bundle.path_count} * bundle.prefix_length * codec.get_width());
    bundle.suffix = reader.read_bytes(size_t{length - bundle.prefix_length} * codec.get_width());
    return bundle;
  }

  size_t get_record_bytes_max() const { return 2 * kVarintBytesMax + prefixes.size() + suffix.size(); }

  // Returns the end of the record. A vertex that the caller stores there extends the paths.
  uint8_t* write_record(uint8_t* target) const {
    static_assert(kCycleLengthMax * sizeof(Vertex) <= kArrayPaddingBytes);
    target = write_varint(target, group_index + 1);
    if (group_index != kNoGroup) {
      target = write_varint(target, path_count * kCycleLengthMax + prefix_length);
      target = std::ranges::copy(prefixes, target).out;
    }
    std::memcpy(target, suffix.data(), kArrayPaddingBytes);
    return target + suffix.size();
  }

  // Before its meeting vertex a path travels alone, with no group and an empty prefix. After it, the suffix
  // begins with the meeting vertex.
  uint32_t group_index = kNoGroup;
  uint32_t path_count = 1;
  unsigned prefix_length = 0;
  ByteSpan prefixes;
  ByteSpan suffix;
};

}  // namespace roundtrip
