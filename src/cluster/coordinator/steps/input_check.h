// Checks at the end of a job that its input files have not changed since they were listed, as they do when an
// upload was still in progress. The graph no longer depends on them, so a file or a node that has gone away
// is no error.
#pragma once

#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/steps/job_step.h"

namespace roundtrip {

class InputCheck : public JobStep {
 public:
  // Sends the requests.
  InputCheck(CoordinatorContext& context, const Job& job);

  // Throws kInvalidInput if a file has changed.
  bool advance_step() override;

 private:
  void request_check(NodeIndex node, CheckInputRequest request);

  CoordinatorContext& context_;
  std::set<NodeIndex> pending_nodes_;
  std::optional<Error> change_;
  CallbackGuard guard_;
};

}  // namespace roundtrip
