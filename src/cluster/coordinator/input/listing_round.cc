#include "cluster/coordinator/input/listing_round.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/catch_error.h"
#include "base/s3_uri.h"
#include "cluster/memory_plan.h"
#include "input/checks/delivery/empty_files.h"
#include "input/listing/listing_agreement.h"
#include "input/listing/listing_service.h"

namespace roundtrip {
namespace {

// A mount can hang on one node. Another node is asked for shared input after this time without progress, then
// at doubling intervals, and a minority without progress is awaited this long.
constexpr double kHedgeSeconds = 2;
constexpr size_t kSharedListingCount = 8;
// Files that only one node finds may be left in its cache or its copy.
constexpr size_t kAgreeingNodeCountMin = 2;
constexpr size_t kNamedNodeCountMax = 8;

// Both listings are in path order.
bool has_all_paths(const InputListing& listing, const InputListing& other) {
  return std::ranges::includes(listing.files(), other.files(), {}, &ListedFile::path, &ListedFile::path);
}

// Nothing if `path` is empty.
std::optional<Error> make_conflict(const std::string& path, const std::string& address,
                                   const std::string& other_address) {
  if (path.empty()) return std::nullopt;
  return Error(ErrorCode::kConflict,
               "nodes {} and {} list different input files: the first has {}, which the second lacks or has "
               "with another size or modification time (if each machine has its own files, submit with "
               "--node-local)",
               address, other_address, path);
}

std::string format_nodes(const Membership& membership, const std::ranges::sized_range auto& nodes) {
  std::vector<std::string> addresses;
  for (const NodeIndex node : nodes | std::views::take(kNamedNodeCountMax))
    addresses.push_back(membership[node].get_address());
  if (nodes.size() > addresses.size()) addresses.emplace_back("...");
  return fmt::format("{} {}", nodes.size() == 1 ? "node" : "nodes", fmt::join(addresses, ", "));
}

size_t select_listing_count(const InputSpec& spec) {
  if (spec.node_local()) return SIZE_MAX;
  return std::ranges::all_of(spec.paths(), is_s3_uri) ? 1 : kSharedListingCount;
}

}  // namespace

ListingRound::ListingRound(CoordinatorContext& context, const InputSpec& spec, const ListingOptions& options)
    : context_(context),
      first_listing_id_(options.listing_id),
      listing_count_min_(select_listing_count(spec)),
      start_time_(context.get_time_seconds()) {
  *request_.mutable_spec() = spec;
  request_.mutable_spec()->clear_excluded_accounts();
  if (!spec.manifest().empty()) request_.mutable_spec()->set_expect_files(spec.manifest_size());
  reduce_manifest(*request_.mutable_spec());
  request_.set_hashed_bytes_max(options.hashed_bytes_max);
  request_.set_requires_snapshot(options.requires_snapshot);
  request_.set_accepts_unfinished_delivery(options.accepts_unfinished_delivery);
  const Membership& membership = context.membership;
  if (const auto self = membership.find_node(context.term.node()); self && options.checks_memory) {
    const uint64_t memory_bytes = membership[*self].get_info().memory_bytes();
    limit_check_ = InputLimitCheck(memory_bytes);
    request_.set_coordinator_memory_bytes(memory_bytes);
  }
  for (NodeIndex node = membership.size(); node-- > 0;) {
    if (membership[node].is_up && !membership[node].record.is_decommissioned())
      unasked_nodes_.push_back(node);
  }
  std::ranges::stable_sort(unasked_nodes_, {}, [&](NodeIndex node) {
    const auto& preferred = options.preferred_nodes;
    return std::pair(preferred.end() - std::ranges::find(preferred, membership[node].get_address()),
                     membership[node].is_usable());
  });
  while (!unasked_nodes_.empty() && pending_listings_.size() < listing_count_min_) ask_next_node();
}

void ListingRound::ask_next_node() {
  if (unasked_nodes_.empty()) return;
  request_listing(unasked_nodes_.back(), first_listing_id_);
  unasked_nodes_.pop_back();
  const double now = context_.get_time_seconds();
  hedge_time_ = now + std::max(kHedgeSeconds, now - start_time_);
}

void ListingRound::request_listing(NodeIndex node, std::optional<uint64_t> listing_id) {
  const std::string& address = context_.membership[node].get_address();
  ListInputRequest request = request_;
  for (const std::string& path : hash_paths_[address]) request.add_hash_paths(path);
  if (request.ByteSizeLong() > request_.ByteSizeLong() + kListingPageBytes) {
    request.clear_hash_paths();
    request.set_hashed_bytes_max(UINT64_MAX);
  }
  request.set_reader_bytes_max(get_work_memory_bytes(context_.membership[node].get_info().memory_bytes()));
  listings_.erase(address);
  digests_.erase(node);
  pending_listings_[node] = {.id = listing_id ? *listing_id : context_.environment.generate_random_id(),
                             .progress_time = context_.get_time_seconds()};
  send_request(node, std::move(request));
}

void ListingRound::send_request(NodeIndex node, ListInputRequest request) {
  const uint64_t id = pending_listings_.at(node).id;
  request.set_listing_id(id);
  NodeCommand command;
  *command.mutable_list_input() = std::move(request);
  context_.send_command(
      node, std::move(command), kLongCommandTimeoutSeconds,
      guard_.wrap_callback([this, node, id](const std::optional<Error>& error, CommandReply reply) {
        const auto entry = pending_listings_.find(node);
        if (entry == pending_listings_.end() || entry->second.id != id || fatal_error_) return;
        if (!error) {
          fatal_error_ = catch_error([&] { accept_page(node, std::move(*reply.mutable_listing())); });
        } else {
          const ErrorCode code = error->get_code();
          const bool is_refusal = code == ErrorCode::kInvalidInput || code == ErrorCode::kNotFound;
          (is_refusal ? refusals_ : faults_).emplace(node, *error);
          pending_listings_.erase(entry);
        }
        if (pending_listings_.contains(node)) return;
        reply_time_ = context_.get_time_seconds();
        ++reply_count_;
      }));
}

// The coordinator's memory holds one of several long listings with the same paths. The other nodes keep
// theirs until that one is complete.
void ListingRound::accept_page(NodeIndex node, InputListing page) {
  if (!page.fatal_error().empty()) throw Error(ErrorCode::kInvalidInput, "{}", page.fatal_error());
  const Member& member = context_.membership[node];
  PendingListing& pending = pending_listings_.at(node);
  if (pending.listing.has_digest() &&
      page.digest().version_hash() != pending.listing.digest().version_hash()) {
    // A late request of an earlier coordinator has started the listing again.
    return request_listing(node, std::nullopt);
  }
  pending.progress_time = context_.get_time_seconds() - page.idle_seconds();
  progress_time_ = std::max(progress_time_, pending.progress_time);
  pending.current_path = page.current_path();
  const bool is_shared = !request_.spec().node_local();
  const auto has_same_paths = [&](const InputListing& other) {
    return is_shared && page.has_digest() && other.has_digest() && &other != &pending.listing &&
           other.digest().path_hash() == page.digest().path_hash();
  };
  const auto original =
      std::ranges::find_if(listings_, [&](const auto& entry) { return has_same_paths(entry.second); });
  // The stored listing has been refused as partial since the previous page.
  if (pending.is_compared && original == listings_.end()) return request_listing(node, std::nullopt);
  const bool is_duplicate = original != listings_.end() && (page.is_incomplete() || pending.is_compared ||
                                                            listings_.size() >= kSharedListingCount);
  // Synchronized copies have other version hashes, so only their pages show whether the files are equal.
  pending.is_compared = is_duplicate && requires_agreement() && !conflict_ &&
                        page.digest().version_hash() != original->second.digest().version_hash();
  if (pending.is_compared) {
    conflict_ = make_conflict(find_unmatched_path(request_.spec(), original->second, page),
                              member.get_address(), original->first);
  }
  if (page.is_incomplete() && !is_duplicate &&
      std::ranges::any_of(std::views::values(pending_listings_), has_same_paths, &PendingListing::listing)) {
    ListInputRequest request;
    request.set_omits_files(true);
    return send_request(node, std::move(request));
  }

  if (page.has_digest()) *pending.listing.mutable_digest() = page.digest();
  limit_check_.add_paths(page.omitted_file_count(), page.omitted_path_bytes());
  if (page.omitted_file_count() > 0 && limit_check_.fits_memory())
    throw Error(ErrorCode::kUnavailable, "the input was listed for a coordinator with less memory");
  for (ListedFile& file : *page.mutable_files()) {
    if (!is_shared && hash_paths_[member.get_address()].empty()) limit_check_.add_path(file.path());
    ++pending.file_count;
    if (limit_check_.fits_memory() && !is_duplicate) *pending.listing.add_files() = std::move(file);
  }
  if (page.is_incomplete() && (!is_duplicate || pending.is_compared)) {
    ListInputRequest request;
    request.set_first_file_index(pending.file_count);
    return send_request(node, std::move(request));
  }
  ListingDigest& digest = digests_[node] = page.digest();
  digest.set_node(member.get_address());
  digest.set_incarnation(member.get_info().incarnation());
  if (!is_duplicate) listings_[member.get_address()] = std::move(pending.listing);
  pending_listings_.erase(node);
}

void ListingRound::refuse_partial_listings() {
  if (listings_.size() <= 1) return;
  const auto& [longest_address, longest] =
      *std::ranges::max_element(listings_, {}, [](const auto& entry) { return entry.second.files_size(); });
  std::erase_if(listings_, [&](const auto& entry) {
    const InputListing& listing = entry.second;
    if (listing.files_size() == longest.files_size() || !has_all_paths(longest, listing)) return false;
    const MissingPath missing = find_missing_file(request_.spec(), longest, listing);
    if (!conflict_) {
      conflict_ = make_conflict(missing.path.empty() || missing.is_whole_directory
                                    ? find_unmatched_path(request_.spec(), longest, listing)
                                    : missing.path,
                                longest_address, entry.first);
    }
    const size_t node_count = std::erase_if(digests_, [&](const auto& digest_entry) {
      const auto& [node, digest] = digest_entry;
      if (digest.path_hash() != listing.digest().path_hash()) return false;
      refusals_.emplace(node,
                        Error(ErrorCode::kNotFound, "only {} of {} input files exist{}", listing.files_size(),
                              longest.files_size(), missing.path.empty() ? "" : ", and not " + missing.path));
      return true;
    });
    if (missing.path.empty()) {
      equivalent_listing_count_ += node_count;
    } else {
      // Earlier listings may have been equivalent to this one.
      incomplete_listing_count_ += node_count + std::exchange(equivalent_listing_count_, 0);
    }
    return true;
  });
}

bool ListingRound::poll_completion() {
  if (fatal_error_) return true;
  std::erase_if(pending_listings_,
                [this](const auto& entry) { return !context_.membership[entry.first].is_up; });
  if (request_.spec().node_local()) return pending_listings_.empty();
  refuse_partial_listings();
  if (refusals_.empty() && digests_.size() >= listing_count_min_) return true;
  // A node without the mount answers first, so a node that still lists may have more files.
  const double now = context_.get_time_seconds();
  const bool has_progress =
      std::ranges::any_of(std::views::values(pending_listings_),
                          [&](const auto& pending) { return now < pending.progress_time + kHedgeSeconds; });
  const bool is_minority_idle =
      !has_progress && pending_listings_.size() < reply_count_ && now >= reply_time_ + kHedgeSeconds;
  if (refusals_.empty()) {
    if (!listings_.empty() && is_minority_idle) return true;
    if (pending_listings_.empty() || (!has_progress && now >= hedge_time_)) ask_next_node();
    return pending_listings_.empty();
  }
  if (unasked_nodes_.empty()) return pending_listings_.empty() || is_minority_idle;
  while (!unasked_nodes_.empty()) ask_next_node();
  return false;
}

std::vector<ListingDigest> ListingRound::list_digests() const {
  const auto digests = std::views::values(digests_);
  return {digests.begin(), digests.end()};
}

std::string ListingRound::explain_missing_listing(NodeIndex node) const {
  const Member& member = context_.membership[node];
  if (digests_.contains(node) || refusals_.contains(node) || member.record.is_decommissioned()) return "";
  if (const auto fault = faults_.find(node); fault != faults_.end())
    return fmt::format("node {} cannot list its files: {}", member.get_address(), fault->second.what());
  return fmt::format("node {} {}", member.get_address(),
                     member.is_up ? "has not listed its files" : "is down");
}

std::optional<Error> ListingRound::find_stall() const {
  const auto latest = std::ranges::max_element(pending_listings_, {},
                                               [](const auto& entry) { return entry.second.progress_time; });
  if (latest == pending_listings_.end() ||
      context_.get_time_seconds() < latest->second.progress_time + kListingIdleSecondsMax + kHedgeSeconds) {
    return std::nullopt;
  }
  return Error(ErrorCode::kUnavailable, "the listing on node {} has made no progress for over {} s at {:?}",
               context_.membership[latest->first].get_address(), kListingIdleSecondsMax,
               latest->second.current_path);
}

bool ListingRound::request_hashes(const std::map<std::string, std::vector<std::string>>& hash_paths) {
  bool is_reopened = false;
  for (const auto& [address, paths] : hash_paths) {
    std::set<std::string>& all_paths = hash_paths_[address];
    const size_t previous_count = all_paths.size();
    all_paths.insert(paths.begin(), paths.end());
    if (all_paths.size() == previous_count) continue;
    request_listing(context_.membership.find_or_add_node(address), std::nullopt);
    is_reopened = true;
  }
  return is_reopened;
}

std::optional<Error> ListingRound::find_error() const {
  if (fatal_error_) return fatal_error_;
  if (std::optional<Error> error = catch_error([this] { limit_check_.check_memory(); })) return error;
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
                 faults_.empty() ? "no node could list the input" : faults_.begin()->second.what());
  }
  return requires_agreement() ? find_disagreement() : std::nullopt;
}

bool ListingRound::requires_agreement() const {
  return !request_.spec().node_local() && !request_.accepts_unfinished_delivery();
}

std::optional<Error> ListingRound::find_disagreement() const {
  if (conflict_) return conflict_;
  const InputSpec& spec = request_.spec();
  const auto& [first_address, first_listing] = *listings_.begin();
  for (const auto& [address, listing] : listings_ | std::views::drop(1)) {
    if (auto error = make_conflict(find_unmatched_path(spec, first_listing, listing), address, first_address))
      return error;
    if (auto error = make_conflict(find_unmatched_path(spec, listing, first_listing), first_address, address))
      return error;
  }
  std::map<NodeIndex, Error> objections = refusals_;
  std::erase_if(objections, [&](const auto& entry) {
    return is_covered_access_failure(spec, first_listing, entry.second);
  });
  if (!objections.empty()) return make_disagreement(ErrorCode::kConflict, objections);

  const size_t agreeing_count = digests_.size() + equivalent_listing_count_;
  if (refusals_.size() > equivalent_listing_count_ &&
      agreeing_count < std::max(kAgreeingNodeCountMin, incomplete_listing_count_)) {
    // A node that has not answered may yet confirm the listing.
    const bool is_final =
        faults_.empty() && pending_listings_.empty() && context_.membership.list_down_addresses().empty();
    return make_disagreement(is_final ? ErrorCode::kConflict : ErrorCode::kUnavailable, refusals_);
  }
  // The listing may lack the very mount that fails on the others, or precede the delivery that they await.
  if (agreeing_count < std::min(faults_.size(), listing_count_min_))
    return make_disagreement(ErrorCode::kUnavailable, faults_);
  return std::nullopt;
}

Error ListingRound::make_disagreement(ErrorCode code, const std::map<NodeIndex, Error>& failures) const {
  const Membership& membership = context_.membership;
  const auto& [node, failure] = *failures.begin();
  return Error(code,
               "the input can be listed on {}, but not on {}; node {} reports: {} (every node must see the "
               "same files, unless the job has --node-local)",
               format_nodes(membership, std::views::keys(digests_)),
               format_nodes(membership, std::views::keys(failures)), membership[node].get_address(),
               failure.what());
}

}  // namespace roundtrip
