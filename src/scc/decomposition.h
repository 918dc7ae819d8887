#pragma once

#include <optional>

#include "scc/worker.h"

namespace roundtrip {

// Sets `worker.representatives` to the exact components. `in_edges` has a row for the proxy. See SccRequest
// for `gather_edge_limit`.
void find_representatives(SccWorker& worker, Adjacency in_edges, std::optional<uint64_t> gather_edge_limit);

}  // namespace roundtrip
