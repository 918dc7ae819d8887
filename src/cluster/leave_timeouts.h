// The defaults of --drain-timeout and --dead-timeout.
#pragma once

#include <chrono>

namespace roundtrip {

// Below the 30 s of notice that spot instances get, and below TimeoutStopSec of deploy/roundtrip.service.
inline constexpr std::chrono::seconds kDefaultDrainTimeout{25};
inline constexpr std::chrono::seconds kDefaultDeadTimeout{60};

}  // namespace roundtrip
