#include "cluster/coordinator/state/manifest_copies.h"

namespace roundtrip {

// A coordinator with older metadata may have replaced the manifest by another of the same name and contents.
// The name of one that was written after a recomputation differs only behind the dot.
std::vector<std::pair<std::string, NodeIndex>> list_manifest_copies(const BlobCatalog& catalog,
                                                                    const Job& job) {
  const std::string& manifest_id = job.record.manifest().id();
  std::string name = manifest_id.substr(manifest_id.rfind('/'));
  name = name.substr(0, name.find('.'));
  std::vector<std::pair<std::string, NodeIndex>> copies;
  for (const auto& [id, entry] : catalog.list_job_entries(job.get_id())) {
    if (id.find(name) == std::string::npos) continue;
    for (const NodeIndex node : catalog.list_live_holders(id)) copies.emplace_back(id, node);
  }
  return copies;
}

}  // namespace roundtrip
