#include "cluster/coordinator/input/listing_round.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <unordered_set>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/hash.h"
#include "base/s3_uri.h"
#include "cluster/coordinator/membership/node_order.h"
#include "cluster/memory_plan.h"
#include "input/checks/delivery/empty_files.h"
#include "input/listing/input_comparison.h"
#include "input/listing/listing.h"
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
// Of the nodes that lack files in one round, and of those that refuse the input.
constexpr size_t kRequiredDissenterCountMax = 4;
constexpr size_t kNamedNodeCountMax = 8;
constexpr size_t kRepetitionCountMax = 64;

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

// A collision of the hashes only keeps a further file.
std::function<bool(ListedFile&)> make_frozen_file_selector(const InputSnapshot& input) {
  std::unordered_set<uint64_t> hashes;
  for (const FrozenFile& file : input.files()) {
    for (const FileCopy& copy : file.copies()) hashes.insert(compute_checksum(as_bytes(copy.path())));
  }
  return [hashes = std::move(hashes)](const ListedFile& file) {
    return hashes.contains(compute_checksum(as_bytes(file.path())));
  };
}

void select_files(const std::function<bool(ListedFile&)>& select_file, InputListing& page) {
  InputListing selection;
  for (ListedFile& file : *page.mutable_files()) {
    if (select_file(file)) *selection.add_files() = std::move(file);
  }
  page.mutable_files()->Swap(selection.mutable_files());
}

auto find_longest_listing(const std::map<std::string, InputListing>& listings) {
  return std::ranges::max_element(listings, {}, [](const auto& entry) { return entry.second.files_size(); });
}

}  // namespace

ListingRound::ListingRound(CoordinatorContext& context, const InputSpec& spec, const ListingOptions& options)
    : context_(context),
      preferred_nodes_(options.preferred_nodes),
      skips_excluded_directories_(options.has_only_directory_times || !spec.time_column().empty()),
      first_listing_id_(options.listing_id),
      required_nodes_(options.required_nodes),
      listing_count_min_(select_listing_count(spec)),
      start_time_(context.get_time_seconds()) {
  *request_.mutable_spec() = spec;
  request_.mutable_spec()->clear_excluded_accounts();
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
  if (options.frozen_input != nullptr && !spec.node_local())
    select_file_ = make_frozen_file_selector(*options.frozen_input);
  ask_first_nodes([](NodeIndex) { return true; });
  if (requires_agreement() && listing_count_min_ > 1 && !unasked_nodes_.empty())
    digest_round_.emplace(context, request_, unasked_nodes_, first_listing_id_);
}

ListingRound::ListingRound(const ListingRound& first_round, const InputListing& candidate)
    : context_(first_round.context_),
      request_(first_round.request_),
      preferred_nodes_(first_round.preferred_nodes_),
      skips_excluded_directories_(first_round.skips_excluded_directories_),
      select_file_(make_later_file_selector(request_.spec(), candidate)),
      required_nodes_(first_round.required_nodes_),
      listing_count_min_(first_round.listing_count_min_),
      start_time_(context_.get_time_seconds()) {
  request_.set_requires_snapshot(false);
  // Another node may have had further files already, which this round would take for later ones.
  ask_first_nodes([&](NodeIndex node) { return first_round.has_answer(node); });
}

bool ListingRound::has_answer(NodeIndex node) const {
  return digests_.contains(node) || refusals_.contains(node);
}

bool ListingRound::has_answers_of_all_up_nodes() const {
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    const bool is_broken = faults_.contains(node) && !shows_changing_input(faults_.at(node));
    if (member.is_up && !member.record.is_decommissioned() && !has_answer(node) && !is_broken) return false;
  }
  return true;
}

void ListingRound::ask_first_nodes(const std::function<bool(NodeIndex)>& is_eligible) {
  const Membership& membership = context_.membership;
  for (NodeIndex node = membership.size(); node-- > 0;) {
    if (!membership[node].is_up) down_nodes_.insert(node);
    if (membership[node].is_up && !membership[node].record.is_decommissioned() && is_eligible(node))
      unasked_nodes_.push_back(node);
  }
  // Nodes that were set up together tend to have the same view.
  const std::vector<NodeIndex> spread_nodes =
      select_spread_nodes(membership, unasked_nodes_, kSharedListingCount);
  std::ranges::stable_sort(unasked_nodes_, {}, [&](NodeIndex node) {
    return std::tuple(
        required_nodes_.contains(node),
        preferred_nodes_.end() - std::ranges::find(preferred_nodes_, membership[node].get_address()),
        membership[node].is_usable(), std::ranges::count(spread_nodes, node));
  });
  while (!unasked_nodes_.empty() &&
         (pending_listings_.size() < listing_count_min_ || required_nodes_.contains(unasked_nodes_.back()))) {
    sampled_nodes_.insert(unasked_nodes_.back());
    ask_next_node();
  }
}

void ListingRound::ask_next_node() {
  if (unasked_nodes_.empty()) return;
  request_listing(unasked_nodes_.back(), first_listing_id_);
  unasked_nodes_.pop_back();
  const double now = context_.get_time_seconds();
  hedge_time_ = now + std::max(kHedgeSeconds, now - start_time_);
}

// Any node may have the only current copy. One node stands for all with the same digest. Returns whether it
// has asked any.
bool ListingRound::ask_nodes_with_other_digests() {
  std::set<uint64_t> known_hashes;
  for (const ListingDigest& digest : std::views::values(digests_))
    known_hashes.insert(digest.attribute_hash());
  for (const auto& [node, result] : digest_round_->get_results()) {
    if (std::ranges::count(unasked_nodes_, node) == 0) continue;
    if (result.attribute_hash ? !known_hashes.insert(*result.attribute_hash).second : !result.needs_listing)
      continue;
    if (differing_nodes_.size() < kRequiredDissenterCountMax)
      (result.attribute_hash ? required_nodes_ : sampled_nodes_).insert(node);
    differing_nodes_.insert(node);
    std::erase(unasked_nodes_, node);
    request_listing(node, std::nullopt);
  }
  digest_round_.reset();
  return !differing_nodes_.empty();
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
          if (is_refusal) reply_hashes_.insert(compute_checksum(as_bytes(std::string_view(error->what()))));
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
  const int page_file_count = page.files_size();
  if (select_file_) select_files(select_file_, page);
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
    conflict_ = make_conflict(find_unmatched_path(get_comparison_spec(), original->second, page),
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
  pending.file_count += page_file_count;
  for (ListedFile& file : *page.mutable_files()) {
    if (!is_shared && hash_paths_[member.get_address()].empty()) limit_check_.add_path(file.path());
    if (limit_check_.fits_memory() && !is_duplicate) *pending.listing.add_files() = std::move(file);
  }
  if (page.is_incomplete() && (!is_duplicate || pending.is_compared)) {
    ListInputRequest request;
    request.set_first_file_index(pending.file_count);
    return send_request(node, std::move(request));
  }
  reply_hashes_.insert(page.digest().version_hash());
  ListingDigest& digest = digests_[node] = page.digest();
  digest.set_node(member.get_address());
  digest.set_incarnation(member.get_info().incarnation());
  if (!is_duplicate) listings_[member.get_address()] = std::move(pending.listing);
  pending_listings_.erase(node);
}

void ListingRound::refuse_partial_listings() {
  if (listings_.size() <= 1) return;
  const auto& [longest_address, longest] = *find_longest_listing(listings_);
  std::erase_if(listings_, [&](const auto& entry) {
    const InputListing& listing = entry.second;
    if (listing.files_size() == longest.files_size() || !has_all_paths(longest, listing)) return false;
    const MissingPath missing = find_missing_file(get_comparison_spec(), longest, listing);
    if (!conflict_)
      conflict_ = make_conflict(find_unmatched_path(get_comparison_spec(), longest, listing), longest_address,
                                entry.first);
    if (!missing_file_conflict_ &&
        !(missing.is_whole_directory && tolerates_missing_directories(request_.spec())))
      missing_file_conflict_ = make_conflict(missing.path, longest_address, entry.first);
    if (requires_agreement() && !missing.path.empty() &&
        incomplete_listing_count_ < kRequiredDissenterCountMax)
      required_nodes_.insert(context_.membership.find_or_add_node(entry.first));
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
  if (is_confirmed_) return true;
  if (!candidate_error_) {
    if (!poll_listings()) return false;
    if (fatal_error_ || listings_.empty() || !requires_agreement()) return true;
    if (repeat_changing_listings()) return false;
    if (digest_round_ && !unasked_nodes_.empty()) {
      // A digest takes half the work of a listing. A much slower node is skipped, as a paused one is.
      const double deadline = reply_time_ + (reply_time_ - start_time_) + kHedgeSeconds;
      if (context_.get_time_seconds() < deadline && !digest_round_->poll_completion()) return false;
      if (ask_nodes_with_other_digests()) return false;
    }
    require_disagreeing_nodes();
    if (!select_candidate()) return true;
  }
  const auto& [address, candidate] = *listings_.begin();
  if (!confirmation_) confirmation_.reset(new ListingRound(*this, candidate));
  if (!confirmation_->poll_listings()) return false;
  if (confirmation_->find_error()) return true;
  const InputListing& later = find_longest_listing(confirmation_->listings_)->second;
  // Only the candidate's node tells a file that has changed from one of which it has an outdated version.
  const bool has_node_answered =
      confirmation_->digests_.contains(context_.membership.find_or_add_node(address));
  if (find_missing_file(get_comparison_spec(), candidate, later).path.empty() &&
      find_unmatched_path(has_node_answered ? request_.spec() : get_comparison_spec(), candidate, later)
          .empty())
    accept_confirmation();
  return true;
}

// One node has listed the input between two changes, so the others probably can too. They take turns, because
// simultaneous listings of one file system are slower, and so see more changes.
bool ListingRound::repeat_changing_listings() {
  if (repetition_count_ == kRepetitionCountMax) return false;
  const bool is_outnumbered = is_outnumbered_by_faults(count_listing_nodes());
  std::vector<NodeIndex> nodes;
  for (const auto& [node, fault] : faults_) {
    if ((is_outnumbered || required_nodes_.contains(node)) && shows_change_during_listing(fault))
      nodes.push_back(node);
  }
  if (nodes.empty()) return false;
  const NodeIndex node = nodes[repetition_count_++ % nodes.size()];
  faults_.erase(node);
  --reply_count_;
  request_listing(node, std::nullopt);
  return true;
}

// Only such a node may have the current copy. Its view differs from none while no node can list the input, as
// during a delivery, and all nodes see the same objects of S3.
void ListingRound::require_nodes_with_changing_input() {
  if (listings_.empty() || !requires_agreement() || listing_count_min_ == 1) return;
  for (const auto& [node, fault] : faults_) {
    if (sampled_nodes_.contains(node) && shows_changing_input(fault)) required_nodes_.insert(node);
  }
}

// A few nodes stand for each side. refuse_partial_listings has added those of the partial listings.
void ListingRound::require_disagreeing_nodes() {
  const std::map<NodeIndex, Error> objections = list_objections();
  if (objections.empty() && incomplete_listing_count_ == 0 && !find_listing_conflict()) return;
  for (const NodeIndex node : std::views::keys(objections) | std::views::take(kRequiredDissenterCountMax))
    required_nodes_.insert(node);
  for (const std::string& address : std::views::keys(listings_))
    required_nodes_.insert(context_.membership.find_or_add_node(address));
}

// The confirmation ignores all further files, so no node may have had one in this round. A refusal, a fault
// or an unfinished listing may hide such a file.
bool ListingRound::select_candidate() {
  std::optional<Error> error = find_error();
  if (!error || !(incomplete_listing_count_ > 0 || find_listing_conflict()) || !list_objections().empty() ||
      is_outnumbered_by_faults(count_listing_nodes()) || !pending_listings_.empty() ||
      lacks_required_answer())
    return false;
  const auto longest = find_longest_listing(listings_);
  for (const InputListing& listing : std::views::values(listings_)) {
    if (!find_missing_file(get_comparison_spec(), listing, longest->second).path.empty()) return false;
  }
  std::erase_if(listings_, [&](const auto& entry) { return entry.first != longest->first; });
  candidate_error_ = std::move(error);
  return true;
}

void ListingRound::accept_confirmation() {
  is_confirmed_ = true;
  // Any other digest may be of other versions than the candidate has.
  std::erase_if(digests_, [this](const auto& entry) {
    const uint64_t version_hash = entry.second.version_hash();
    const auto later = confirmation_->digests_.find(entry.first);
    return version_hash != listings_.begin()->second.digest().version_hash() &&
           (later == confirmation_->digests_.end() || later->second.version_hash() != version_hash);
  });
  confirmation_.reset();
}

bool ListingRound::has_lagging_nodes() const {
  return confirmation_ && confirmation_->incomplete_listing_count_ > 0 && !confirmation_->fatal_error_ &&
         !confirmation_->listings_.empty() && confirmation_->find_error() &&
         !confirmation_->find_listing_conflict() && confirmation_->list_objections().empty() &&
         find_unmatched_path(get_comparison_spec(), find_longest_listing(confirmation_->listings_)->second,
                             listings_.begin()->second)
             .empty();
}

bool ListingRound::poll_listings() {
  if (fatal_error_) return true;
  std::erase_if(pending_listings_, [this](const auto& entry) {
    if (context_.membership[entry.first].is_up) return false;
    down_nodes_.insert(entry.first);
    return true;
  });
  if (request_.spec().node_local()) return pending_listings_.empty();
  refuse_partial_listings();
  require_nodes_with_changing_input();
  const auto is_pending = [this](NodeIndex node) { return pending_listings_.contains(node); };
  if (refusals_.empty() && digests_.size() >= listing_count_min_ &&
      std::ranges::none_of(required_nodes_, is_pending) && std::ranges::none_of(differing_nodes_, is_pending))
    return true;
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
  if (has_answer(node) || member.record.is_decommissioned()) return "";
  if (const auto fault = faults_.find(node); fault != faults_.end())
    return fmt::format("node {} cannot list its files: {}", member.get_address(), fault->second.what());
  return fmt::format("node {} {}", member.get_address(),
                     member.is_up ? "has not listed its files" : "is down");
}

std::string ListingRound::explain_missing_listings(std::span<const std::string> addresses) const {
  for (const std::string& address : addresses) {
    const std::optional<NodeIndex> node = context_.membership.find_node(address);
    if (std::string cause = node ? explain_missing_listing(*node) : ""; !cause.empty()) return cause;
  }
  return "";
}

std::string ListingRound::explain_unconfirmed_removal(const InputSnapshot& input) const {
  const std::vector<std::string> addresses = list_listing_nodes(input);
  const bool is_confirmed = std::ranges::all_of(request_.spec().paths(), is_s3_uri) ||
                            std::ranges::any_of(addresses, [this](const std::string& address) {
                              const std::optional<NodeIndex> node = context_.membership.find_node(address);
                              return node && has_answer(*node);
                            });
  return is_confirmed ? "" : explain_missing_listings(addresses);
}

std::optional<Error> ListingRound::find_stall() const {
  if (confirmation_) return confirmation_->find_stall();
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
  if (is_confirmed_) return std::nullopt;
  if (candidate_error_) return has_lagging_nodes() ? confirmation_->find_error() : candidate_error_;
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

const InputSpec& ListingRound::get_comparison_spec() const {
  return skips_excluded_directories_ ? request_.spec() : InputSpec::default_instance();
}

std::optional<Error> ListingRound::find_listing_conflict() const {
  if (conflict_) return conflict_;
  const InputSpec& spec = get_comparison_spec();
  const auto& [first_address, first_listing] = *listings_.begin();
  for (const auto& [address, listing] : listings_ | std::views::drop(1)) {
    if (auto error = make_conflict(find_unmatched_path(spec, first_listing, listing), address, first_address))
      return error;
    if (auto error = make_conflict(find_unmatched_path(spec, listing, first_listing), first_address, address))
      return error;
  }
  return std::nullopt;
}

std::map<NodeIndex, Error> ListingRound::list_objections() const {
  std::map<NodeIndex, Error> objections = refusals_;
  std::erase_if(objections, [&](const auto& entry) {
    return is_covered_access_failure(request_.spec(), listings_.begin()->second, entry.second);
  });
  return objections;
}

size_t ListingRound::count_listing_nodes() const {
  return digests_.size() + equivalent_listing_count_ + incomplete_listing_count_;
}

bool ListingRound::is_recently_down(NodeIndex node) const {
  const Member& member = context_.membership[node];
  if (member.record.is_decommissioned() || has_answer(node)) return false;
  if (member.is_up) return down_nodes_.contains(node);
  // A node with a disk fault never stops sending heartbeats.
  const double down_time = member.disk_fault.empty() ? member.unreachable_time.value_or(member.heartbeat_time)
                                                     : member.disk_fault_time;
  return context_.get_time_seconds() < down_time + context_.environment.get_dead_timeout_seconds();
}

bool ListingRound::sees_changing_input(NodeIndex node) const {
  return faults_.contains(node) && shows_changing_input(faults_.at(node));
}

// The nodes whose view is unknown, with the cause. A listing that is pending at the end of the round hangs.
std::map<NodeIndex, Error> ListingRound::list_silent_nodes() const {
  std::map<NodeIndex, Error> nodes = faults_;
  for (const auto& [node, pending] : pending_listings_)
    nodes.emplace(
        node, Error(ErrorCode::kUnavailable, "the listing makes no progress at {:?}", pending.current_path));
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    if (is_recently_down(node))
      nodes.emplace(node, Error(ErrorCode::kUnavailable, "nothing, and is awaited for --dead-timeout"));
  }
  return nodes;
}

bool ListingRound::lacks_required_answer() const {
  const std::map<NodeIndex, Error> silent_nodes = list_silent_nodes();
  return std::ranges::any_of(required_nodes_, [&](NodeIndex node) { return silent_nodes.contains(node); });
}

bool ListingRound::is_outnumbered_by_faults(size_t node_count) const {
  return node_count < listing_count_min_ && node_count < list_silent_nodes().size();
}

std::optional<Error> ListingRound::find_disagreement() const {
  if (missing_file_conflict_) return missing_file_conflict_;
  if (std::optional<Error> conflict = find_listing_conflict()) return conflict;
  if (const auto objections = list_objections(); !objections.empty())
    return make_disagreement(ErrorCode::kConflict, objections);

  const size_t agreeing_count = digests_.size() + equivalent_listing_count_;
  if (refusals_.size() > equivalent_listing_count_ &&
      agreeing_count < std::max(kAgreeingNodeCountMin, incomplete_listing_count_)) {
    // A node that has not answered may yet confirm the listing.
    const bool is_final =
        faults_.empty() && pending_listings_.empty() && context_.membership.list_down_addresses().empty();
    return make_disagreement(is_final ? ErrorCode::kConflict : ErrorCode::kUnavailable, refusals_);
  }
  // The listing may lack the very mount that fails on the others, or precede the delivery that they await.
  const bool is_outnumbered = is_outnumbered_by_faults(agreeing_count);
  if (!is_outnumbered && !lacks_required_answer()) return std::nullopt;
  std::map<NodeIndex, Error> silent_nodes = list_silent_nodes();
  std::erase_if(silent_nodes,
                [&](const auto& entry) { return !is_outnumbered && !required_nodes_.contains(entry.first); });
  return make_disagreement(ErrorCode::kUnavailable, silent_nodes);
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
