// The wire format of a call through a third node, and that node's part in it.
#pragma once

#include "net/method_table.h"

namespace roundtrip {

// Has an empty request and an empty reply.
inline constexpr Method kRouteProbeMethod{90, "net.probe", TrafficClass::kControl, Delivery::kRepeatable};

// Starts calls on the connections to their own peers.
using DirectCallStarter = std::function<void(std::vector<OutgoingCall> calls)>;

// Makes the node answer probes and forward calls. A call is forwarded at most once.
void register_relay_handlers(MethodTable& methods, const DirectCallStarter& start_calls);

// Returns the call that makes `relay` forward `call`. A failure of either link is a
// LinkFailure::kInterrupted, and one of the second link also sets CallResult::is_peer_unreachable.
OutgoingCall wrap_relayed_call(OutgoingCall call, const std::string& relay);

}  // namespace roundtrip
