// The order in which nodes are likely to fail together. Nodes of one failure domain are consecutive, and so
// are machines with consecutive addresses, which usually share a rack.
#pragma once

#include <span>
#include <vector>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

// Groups `nodes` by their `machine`. The nodes of a group, and the groups by their first nodes, are in
// address order, which compares runs of digits as numbers.
std::vector<std::vector<NodeIndex>> group_nodes_by_machine(const Membership& membership,
                                                           std::span<const NodeIndex> nodes);

// Returns `kept_nodes`, followed by further nodes of `candidates` up to `count` in all. Each is in a failure
// domain that has the fewest so far, and among those the farthest from the others in address order. The
// result does not depend on the order of `candidates`.
std::vector<NodeIndex> select_spread_nodes(const Membership& membership,
                                           std::span<const NodeIndex> candidates, size_t count,
                                           std::span<const NodeIndex> kept_nodes = {});

}  // namespace roundtrip
