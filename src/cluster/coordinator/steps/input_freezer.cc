#include "cluster/coordinator/steps/input_freezer.h"

#include "ingest/freeze.h"

namespace roundtrip {
namespace {

constexpr double kRetrySeconds = 1;

}  // namespace

bool InputFreezer::advance_step() {
  if (!is_round_open_) {
    if (context_.get_time_seconds() < retry_time_) return false;
    start_round();
  }
  std::erase_if(pending_nodes_, [this](NodeIndex node) { return !context_.membership[node].is_up; });
  return pending_nodes_.empty() && finish_round();
}

void InputFreezer::start_round() {
  is_round_open_ = true;
  round_guard_ = std::make_unique<CallbackGuard>();
  listings_.clear();
  hash_paths_.clear();
  error_.reset();
  const std::vector<NodeIndex> nodes = context_.membership.list_usable_nodes();
  if (job_.get_spec().input().node_local()) {
    for (const NodeIndex node : nodes) request_listing(node);
  } else if (!nodes.empty()) {
    request_listing(nodes[round_count_++ % nodes.size()]);
  }
}

void InputFreezer::request_listing(NodeIndex node) {
  const std::string& address = context_.membership[node].get_address();
  NodeCommand command;
  ListInputRequest& request = *command.mutable_list_input();
  *request.mutable_spec() = job_.get_spec().input();
  request.mutable_spec()->clear_excluded_accounts();
  for (const std::string& path : hash_paths_[address]) request.add_hash_paths(path);
  listings_.erase(address);
  pending_nodes_.insert(node);
  context_.send_command(
      node, std::move(command), kLongCommandTimeoutSeconds,
      round_guard_->wrap_callback([this, node, address](std::optional<Error> error, CommandReply reply) {
        if (pending_nodes_.erase(node) == 0) return;
        if (!error) {
          listings_[address] = std::move(*reply.mutable_listing());
        } else if (!error_ || error->get_code() == ErrorCode::kInvalidInput) {
          error_ = std::move(error);
        }
      }));
}

bool InputFreezer::finish_round() {
  if (error_ && error_->get_code() == ErrorCode::kInvalidInput) throw *error_;
  if (listings_.empty()) {
    schedule_retry(error_ ? error_->what() : "no node could list the input");
    return false;
  }
  FreezeOutcome outcome = freeze_input(job_.get_spec().input(), listings_);
  if (outcome.input) {
    JobCheckpoint part;
    *part.mutable_input() = std::move(*outcome.input);
    context_.jobs.commit_checkpoint(job_, part, PHASE_INGEST);
    return true;
  }
  for (const auto& [address, paths] : outcome.hash_paths) {
    std::set<std::string>& all_paths = hash_paths_[address];
    const size_t previous_count = all_paths.size();
    all_paths.insert(paths.begin(), paths.end());
    if (all_paths.size() > previous_count) request_listing(context_.membership.find_or_add_node(address));
  }
  if (pending_nodes_.empty()) {
    schedule_retry(outcome.wait_reason.empty() ? "the input files changed while they were listed"
                                               : outcome.wait_reason);
  }
  return false;
}

void InputFreezer::schedule_retry(std::string reason) {
  job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, std::move(reason));
  is_round_open_ = false;
  retry_time_ = context_.get_time_seconds() + kRetrySeconds;
}

}  // namespace roundtrip
