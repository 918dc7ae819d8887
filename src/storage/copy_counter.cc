#include "storage/copy_counter.h"

#include <algorithm>
#include <set>

namespace roundtrip {

CopyCounter::CopyCounter(const BlobPlacement& placement, BlobLifetime lifetime)
    : count_min_(std::max(placement.copy_count_min(), 1U)),
      full_count_(lifetime == BlobLifetime::kTemporary
                      ? count_min_
                      : std::max<size_t>(placement.copy_count(), count_min_)),
      needs_worker_(lifetime == BlobLifetime::kPermanent) {
  for (const BlobPlacement::Candidate& candidate : placement.candidates())
    candidates_.emplace(candidate.address(), candidate);
}

size_t CopyCounter::count_copies(std::span<const std::string_view> nodes, bool expects_worker) const {
  std::set<uint32_t> domains;
  bool has_worker = false;
  for (const std::string_view node : nodes) {
    domains.insert(get_candidate(node).failure_domain());
    has_worker |= !is_seed(node);
  }
  return needs_worker_ && expects_worker && !has_worker ? std::min(domains.size(), full_count_ - 1)
                                                        : domains.size();
}

}  // namespace roundtrip
