// Extends the paths of one layer by an edge: to the entries of the next layer, or to meeting vertices.
#pragma once

#include "results/path_codec.h"

namespace roundtrip {

// Each of `accounts` ends the paths of the source entries in its list of `references`.
struct PathExtension {
  Direction side;
  unsigned depth;  // of the result: that of `sources` for meeting vertices, which paths do not store
  const PathLists* sources;
  const uint64_t* source_digests;  // by source entry
  std::span<const Reference> references;
  const Vertex* accounts;
  const uint64_t* digests;  // of `accounts`
};

// Replaces `target` with the lists of one or more leading accounts of `extension`, and removes those from
// `extension`. Stops after the list that brings the number of paths to `path_count_target`. Throws kCorrupt
// if that number would exceed `path_count_max`.
void extend_paths(const PathCodec& codec, PathExtension& extension, size_t path_count_target,
                  size_t path_count_max, PathLists& target);

}  // namespace roundtrip
