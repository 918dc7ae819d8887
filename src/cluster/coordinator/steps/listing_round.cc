#include "cluster/coordinator/steps/listing_round.h"

#include <algorithm>

#include "base/s3_uri.h"

namespace roundtrip {
namespace {

// A mount can hang on one node. Another node is asked for shared input after this time, then at doubling
// intervals, and a minority is awaited this long after the last reply.
constexpr double kHedgeSeconds = 2;
constexpr size_t kSharedListingCount = 8;

// Both listings are in path order.
bool has_all_paths(const InputListing& listing, const InputListing& other) {
  return std::ranges::includes(listing.files(), other.files(), {}, &ListedFile::path, &ListedFile::path);
}

bool have_same_paths(const InputListing& left, const InputListing& right) {
  return left.files_size() == right.files_size() && has_all_paths(left, right);
}

size_t select_listing_count(const InputSpec& spec) {
  if (spec.node_local()) return SIZE_MAX;
  return std::ranges::all_of(spec.paths(), is_s3_uri) ? 1 : kSharedListingCount;
}

}  // namespace

ListingRound::ListingRound(CoordinatorContext& context, const InputSpec& spec,
                           std::optional<NodeIndex> first_node, uint64_t hashed_bytes_max)
    : context_(context),
      listing_count_min_(select_listing_count(spec)),
      start_time_(context.get_time_seconds()) {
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
  while (!unasked_nodes_.empty() && pending_nodes_.size() < listing_count_min_) ask_next_node();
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
        ++reply_count_;
        if (!error) {
          if (!request_.spec().node_local() && listings_.size() >= kSharedListingCount &&
              have_same_paths(listings_.begin()->second, reply.listing()))
            return;
          listings_[address] = std::move(*reply.mutable_listing());
        } else if (error->get_code() == ErrorCode::kInvalidInput ||
                   error->get_code() == ErrorCode::kNotFound) {
          refusals_.emplace(node, *error);
        } else {
          faults_.push_back(*error);
        }
      }));
}

void ListingRound::refuse_partial_listings() {
  if (listings_.empty()) return;
  const InputListing& longest = std::ranges::max_element(listings_, {}, [](const auto& entry) {
                                  return entry.second.files_size();
                                })->second;
  std::erase_if(listings_, [&](const auto& entry) {
    const InputListing& listing = entry.second;
    if (listing.files_size() == longest.files_size() || !has_all_paths(longest, listing)) return false;
    refusals_.emplace(context_.membership.find_or_add_node(entry.first),
                      Error(ErrorCode::kNotFound, "only {} of {} input files exist", listing.files_size(),
                            longest.files_size()));
    return true;
  });
}

bool ListingRound::poll_completion() {
  std::erase_if(pending_nodes_, [this](NodeIndex node) { return !context_.membership[node].is_up; });
  if (request_.spec().node_local()) return pending_nodes_.empty();
  const double now = context_.get_time_seconds();
  refuse_partial_listings();
  if (refusals_.empty()) {
    if (listings_.size() >= listing_count_min_ || (!listings_.empty() && now >= reply_time_ + kHedgeSeconds))
      return true;
    if (pending_nodes_.empty() || now >= hedge_time_) ask_next_node();
    return pending_nodes_.empty();
  }
  while (!unasked_nodes_.empty()) ask_next_node();
  return pending_nodes_.empty() ||
         (pending_nodes_.size() < reply_count_ && now >= reply_time_ + kHedgeSeconds);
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
  if (is_node_local) return std::nullopt;
  const auto& [first_address, first_listing] = *listings_.begin();
  for (const auto& [address, listing] : listings_) {
    if (!have_same_paths(first_listing, listing)) {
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
