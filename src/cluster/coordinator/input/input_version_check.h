// Checks at the end of a job that its input files have not changed since they were listed, as they do when an
// upload was still in progress. The graph no longer depends on them, so a file or a holder that has gone away
// is no error. A file that exists but cannot be examined stalls the job.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/phases/job_step.h"

namespace roundtrip {

class InputVersionCheck : public JobStep {
 public:
  InputVersionCheck(CoordinatorContext& context, Job& job);

  // Throws kInvalidInput if a file has changed.
  bool advance_step() override;
  double get_progress_time() const override { return progress_time_; }
  std::string describe_wait() const override { return "the last check of the input files"; }
  bool has_passed() const { return batches_.empty(); }

 private:
  // The files of one request.
  struct Batch {
    std::vector<std::pair<int, int>> copy_indexes;  // of a FrozenFile and one of its copies
    size_t path_bytes = 0;
    std::optional<NodeIndex> holder;  // of node-local files
    bool is_in_s3 = false;
    // These have found some files missing, perhaps for lack of the mount.
    std::set<NodeIndex> incomplete_nodes;
    double incomplete_time = 0;  // of the last such reply
    std::set<NodeIndex> failed_nodes;
    double next_request_time = 0;
  };

  // Those that have listed the input are first.
  std::vector<NodeIndex> list_available_nodes() const;
  // Returns whether the files or their holder are gone.
  bool advance_batch(size_t index, Batch& batch, const std::vector<NodeIndex>& nodes);
  void request_check(NodeIndex node, size_t index, const Batch& batch);
  void handle_reply(NodeIndex node, size_t index, const std::optional<Error>& error);
  std::string describe_stall() const;

  CoordinatorContext& context_;
  Job& job_;
  std::map<size_t, Batch> batches_;  // until they have passed
  std::map<NodeIndex, size_t> batch_index_by_busy_node_;
  const double start_time_ = context_.get_time_seconds();
  double progress_time_ = start_time_;
  bool is_stalled_ = false;
  std::string last_failure_;
  std::optional<Error> change_;
  CallbackGuard guard_;
};

}  // namespace roundtrip
