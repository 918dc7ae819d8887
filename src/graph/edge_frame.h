// The encoding of up to a few ten thousand in-edges of a shard. See docs/formats.md.
#pragma once

#include <span>

#include "graph/vertex.h"

namespace roundtrip {

// `runs` has pack_key(target, index of its first source) for ascending targets, and then the number of
// sources. Overwrites `sources`. The frame is smallest if the sources of a run ascend by shard and then by
// local index.
void encode_edge_frame(std::span<const uint64_t> runs, Array<Vertex>& sources, uint32_t shard_count,
                       Buffer& frame);

// Edge i is sources[i] -> targets[i]. `frame` is padded like an Array. `version` is 1 or 2. Throws kCorrupt.
void decode_edge_frame(ByteSpan frame, int version, uint64_t account_count, Array<uint32_t>& targets,
                       Array<Vertex>& sources);

}  // namespace roundtrip
