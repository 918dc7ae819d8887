#include "graph/adjacency.h"

namespace roundtrip {

Adjacency load_in_edges(BlobSource& blobs, const GraphShard& shard) {
  if (shard.edge_count() > UINT32_MAX) {
    throw Error(ErrorCode::kOutOfMemory, "a shard has {} edges and the limit is {}; use more workers",
                shard.edge_count(), UINT32_MAX);
  }
  Adjacency rows;
  rows.offsets.assign(shard.account_count() + 1, 0);
  rows.neighbors.reserve(shard.edge_count());
  scan_in_edges(blobs, shard, [&](std::span<const uint32_t> targets, std::span<const Vertex> sources) {
    auto end = static_cast<uint32_t>(rows.neighbors.size());
    for (const uint32_t target : targets) rows.offsets[target + 1] = ++end;
    rows.neighbors.append(sources);
  });
  // An empty row ends where its predecessor ends.
  for (size_t i = 1; i < rows.offsets.size(); ++i) {
    rows.offsets[i] = std::max(rows.offsets[i], rows.offsets[i - 1]);
  }
  return rows;
}

}  // namespace roundtrip
