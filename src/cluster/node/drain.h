// The node's side of a drain. See DrainTracker for the coordinator's.
#pragma once

#include <chrono>
#include <functional>

#include "cluster/node/node_services.h"
#include "cluster/node_options.h"

namespace roundtrip {

// Reports that the node is leaving, and blocks until the coordinator lets it exit. Also returns after
// `timeout`, when `is_cancelled` returns true, and when no coordinator is to be expected.
void drain_node(NodeServices& services, const NodeOptions& options, std::chrono::milliseconds timeout,
                const std::function<bool()>& is_cancelled);

}  // namespace roundtrip
