// Finds the copies from which an archived job can be loaded.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/state/blob_catalog.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// The blob ID and the holder of each copy on a node that is up.
std::vector<std::pair<std::string, NodeIndex>> list_manifest_copies(const BlobCatalog& catalog,
                                                                    const Job& job);

}  // namespace roundtrip
