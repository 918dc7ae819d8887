#pragma once

#include <optional>

#include "cluster/node_options.h"

namespace roundtrip {

// See NodeOptions::advertised_address. Sends no packet. Throws kUnavailable while DNS or the routes are not
// ready, and kInvalidInput if the options would turn a seed into a worker.
Address select_advertised_address(const NodeOptions& options);

// The seed whose address currently leads to `options.listen_address`. Throws kUnavailable.
std::optional<Address> find_own_seed(const NodeOptions& options);

}  // namespace roundtrip
