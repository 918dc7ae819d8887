// Bounds the share of the coordinator's only thread that repeated scans of all blobs take. One scan of a
// large job's segments can outlast any fixed interval.
#pragma once

#include <algorithm>
#include <cmath>

#include "cluster/coordinator/environment.h"

namespace roundtrip {

class ScanLimiter {
 public:
  explicit ScanLimiter(const CoordinatorEnvironment& environment) : environment_(environment) {}

  // Whether the last scan ended at least `interval_seconds` ago, and several times its duration.
  bool is_due(double interval_seconds) const {
    return environment_.get_time_seconds() >=
           end_time_ + std::max(interval_seconds, kPauseFactor * duration_seconds_);
  }

  template <class Scan>
  void run_scan(const Scan& scan) {
    const double start_time = environment_.get_time_seconds();
    scan();
    end_time_ = environment_.get_time_seconds();
    duration_seconds_ = end_time_ - start_time;
  }

 private:
  static constexpr double kPauseFactor = 4;

  const CoordinatorEnvironment& environment_;
  double end_time_ = -INFINITY;
  double duration_seconds_ = 0;
};

}  // namespace roundtrip
