#pragma once

#include "cluster/coordinator/context.h"

namespace roundtrip {

// Tells the nodes to connect to one another, so that the first shuffle waits for no handshake. Does nothing
// on a single host, or in a cluster so large that most jobs use only some of the pairs.
void open_shuffle_connections(CoordinatorContext& context);

}  // namespace roundtrip
