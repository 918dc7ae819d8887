#pragma once

#include <optional>

#include "cluster/coordinator/state/job.h"
#include "cluster/coordinator/state/membership.h"

namespace roundtrip {

// Stalls a search whose forecast output clearly exceeds the free disk space. Resuming the stalled job
// overrides it.
std::optional<Stall> check_disk_projection(const Membership& membership, const Job& job, unsigned copy_count);

}  // namespace roundtrip
