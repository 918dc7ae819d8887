#include "cluster/coordinator/runner/completion_check.h"

#include <algorithm>

namespace roundtrip {
namespace {

// Between the rounds while a blob is unreachable or its holders do not answer.
constexpr double kRoundSeconds = 1;
// While some nodes have not answered, the others' answers are evaluated at this interval.
constexpr double kCheckSeconds = 0.1;

}  // namespace

bool CompletionCheck::advance_step() {
  if (!input_check_.advance_step() || !confirm_holders()) return false;
  context_.jobs.start_completion(job_);
  return true;
}

// A round has no time limit of its own: every ping is answered, or fails and marks its node down.
bool CompletionCheck::confirm_holders() {
  if (!job_.is_loaded) return false;
  if (!round_guard_) {
    if (scan_limiter_.is_due(kRoundSeconds)) scan_limiter_.run_scan([this] { start_round(); });
    return false;
  }
  std::erase_if(pending_nodes_, [this](NodeIndex node) { return !context_.membership[node].is_up; });
  if (!pending_nodes_.empty() && !scan_limiter_.is_due(kCheckSeconds)) return false;
  bool is_confirmed = false;
  scan_limiter_.run_scan([&] { is_confirmed = are_all_blobs_confirmed(); });
  if (pending_nodes_.empty()) round_guard_.reset();
  return is_confirmed;
}

std::string CompletionCheck::describe_wait() const {
  if (!input_check_.has_passed()) return input_check_.describe_wait();
  return job_.is_loaded ? "the holders of its result to answer" : "its earlier commits to be loaded";
}

void CompletionCheck::start_round() {
  MissingBlobs missing_blobs(context_.catalog);
  std::set<NodeIndex> all_holders;
  visit_result_blobs(job_, [&](const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
    const std::vector<NodeIndex> holders = context_.catalog.list_live_holders(blob.id());
    all_holders.insert(holders.begin(), holders.end());
    if (holders.empty()) missing_blobs(blob, kind, partition_index);
  });
  job_.stall = missing_blobs.make_stall();
  if (job_.stall) return;

  round_guard_ = std::make_unique<CallbackGuard>();
  answered_nodes_.clear();
  pending_nodes_ = all_holders;
  NodeCommand command;
  command.mutable_ping();
  for (const NodeIndex node : all_holders) {
    context_.send_command(
        node, command, kCommandTimeoutSeconds,
        round_guard_->wrap_callback([this, node](const std::optional<Error>& error, const CommandReply&) {
          if (!error) answered_nodes_.insert(node);
          pending_nodes_.erase(node);
        }));
  }
}

bool CompletionCheck::are_all_blobs_confirmed() const {
  bool are_all_confirmed = true;
  visit_result_blobs(job_, [&](const BlobRef& blob, BlobKind, uint32_t) {
    are_all_confirmed =
        are_all_confirmed &&
        std::ranges::any_of(context_.catalog.list_live_holders(blob.id()),
                            [this](NodeIndex node) { return answered_nodes_.contains(node); });
  });
  return are_all_confirmed;
}

}  // namespace roundtrip
