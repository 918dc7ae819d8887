#pragma once

#include <optional>

#include "cluster/coordinator/job.h"

namespace roundtrip {

// Stalls a search whose projected output exceeds the free disk space. The projection can be far off, so it
// counts only once the job has written as many bytes as are still free. Resuming the stalled job overrides
// it.
std::optional<Stall> check_disk_projection(const Membership& membership, const Job& job, unsigned copy_count);

}  // namespace roundtrip
