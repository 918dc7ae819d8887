#pragma once

#include <cmath>

namespace roundtrip {

struct LinkStatus {
  // Since the last byte that the peer sent directly, on any connection.
  double silent_seconds = INFINITY;
  // Within that time, the last search for a route has failed, and several relays have confirmed that.
  bool is_peer_unreachable = false;
};

}  // namespace roundtrip
