#pragma once

#include <optional>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// Stalls a search whose forecast output clearly exceeds the free disk space. Resuming the stalled job
// overrides it.
class DiskProjection {
 public:
  std::optional<Stall> check_forecast(const Membership& membership, const Job& job, unsigned copy_count);

 private:
  // The job stalls if its forecast stays too high until it has written this much.
  std::optional<double> confirmation_bytes_;
};

}  // namespace roundtrip
