// Ends a recomputation that stalls, so that the work that needs none of the lost blobs continues.
#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/runner/progress_monitor.h"

namespace roundtrip {

// Reports the failure of a recomputation. kConflict means that its results differ from the originals.
using FailureCallback = std::function<void(const Error& error)>;

class RecomputationMonitor {
 public:
  explicit RecomputationMonitor(CoordinatorContext& context) : context_(context) {}

  void record_progress() { progress_.record_progress(); }

  // Returns `step_stall`, or a stall for lack of progress. Throws its cause after kStallSecondsMax.
  std::optional<Stall> check_step(const JobStep& step, const std::optional<Stall>& step_stall) {
    const double now = context_.get_time_seconds();
    std::optional<Stall> stall = progress_.check_progress(step, step_stall.has_value());
    if (!stall) stall = step_stall;
    stall_start_time_ = stall ? std::optional(stall_start_time_.value_or(now)) : std::nullopt;
    if (stall && now > *stall_start_time_ + kStallSecondsMax) throw Error(stall->code, "{}", stall->reason);
    return stall;
  }

 private:
  static constexpr double kStallSecondsMax = 30;

  CoordinatorContext& context_;
  ProgressMonitor progress_{context_};
  std::optional<double> stall_start_time_;
};

// The stall of a job whose recomputation does `activity`, and itself waits for `cause` if that is present.
inline Stall make_recomputation_stall(const std::string& activity, const std::optional<Stall>& cause) {
  Stall stall = cause.value_or(Stall());
  stall.reason = cause ? activity + ": " + cause->reason : activity;
  return stall;
}

}  // namespace roundtrip
