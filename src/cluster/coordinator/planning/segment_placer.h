// Places the segments of a search, for one assignment of the partitions.
#pragma once

#include <span>
#include <vector>

#include "cluster/coordinator/planning/replication_policy.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

class SegmentPlacer {
 public:
  // `policy` must outlive it.
  SegmentPlacer(const ReplicationPolicy& policy, const BlobCatalog& catalog, const Job& job,
                std::span<const std::vector<uint32_t>> served_partitions_by_node);

  // For the next attempt on `writer`. Where possible, one holder neither serves nor stores a partition that
  // the others do, so that partial results stay readable while every replica of a partition is unreachable.
  const BlobPlacement& place_segments(NodeIndex writer);

 private:
  struct WriterState {
    uint64_t attempt_count = 0;
    std::vector<BlobPlacement> placement_by_variant;
  };

  const ReplicationPolicy& policy_;
  std::vector<std::vector<uint32_t>> partitions_by_node_;
  std::vector<WriterState> writers_;
};

}  // namespace roundtrip
