#pragma once

#include "cluster/node_options.h"

namespace roundtrip {

// See NodeOptions::advertised_address. Sends no packet. Throws kInvalidInput if no seed has a route.
Address select_advertised_address(const NodeOptions& options);

}  // namespace roundtrip
