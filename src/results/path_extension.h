// Extends the paths of one layer by an edge: to the entries of the next layer, or to meeting vertices.
#pragma once

#include "results/path_codec.h"

namespace roundtrip {

// One list of simple paths for each of some entries or pairings.
struct PathLists {
  HalfPaths get_list(size_t index) const {
    return {offsets[index + 1] - offsets[index], depth, word_count, edge_sums.data() + offsets[index],
            words.data() + size_t{offsets[index]} * word_count};
  }

  unsigned depth = 0;       // the number of accounts that a path stores
  unsigned word_count = 1;  // per path
  Array<uint32_t> offsets;  // of each list and of the end, in paths
  Array<uint64_t> edge_sums;
  Array<uint64_t> words;
};

// Each of `accounts` ends the paths of the source entries in its list of `references`.
struct PathExtension {
  // Selects the new account in the last word of a path.
  uint64_t get_field_mask(const PathCodec& codec) const {
    return depth > sources->depth ? codec.get_field_mask(depth) : 0;
  }

  Direction side;
  unsigned depth;  // of the result: that of `sources` for meeting vertices, which paths do not store
  const PathLists* sources;
  std::span<const Vertex> source_accounts;
  std::span<const Reference> references;
  std::span<const Vertex> accounts;
};

// Replaces `target` with the lists of one or more leading accounts of `extension`, and removes those from
// `extension`. Stops at the first list that brings the number of tested paths to `path_count_target`, and
// returns that number. Throws kCorrupt if it exceeds `path_count_max`.
size_t extend_paths(const PathCodec& codec, std::span<const uint64_t> account_digests,
                    PathExtension& extension, size_t path_count_target, size_t path_count_max,
                    PathLists& target);

}  // namespace roundtrip
