// The Louvain method (Blondel, Guillaume, Lambiotte and Lefebvre, 2008), for a small graph in memory.
#pragma once

#include "base/array.h"

namespace roundtrip {

// `edges` are undirected, may repeat, and are packed keys of two nodes below `node_count`. Returns each
// node's cluster, named by one of its nodes. The result does not depend on the order of `edges`.
//
// Among many clusters, a few edges raise the modularity enough to join two. So a cluster grows beyond the
// share `weak_share_max` of all edges only by parts whose ties to it are comparable to their internal ones.
Array<uint32_t> cluster_by_modularity(std::span<const uint64_t> edges, uint32_t node_count,
                                      double weak_share_max = 1);

}  // namespace roundtrip
