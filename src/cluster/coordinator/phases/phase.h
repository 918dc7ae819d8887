#pragma once

#include <memory>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/phases/job_step.h"

namespace roundtrip {

// Ingest, SCC or partition.
class Phase : public JobStep {
 public:
  Phase(CoordinatorContext& context, Job& job) : context_(context), job_(job) {}

  bool advance_step() final;
  // The same without the commit: returns what the finished phase adds to the checkpoint.
  virtual std::optional<JobCheckpoint> advance_phase() = 0;

 protected:
  CoordinatorContext& context_;
  Job& job_;
};

// The phase that the job's record names.
std::unique_ptr<Phase> create_phase(CoordinatorContext& context, Job& job);

}  // namespace roundtrip
