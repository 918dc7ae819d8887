#pragma once

#include <vector>

#include "graph/shard.h"

namespace roundtrip {

// Element i has the sources of the edges into local index i.
inline std::vector<std::vector<Vertex>> read_in_edges(BlobSource& blobs, const GraphShard& shard) {
  std::vector<std::vector<Vertex>> rows(shard.account_count());
  scan_in_edges(blobs, shard, [&](std::span<const uint32_t> targets, std::span<const Vertex> sources) {
    for (size_t i = 0; i < targets.size(); ++i) rows.at(targets[i]).push_back(sources[i]);
  });
  return rows;
}

}  // namespace roundtrip
