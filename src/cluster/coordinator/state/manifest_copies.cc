#include "cluster/coordinator/state/manifest_copies.h"

namespace roundtrip {

// A coordinator with older metadata may have replaced the manifest by another of the same name and contents.
// The name of one that was written after a recomputation differs only behind the dot. A node that was down
// during a recomputation returns with a manifest of a lesser name, which lacks the new blobs.
std::vector<std::pair<std::string, NodeIndex>> list_manifest_copies(const BlobCatalog& catalog,
                                                                    const Job& job) {
  const std::string& manifest_id = job.record.manifest().id();
  const std::string name = manifest_id.substr(manifest_id.rfind('/'));
  const std::string name_prefix = name.substr(0, name.find('.'));
  std::vector<std::pair<std::string, NodeIndex>> copies;
  for (const auto& [id, entry] : catalog.list_job_entries(job.get_id())) {
    const size_t name_offset = id.find(name_prefix);
    if (name_offset == std::string::npos || id.substr(name_offset) < name) continue;
    for (const NodeIndex node : catalog.list_live_holders(id)) copies.emplace_back(id, node);
  }
  return copies;
}

}  // namespace roundtrip
