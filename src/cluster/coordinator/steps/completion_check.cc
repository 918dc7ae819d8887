#include "cluster/coordinator/steps/completion_check.h"

#include <algorithm>

namespace roundtrip {
namespace {

// An answer counts for this long.
constexpr double kRoundSeconds = 1;
// While some nodes have not answered, the others' answers are evaluated at this interval.
constexpr double kCheckSeconds = 0.1;

}  // namespace

bool CompletionCheck::advance_step() {
  if (!input_check_.advance_step()) return false;
  const double now = context_.get_time_seconds();
  if (round_guard_ && now >= check_time_) {
    if (now < round_end_time_ + kRoundSeconds && are_all_blobs_confirmed()) {
      context_.jobs.change_state(job_, JOB_COMPLETE);
      return true;
    }
    check_time_ = now + kCheckSeconds;
  }
  if (now >= round_end_time_) {
    MissingBlobs missing_blobs(context_.catalog);
    visit_result_blobs(job_, std::ref(missing_blobs));
    job_.stall = missing_blobs.make_stall();
    round_end_time_ = now + kRoundSeconds;
    check_time_ = now + kCheckSeconds;
    round_guard_.reset();
    if (!job_.stall) start_pings();
  }
  return false;
}

void CompletionCheck::start_pings() {
  round_guard_ = std::make_unique<CallbackGuard>();
  answered_nodes_.clear();
  std::set<NodeIndex> holders;
  visit_result_blobs(job_, [&](const BlobRef& blob, BlobKind, uint32_t) {
    for (const NodeIndex node : context_.catalog.list_live_holders(blob.id())) holders.insert(node);
  });
  pending_count_ = holders.size();
  NodeCommand command;
  command.mutable_ping();
  for (const NodeIndex node : holders) {
    context_.send_command(
        node, command, kCommandTimeoutSeconds,
        round_guard_->wrap_callback([this, node](const std::optional<Error>& error, const CommandReply&) {
          if (!error) answered_nodes_.insert(node);
          if (--pending_count_ == 0) check_time_ = 0;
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
