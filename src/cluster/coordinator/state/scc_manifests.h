// The checkpoints of the SCC phase are never committed. Any coordinator finds them in the nodes' inventories.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/coordinator/state/job.h"

namespace roundtrip {

struct SccManifest {
  uint64_t sequence = 0;
  std::string blob_id;
};

// Newest first.
std::vector<SccManifest> list_scc_manifests(const BlobCatalog& catalog, const Job& job);

}  // namespace roundtrip
