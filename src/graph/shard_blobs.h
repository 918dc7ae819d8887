#pragma once

#include <vector>

#include "graph/graph.pb.h"

namespace roundtrip {

// Every list of a job's blobs takes those of a shard from here.
inline std::vector<const BlobRef*> list_shard_blobs(const GraphShard& shard) {
  std::vector<const BlobRef*> blobs;
  if (shard.has_accounts()) blobs.push_back(&shard.accounts());
  if (shard.has_in_edges()) blobs.push_back(&shard.in_edges());
  if (shard.transfers().has_blob()) blobs.push_back(&shard.transfers().blob());
  return blobs;
}

inline std::vector<BlobRef*> list_mutable_shard_blobs(GraphShard& shard) {
  std::vector<BlobRef*> blobs;
  // The blobs are members of `shard`, and not default instances, because each is present.
  for (const BlobRef* blob : list_shard_blobs(shard)) blobs.push_back(const_cast<BlobRef*>(blob));
  return blobs;
}

}  // namespace roundtrip
