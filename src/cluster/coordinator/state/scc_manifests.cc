#include "cluster/coordinator/state/scc_manifests.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "scc/checkpoint_name.h"

namespace roundtrip {

std::vector<SccManifest> list_scc_manifests(const BlobCatalog& catalog, const Job& job) {
  std::vector<SccManifest> manifests;
  const std::set<std::string>& ids = catalog.get_uncommitted_ids();
  const std::string prefix = job.get_id() + "/";
  for (auto id = ids.lower_bound(prefix); id != ids.end() && id->starts_with(prefix); ++id) {
    const std::optional<BlobId> parts = try_parse_blob_id(*id);
    const std::optional<CheckpointName> name = parts ? try_parse_checkpoint_name(parts->name) : std::nullopt;
    if (name && !name->worker_index) manifests.push_back({name->sequence, *id});
  }
  std::ranges::stable_sort(manifests, std::greater(), &SccManifest::sequence);
  return manifests;
}

}  // namespace roundtrip
