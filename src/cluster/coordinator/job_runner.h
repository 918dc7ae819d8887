// Runs the queued jobs one at a time, each from its last commit.
#pragma once

#include <memory>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/job_step.h"

namespace roundtrip {

class JobRunner {
 public:
  explicit JobRunner(CoordinatorContext& context) : context_(context) {}

  void advance_jobs();
  // Cancels the attempts of `job`, if it runs. Call it before ending or deleting a job.
  void stop_job(Job& job);

 private:
  std::unique_ptr<JobStep> create_step(Job& job);
  // Returns true if the job has ended.
  bool advance_job(Job& job);

  CoordinatorContext& context_;
  std::unique_ptr<JobStep> step_;
  double charged_time_ = 0;
  bool was_stalled_ = false;
};

}  // namespace roundtrip
