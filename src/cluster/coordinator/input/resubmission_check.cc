#include "cluster/coordinator/input/resubmission_check.h"

#include <algorithm>
#include <ratio>

#include "base/s3_uri.h"
#include "cluster/job_status.h"
#include "input/hive/excluded_directories.h"

namespace roundtrip {
namespace {

// Half of kCoordinatorCallTimeout.
constexpr double kPendingReplySeconds = 5;

bool has_final_input(const Job& job) {
  return job.checkpoint.has_input() &&
         (job.record.phase() != PHASE_INGEST || !is_terminal_state(job.record.state()));
}

// Whether the node has started with an empty disk since it listed `input`.
bool has_lost_disk(const InputSnapshot& input, const Member& member) {
  const ListingDigest* digest = find_frozen_digest(input, member.get_address());
  return member.get_info().has_new_disk() &&
         (digest == nullptr || digest->incarnation() != member.get_info().incarnation());
}

[[noreturn]] void throw_inconclusive(const Job& job, std::string_view cause) {
  throw Error(ErrorCode::kUnavailable, "job '{}' exists, but its input cannot be compared now: {}",
              job.get_spec().name(), cause);
}

// The last resort if no earlier change token of these copies is known. A file has not been written since it
// was listed if its last status change is the write that set its modification time. Any other change that
// seems to precede the job proves nothing, because the coordinator's clock may have been ahead.
std::string find_recent_status_change(const Job& job, const InputListing& listing) {
  const int64_t submitted_ns = job.record.submitted_unix_ms() * (std::nano::den / std::milli::den);
  std::string_view unproven_path;
  for (const ListedFile& file : listing.files()) {
    const auto change_time_ns = static_cast<int64_t>(file.change_token());
    if (is_s3_uri(file.path()) || change_time_ns == file.modified_ns()) continue;
    if (change_time_ns > submitted_ns) return file.path() + " was rewritten or its attributes have changed";
    if (unproven_path.empty()) unproven_path = file.path();
  }
  if (unproven_path.empty()) return "";
  throw_inconclusive(job, fmt::format("no node has a record that tells whether {} was rewritten; `wait` "
                                      "follows the job without this comparison",
                                      unproven_path));
}

}  // namespace

std::unique_ptr<ResubmissionCheck> ResubmissionCheck::try_start(CoordinatorContext& context, const Job& job) {
  return has_final_input(job) ? std::make_unique<ResubmissionCheck>(context, job) : nullptr;
}

ResubmissionCheck::ResubmissionCheck(CoordinatorContext& context, const Job& job)
    : context_(context),
      job_id_(job.get_id()),
      round_(context, job.get_spec().input(),
             {.preferred_nodes = list_listing_nodes(job.checkpoint.input()),
              .has_only_directory_times = job.checkpoint.ingest().has_only_directory_times()}) {}

bool ResubmissionCheck::poll_completion() {
  const Job* job = context_.jobs.find_job_by_id(job_id_);
  if (job == nullptr || !has_final_input(*job)) return true;
  std::optional<std::string> difference;
  try {
    if (round_.poll_completion()) {
      difference = find_difference(*job);
    } else if (const std::optional<Error> stall = round_.find_stall()) {
      throw_inconclusive(*job, stall->what());
    }
  } catch (const Error& error) {
    failure_ = error.what();
  }
  if (!difference || difference->empty()) return difference.has_value();
  throw Error(ErrorCode::kInvalidInput,
              "job '{}' exists, but its input is no longer the same: {}; delete the job or use another name",
              job->get_spec().name(), *difference);
}

std::optional<ClientReply> ResubmissionCheck::find_inconclusive_reply(const ClientRequest& request) const {
  ClientReply reply;
  reply.set_input_check_failure(failure_);
  reply.set_is_input_check_pending(!request.waits_for_input_check() &&
                                   context_.get_time_seconds() >= start_time_ + kPendingReplySeconds);
  return !failure_.empty() || reply.is_input_check_pending() ? std::optional(reply) : std::nullopt;
}

std::optional<std::string> ResubmissionCheck::find_difference(const Job& job) {
  const std::optional<Error> error = round_.find_error();
  if (!error) return compare_listings(job);
  if (error->get_code() == ErrorCode::kInvalidInput) return error->what();
  if (error->get_code() != ErrorCode::kNotFound) throw_inconclusive(job, error->what());
  if (const std::string cause = round_.explain_unconfirmed_removal(job.checkpoint.input()); !cause.empty())
    throw_inconclusive(job, cause);
  return compare_shared_input(job.checkpoint.input(), {}).changed;
}

std::optional<std::string> ResubmissionCheck::compare_listings(const Job& job) {
  const InputSpec& spec = job.get_spec().input();
  const bool is_key_named = !spec.time_column().empty();
  const bool may_have_time_columns = !is_key_named && !job.checkpoint.ingest().has_only_directory_times();
  const bool has_time_columns = may_have_time_columns && job.checkpoint.has_ingest();
  std::optional<ExcludedDirectories> directories;  // built for the first difference
  const auto is_ignored = [&](std::string_view path) {
    if (has_time_columns) return false;
    if (!directories) directories.emplace(spec, job.checkpoint.input());
    if (!directories->contains_file(path)) return false;
    ignored_path_ = path;
    return true;
  };
  std::optional<std::string> difference = spec.node_local() ? find_node_local_difference(job, is_ignored)
                                                            : find_shared_difference(job, is_ignored);
  if (difference == "" && may_have_time_columns && !ignored_path_.empty())
    throw_inconclusive(job,
                       fmt::format("{} differs, and only the end of ingest shows whether the filter skips it",
                                   ignored_path_));
  return difference;
}

std::optional<std::string> ResubmissionCheck::find_node_local_difference(
    const Job& job, const IgnoredPathPredicate& is_ignored) {
  const InputSpec& spec = job.get_spec().input();
  const InputSnapshot& input = job.checkpoint.input();
  const auto& listings = round_.get_listings();
  const InputComparison comparison = compare_node_local_input(spec, input, listings, is_ignored);
  if (round_.request_hashes(comparison.hash_paths)) return std::nullopt;
  if (!comparison.difference.empty()) return comparison.difference;

  const Membership& membership = context_.membership;
  std::set<std::string_view> holders;
  for (const FrozenFile& file : input.files()) {
    for (const FileCopy& copy : file.copies()) holders.insert(copy.node());
  }
  const bool has_all_sizes = std::ranges::all_of(spec.manifest(), &ManifestEntry::has_size);
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    // With a manifest, the job itself needs another node only if that may have a newer copy of an entry
    // without a size, and has not been down for --dead-timeout.
    const bool is_awaited = !has_all_sizes && (membership[node].is_up || round_.is_recently_down(node));
    if (!spec.manifest().empty() && !is_awaited && !holders.contains(membership[node].get_address()))
      continue;
    if (const std::string cause = round_.explain_missing_listing(node); !cause.empty())
      throw_inconclusive(job, cause);
  }
  for (const FrozenFile* file : comparison.missing_files) {
    for (const FileCopy& copy : file->copies()) {
      // The input may be on another volume than the data directory.
      const bool has_other_files =
          listings.contains(copy.node()) && !listings.at(copy.node()).files().empty();
      if (has_other_files || !has_lost_disk(input, membership[membership.find_node(copy.node()).value()]))
        return fmt::format("{} on node {} was removed", copy.path(), copy.node());
    }
  }
  return "";
}

std::string ResubmissionCheck::find_shared_difference(const Job& job,
                                                      const IgnoredPathPredicate& is_ignored) const {
  const InputSnapshot& input = job.checkpoint.input();
  const auto& listings = round_.get_listings();
  std::string rewritten;
  for (const auto& [node, listing] : listings) {
    const SharedDifferences differences = compare_shared_input(input, listing, is_ignored);
    if (!differences.changed.empty()) return differences.changed;
    if (!differences.added.empty()) return differences.added;
    if (node == input.listing_node() && !differences.rewritten.empty()) return differences.rewritten;
    if (rewritten.empty()) rewritten = differences.rewritten;
  }
  // Synchronized copies on other machines have other change tokens, so there a mismatch is inconclusive.
  const std::vector<ListingDigest> digests = round_.list_digests();
  const auto contradiction = std::ranges::find_if(
      digests, [&](const ListingDigest& digest) { return contradicts_frozen_digest(input, digest); });
  // A digest covers the ignored files too.
  const bool is_contradicted = contradiction != digests.end() && ignored_path_.empty();
  if (!(is_contradicted && contradiction->node() == input.listing_node()) &&
      is_proven_unchanged(input, listings, digests, is_ignored)) {
    return "";
  }
  if (is_contradicted || (!rewritten.empty() && is_s3_uri(rewritten)))
    return rewritten.empty() ? "a file was rewritten on node " + contradiction->node() : rewritten;
  if (const std::string cause = round_.explain_missing_listings(list_listing_nodes(input));
      !cause.empty() && !rewritten.empty())
    throw_inconclusive(job, fmt::format("{}, and only it can tell whether {}", cause, rewritten));
  return find_recent_status_change(job, listings.begin()->second);
}

}  // namespace roundtrip
