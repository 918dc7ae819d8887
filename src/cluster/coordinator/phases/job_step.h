#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// The work between two commits of a job's record. A step keeps nothing that a later coordinator needs, and
// destroying it cancels its attempts.
class JobStep {
 public:
  virtual ~JobStep() = default;

  // Reacts to everything that happened since the last call. Returns true once the step has changed the
  // job's record. Otherwise it sets Job::stall. An exception fails the job.
  virtual bool advance_step() = 0;
  // After that: the next step, if this one has already started it.
  virtual std::unique_ptr<JobStep> release_next_step() { return nullptr; }

  // When the step last came closer to its end, or 0. Work that keeps being discarded must not count.
  virtual double get_progress_time() const { return 0; }
  // Completes the sentence "the job waits for ...". See ProgressMonitor.
  virtual std::string describe_wait() const = 0;
};

}  // namespace roundtrip
