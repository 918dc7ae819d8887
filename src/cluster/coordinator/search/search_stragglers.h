// Decides when a search attempt deserves a second one. Elapsed time alone does not tell: an indivisible part
// of a task may take many quanta, and a second attempt would only repeat it. A straggler also gets much less
// CPU time per second than the recent attempts did, as on a paused node or behind a hung disk.
#pragma once

#include "cluster/coordinator/phases/attempt.h"

namespace roundtrip {

class SearchStragglerDetector {
 public:
  // The interval of an attempt's elapsed time that is being measured.
  struct Window {
    double start_seconds = 0;
    double start_cpu_seconds = 0;
  };

  explicit SearchStragglerDetector(const Membership& membership) : membership_(membership) {}

  void record_success(std::span<const WorkerResult> results, double elapsed_seconds);
  // Whether `attempt` has run much longer than a quantum and than the recent attempts.
  bool is_overdue(const Attempt& attempt, double quantum_seconds) const;
  // Starts the next `window` if the attempt has been healthy in this one.
  bool detect_straggler(const Attempt& attempt, double quantum_seconds, Window& window) const;

 private:
  const Membership& membership_;
  // Moving averages over the workers of successful attempts.
  double mean_elapsed_seconds_ = 0;
  double mean_cpu_seconds_ = 0;
};

}  // namespace roundtrip
