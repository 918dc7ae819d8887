// Estimates what a running search will produce and how long it will take. Only progress reports, time slices
// and the disk projection depend on it.
#pragma once

#include <optional>

#include "cluster/coordinator/job.h"

namespace roundtrip {

class SearchForecaster {
 public:
  // Call it periodically. `thread_count` is the number of compute slots that search.
  SearchForecast update_forecast(const Job& job, uint64_t thread_count);

 private:
  // The first ranges are single hubs, which say little about the rest, so the rate counts from their end.
  double rate_start_seconds_ = 0;
  std::optional<uint32_t> rate_start_range_count_;
};

// Stalls a search whose forecast output exceeds the free disk space. A forecast can be far off, so it counts
// only once the job has taken most of the space. Resuming the stalled job overrides it.
std::optional<Stall> check_disk_projection(const Membership& membership, const Job& job, unsigned copy_count);

}  // namespace roundtrip
