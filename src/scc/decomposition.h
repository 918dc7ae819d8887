#pragma once

#include "scc/checkpoint.h"

namespace roundtrip {

// Sets `worker.representatives` to the exact components. `in_edges` has a row for the proxy.
void find_representatives(SccWorker& worker, const SccRequest& request, Checkpointer& checkpointer,
                          Adjacency in_edges);

}  // namespace roundtrip
