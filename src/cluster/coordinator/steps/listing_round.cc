#include "cluster/coordinator/steps/listing_round.h"

#include <algorithm>

namespace roundtrip {
namespace {

// A mount can hang on one node. Another node is asked for shared input after this time, then at doubling
// intervals, and a minority is awaited this long after the last reply.
constexpr double kHedgeSeconds = 2;

}  // namespace

ListingRound::ListingRound(CoordinatorContext& context, const InputSpec& spec,
                           std::optional<NodeIndex> first_node, uint64_t hashed_bytes_max)
    : context_(context), start_time_(context.get_time_seconds()) {
  *request_.mutable_spec() = spec;
  request_.mutable_spec()->clear_excluded_accounts();
  request_.set_hashed_bytes_max(hashed_bytes_max);
  const Membership& membership = context.membership;
  for (NodeIndex node = membership.size(); node-- > 0;) {
    if (membership[node].is_up && !membership[node].record.is_decommissioned())
      unasked_nodes_.push_back(node);
  }
  std::ranges::stable_sort(unasked_nodes_, {}, [&](NodeIndex node) {
    return std::pair(node == first_node, membership[node].is_usable());
  });
  ask_next_node();
  while (spec.node_local() && !unasked_nodes_.empty()) ask_next_node();
}

void ListingRound::ask_next_node() {
  if (unasked_nodes_.empty()) return;
  request_listing(unasked_nodes_.back());
  unasked_nodes_.pop_back();
  const double now = context_.get_time_seconds();
  hedge_time_ = now + std::max(kHedgeSeconds, now - start_time_);
}

void ListingRound::request_listing(NodeIndex node) {
  const std::string& address = context_.membership[node].get_address();
  NodeCommand command;
  *command.mutable_list_input() = request_;
  for (const std::string& path : hash_paths_[address]) command.mutable_list_input()->add_hash_paths(path);
  listings_.erase(address);
  pending_nodes_.insert(node);
  context_.send_command(
      node, std::move(command), kLongCommandTimeoutSeconds,
      guard_.wrap_callback([this, node, address](const std::optional<Error>& error, CommandReply reply) {
        if (pending_nodes_.erase(node) == 0) return;
        reply_time_ = context_.get_time_seconds();
        if (!error) {
          listings_[address] = std::move(*reply.mutable_listing());
        } else if (error->get_code() == ErrorCode::kInvalidInput ||
                   error->get_code() == ErrorCode::kNotFound) {
          refusals_.emplace(node, *error);
        } else {
          faults_.push_back(*error);
        }
      }));
}

bool ListingRound::poll_completion() {
  std::erase_if(pending_nodes_, [this](NodeIndex node) { return !context_.membership[node].is_up; });
  if (request_.spec().node_local()) return pending_nodes_.empty();
  const double now = context_.get_time_seconds();
  if (refusals_.empty()) {
    if (!listings_.empty()) return true;
    if (pending_nodes_.empty() || now >= hedge_time_) ask_next_node();
    return pending_nodes_.empty();
  }
  while (!unasked_nodes_.empty()) ask_next_node();
  return pending_nodes_.empty() ||
         (pending_nodes_.size() < listings_.size() + refusals_.size() && now >= reply_time_ + kHedgeSeconds);
}

bool ListingRound::request_hashes(const std::map<std::string, std::vector<std::string>>& hash_paths) {
  bool is_reopened = false;
  for (const auto& [address, paths] : hash_paths) {
    std::set<std::string>& all_paths = hash_paths_[address];
    const size_t previous_count = all_paths.size();
    all_paths.insert(paths.begin(), paths.end());
    if (all_paths.size() == previous_count) continue;
    request_listing(context_.membership.find_or_add_node(address));
    is_reopened = true;
  }
  return is_reopened;
}

std::optional<Error> ListingRound::find_error() const {
  const bool is_node_local = request_.spec().node_local();
  if (is_node_local ? !refusals_.empty() : listings_.empty() && refusals_.size() > faults_.size()) {
    // A node that sees the input knows more about it than one that does not.
    return std::ranges::min_element(
               refusals_, {},
               [](const auto& entry) { return entry.second.get_code() == ErrorCode::kNotFound; })
        ->second;
  }
  if (listings_.empty()) {
    return Error(ErrorCode::kUnavailable, "{}",
                 faults_.empty() ? "no node could list the input" : faults_[0].what());
  }
  if (is_node_local || refusals_.empty()) return std::nullopt;
  // Nodes without the input are left out only if the others agree on it.
  const auto& [first_address, first_listing] = *listings_.begin();
  for (const auto& [address, listing] : listings_) {
    if (!std::ranges::equal(listing.files(), first_listing.files(), {}, &ListedFile::path,
                            &ListedFile::path)) {
      return Error(
          ErrorCode::kInvalidInput,
          "nodes {} and {} list different input files (if each machine has its own files, submit with "
          "--node-local)",
          first_address, address);
    }
  }
  return std::nullopt;
}

}  // namespace roundtrip
