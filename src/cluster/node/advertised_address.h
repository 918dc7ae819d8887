#pragma once

#include "cluster/node_options.h"

namespace roundtrip {

// See NodeOptions::advertised_address. Sends no packet. Throws kUnavailable while DNS or the routes are not
// ready.
Address select_advertised_address(const NodeOptions& options);

}  // namespace roundtrip
