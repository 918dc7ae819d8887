// The encoding of up to a few ten thousand in-edges of a shard. See docs/internals/formats.md.
#pragma once

#include <span>

#include "graph/vertex.h"

namespace roundtrip {

// A source is stored as its ordinal: its shard times `stride`, plus its local index. By default that is the
// vertex itself.
struct OrdinalLayout {
  uint32_t shard_count = 1;
  uint32_t stride = kNoVertex;  // exceeds the local index of every source
};

// `runs` has pack_key(target, index of its first ordinal) for ascending targets, and then the number of
// ordinals. The frame is smallest if the ordinals of a run ascend.
void encode_edge_frame(std::span<const uint64_t> runs, std::span<const uint32_t> ordinals,
                       OrdinalLayout layout, Buffer& frame);

// Edge i is sources[i] -> targets[i]. `frame` is padded like an Array. `version` is 1 or 2. Throws kCorrupt.
void decode_edge_frame(ByteSpan frame, int version, uint64_t account_count, Array<uint32_t>& targets,
                       Array<Vertex>& sources);

}  // namespace roundtrip
