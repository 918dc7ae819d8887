// The first step of a job: lists its input and commits the list, so that every attempt reads the same files.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/steps/job_step.h"

namespace roundtrip {

class InputFreezer : public JobStep {
 public:
  InputFreezer(CoordinatorContext& context, Job& job) : context_(context), job_(job) {}

  bool advance_step() override;

 private:
  void start_round();
  void request_listing(NodeIndex node);
  bool finish_round();
  void schedule_retry(std::string reason);

  CoordinatorContext& context_;
  Job& job_;
  bool is_round_open_ = false;
  unsigned round_count_ = 0;
  double retry_time_ = 0;
  std::set<NodeIndex> pending_nodes_;
  std::map<std::string, InputListing> listings_;
  // By address: the files whose content hash has been required so far.
  std::map<std::string, std::set<std::string>> hash_paths_;
  std::optional<Error> error_;
  std::unique_ptr<CallbackGuard> round_guard_;
};

}  // namespace roundtrip
