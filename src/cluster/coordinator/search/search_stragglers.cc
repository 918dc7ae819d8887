#include "cluster/coordinator/search/search_stragglers.h"

#include <algorithm>

namespace roundtrip {
namespace {

// An attempt is overdue after this many quanta, or mean attempt times if those are longer.
constexpr double kOverdueQuantumCount = 2;
// The reported CPU time is up to one heartbeat interval old, so a window sees at least half of it.
constexpr double kWindowIntervals = 2;
constexpr double kCpuShareRatioMax = 0.4;
constexpr double kAttemptWeight = 1.0 / 64;

}  // namespace

void SearchStragglerDetector::record_success(std::span<const WorkerResult> results, double elapsed_seconds) {
  double cpu_seconds = 0;
  for (const WorkerResult& result : results)
    cpu_seconds += result.cpu_seconds() / static_cast<double>(results.size());
  mean_elapsed_seconds_ += kAttemptWeight * (elapsed_seconds - mean_elapsed_seconds_);
  mean_cpu_seconds_ += kAttemptWeight * (cpu_seconds - mean_cpu_seconds_);
}

bool SearchStragglerDetector::is_overdue(const Attempt& attempt, double quantum_seconds) const {
  return attempt.get_elapsed_seconds() >=
         kOverdueQuantumCount * std::max(quantum_seconds, mean_elapsed_seconds_);
}

bool SearchStragglerDetector::detect_straggler(const Attempt& attempt, double quantum_seconds,
                                               Window& window) const {
  const double elapsed_seconds = attempt.get_elapsed_seconds();
  const double window_seconds = elapsed_seconds - window.start_seconds;
  if (!is_overdue(attempt, quantum_seconds) ||
      window_seconds < kWindowIntervals * membership_.get_heartbeat_interval_seconds()) {
    return false;
  }
  const double usual_cpu_share = mean_elapsed_seconds_ > 0 ? mean_cpu_seconds_ / mean_elapsed_seconds_ : 0;
  const double cpu_seconds = attempt.get_progress();
  if (cpu_seconds - window.start_cpu_seconds <= kCpuShareRatioMax * usual_cpu_share * window_seconds)
    return true;
  window = {elapsed_seconds, cpu_seconds};
  return false;
}

}  // namespace roundtrip
