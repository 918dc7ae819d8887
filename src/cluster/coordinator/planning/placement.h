// Chooses the nodes for workers.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/planning/planner.h"
#include "cluster/coordinator/planning/replication_policy.h"

namespace roundtrip {

// A snapshot of the nodes that get work, in the ring order of Membership::list_work_nodes. They also get the
// copies of new blobs.
class Placement : public ReplicationPolicy {
 public:
  Placement(const Membership& membership, unsigned copy_count_min,
            const std::set<NodeIndex>& avoided_nodes = {});

  ClusterShape get_shape() const;
  // Whether no byte crosses a link.
  bool has_one_host() const;
  // Of the rates at which the nodes have recently received, in bytes per second.
  double find_median_peak_link_rate() const;

  // One node per worker, spread by the nodes' slots. Worker i runs on one of preferred_nodes[i] if that keeps
  // the load even.
  std::vector<NodeIndex> place_workers(std::span<const std::vector<NodeIndex>> preferred_nodes) const;
};

// A node that `random` selects, and the command that makes it write the blob `prefix`/`name`.
std::pair<NodeIndex, NodeCommand> plan_blob_write(const Placement& placement, uint64_t random,
                                                  const std::string& prefix, const std::string& name,
                                                  std::string contents);

}  // namespace roundtrip
