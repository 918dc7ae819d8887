// Follows CompletionCheck. It completes the job once ManifestWriter has stored the manifest of its result.
// That may take any time, so the holders of the result must then answer again.
#pragma once

#include <optional>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/phases/job_step.h"
#include "cluster/coordinator/runner/completion_check.h"
#include "cluster/coordinator/state/manifest.h"

namespace roundtrip {

class ManifestWait : public JobStep {
 public:
  ManifestWait(CoordinatorContext& context, Job& job) : context_(context), job_(job) {}

  bool advance_step() override {
    if (!job_.is_completing()) return true;
    if (!has_current_manifest(job_) || context_.lost_blob_ids.contains(job_.record.manifest().id())) {
      job_.stall = job_.manifest_stall;
      holder_check_.reset();
      return false;
    }
    if (!holder_check_) holder_check_.emplace(context_, job_);
    if (!holder_check_->confirm_holders()) return false;
    context_.jobs.change_state(job_, JOB_COMPLETE);
    return true;
  }
  std::string describe_wait() const override {
    return holder_check_ ? "the holders of its result to answer" : "the write of its manifest";
  }

 private:
  CoordinatorContext& context_;
  Job& job_;
  std::optional<CompletionCheck> holder_check_;
};

}  // namespace roundtrip
