#include "cluster/coordinator/steps/input_freezer.h"

#include "ingest/freeze.h"

namespace roundtrip {
namespace {

constexpr double kRetrySeconds = 1;
// Only its content hash identifies a node-local file that was restored or rewritten, so every file gets one.
constexpr uint64_t kHashedBytesMax = UINT64_MAX;

}  // namespace

bool InputFreezer::advance_step() {
  if (!round_) {
    if (context_.get_time_seconds() < retry_time_) return false;
    round_.emplace(context_, job_.get_spec().input(), std::nullopt, kHashedBytesMax);
  }
  return round_->poll_completion() && finish_round(*round_);
}

bool InputFreezer::finish_round(ListingRound& round) {
  if (const std::optional<Error> error = round.find_error()) {
    if (error->get_code() != ErrorCode::kUnavailable)
      throw Error(ErrorCode::kInvalidInput, "{}", error->what());
    schedule_retry(error->what());
    return false;
  }
  FreezeOutcome outcome = freeze_input(job_.get_spec().input(), round.get_listings());
  if (outcome.input) {
    JobCheckpoint part;
    *part.mutable_input() = std::move(*outcome.input);
    context_.jobs.commit_checkpoint(job_, part, PHASE_INGEST);
    return true;
  }
  if (!round.request_hashes(outcome.hash_paths)) {
    schedule_retry(outcome.wait_reason.empty() ? "the input files changed while they were listed"
                                               : outcome.wait_reason);
  }
  return false;
}

void InputFreezer::schedule_retry(std::string reason) {
  job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, std::move(reason));
  round_.reset();
  retry_time_ = context_.get_time_seconds() + kRetrySeconds;
}

}  // namespace roundtrip
