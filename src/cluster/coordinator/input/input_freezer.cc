#include "cluster/coordinator/input/input_freezer.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/coordinator/pipeline/shuffle_connections.h"
#include "input/checks/check_table.h"
#include "input/checks/delivery/delivery_check.h"
#include "input/listing/freeze.h"

namespace roundtrip {
namespace {

constexpr double kRetrySeconds = 1;
// An NFS client caches a directory's attributes for up to 60 s by default.
constexpr double kConflictTimeoutSeconds = 60;
// A round may outlast --dead-timeout, so a node that has missed two of them may have been up nearly all the
// time.
constexpr unsigned kFailedRoundCountMin = 5;
// Only its content hash identifies a node-local file that was restored or rewritten, so every file gets one.
constexpr uint64_t kHashedBytesMax = UINT64_MAX;

}  // namespace

void commit_frozen_input(CoordinatorContext& context, Job& job, InputSnapshot input,
                         const ListingRound& round) {
  for (ListingDigest& digest : round.list_digests()) *input.add_listing_digests() = std::move(digest);
  job.record.clear_required_listing_nodes();
  JobCheckpoint part;
  *part.mutable_input() = std::move(input);
  context.jobs.commit_checkpoint(job, part, PHASE_INGEST);
}

bool InputFreezer::advance_step() {
  if (context_.get_time_seconds() < retry_time_) return false;
  if (refused_input_bytes_ > 0 && !check_metadata_space(refused_input_bytes_)) return false;
  if (!round_) {
    ListingOptions options{
        .hashed_bytes_max = kHashedBytesMax, .requires_snapshot = true, .checks_memory = true};
    for (const std::string& address : job_.record.required_listing_nodes()) {
      if (const auto node = context_.membership.find_node(address)) options.required_nodes.insert(*node);
    }
    // A listing may take longer than a coordinator's term, so the next coordinator continues it. It began
    // after the job was last queued.
    if (retry_time_ == 0)
      options.listing_id = compute_checksum(as_bytes(job_.get_id()), job_.record.state_sequence());
    round_.emplace(context_, job_.get_spec().input(), options);
    if (retry_time_ == 0 && job_.get_spec().input().node_local()) open_shuffle_connections(context_);
  }
  if (round_->poll_completion()) return finish_round(*round_);
  store_required_nodes(*round_);
  if (const std::optional<Error> stall = round_->find_stall())
    job_.stall = make_node_stall(context_.membership, stall->get_code(), stall->what());
  return false;
}

bool InputFreezer::finish_round(ListingRound& round) {
  const std::optional<Error> error = round.find_error();
  store_required_nodes(round);
  std::erase_if(failure_by_node_, [&](const auto& entry) {
    return round.explain_missing_listing(entry.first).empty() || round.sees_changing_input(entry.first);
  });
  const bool is_conflict = error && error->get_code() == ErrorCode::kConflict;
  // A job that states its files waits for them without a timeout.
  const InputSpec& spec = job_.get_spec().input();
  const bool awaits_delivery =
      (spec.expect_files() > 0 || !spec.manifest().empty()) && round.has_lagging_nodes();
  if (!is_conflict || awaits_delivery) conflict_reply_hashes_.clear();
  if (error) {
    if (is_conflict ? !awaits_delivery && has_conflict_timed_out(round)
                    : error->get_code() != ErrorCode::kUnavailable)
      throw Error(ErrorCode::kInvalidInput, "{}", error->what());
    schedule_retry(error->what());
    return false;
  }
  if (spec.node_local() && spec.manifest().empty() && is_check_enabled(spec, InputCheck::kFileInTransit)) {
    std::map<std::string, std::string> data_directories;
    for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
      const Member& member = context_.membership[node];
      data_directories[member.get_address()] = member.get_info().data_directory();
    }
    if (std::string reason = describe_unfinished_part(round.get_listings(), data_directories);
        !reason.empty()) {
      // Part 0 may be on the node whose listing is missing.
      if (const std::string gap = describe_missing_listing(round); !gap.empty())
        reason = "waiting for input: " + gap;
      schedule_retry(std::move(reason));
      return false;
    }
  }
  FreezeOutcome outcome = freeze_input(job_.get_spec().input(), round.get_listings());
  if (const std::string gap = describe_missing_listing(round); !gap.empty() && outcome.hash_paths.empty()) {
    // Only a manifest tells a missing file from a surplus one, such as the outdated copy of another.
    if (!outcome.input) {
      outcome.wait_reason += "; " + gap;
    } else if (job_.get_spec().input().manifest().empty()) {
      outcome = {.wait_reason = fmt::format(
                     "waiting for input: {}; --expect-files needs the listing of every node, so repair or "
                     "decommission that node, or submit with --manifest",
                     gap)};
    } else if (const std::string cause = describe_awaited_listing(round); !cause.empty()) {
      outcome = {
          .wait_reason = fmt::format(
              "waiting for input: {}; a --manifest without sizes cannot tell an outdated copy from the "
              "current file, so the job awaits that node until it has failed for --dead-timeout",
              cause)};
    }
  }
  if (outcome.input) {
    if (!check_metadata_space(outcome.input->ByteSizeLong())) return false;
    commit_frozen_input(context_, job_, *std::move(outcome.input), round);
    return true;
  }
  if (!round.request_hashes(outcome.hash_paths)) {
    schedule_retry(outcome.wait_reason.empty() ? "the input files changed while they were listed"
                                               : outcome.wait_reason);
  }
  return false;
}

void InputFreezer::store_required_nodes(const ListingRound& round) {
  auto& addresses = *job_.record.mutable_required_listing_nodes();
  const int previous_count = addresses.size();
  for (const NodeIndex node : round.get_required_nodes()) {
    const std::string& address = context_.membership[node].get_address();
    if (std::ranges::find(addresses, address) == addresses.end()) *addresses.Add() = address;
  }
  if (addresses.size() > previous_count) context_.jobs.commit_required_listing_nodes(job_);
}

bool InputFreezer::check_metadata_space(uint64_t input_bytes) {
  const std::optional<Error> error = context_.jobs.find_growth_shortage(input_bytes);
  if (!error) {
    if (std::exchange(refused_input_bytes_, 0) > 0) job_.stall.reset();
    return true;
  }
  refused_input_bytes_ = input_bytes;
  job_.stall = Stall{.code = error->get_code(),
                     .reason = fmt::format("cannot store the list of input files: {}", error->what())};
  round_.reset();
  retry_time_ = context_.get_time_seconds() + kRetrySeconds;
  return false;
}

std::string InputFreezer::describe_missing_listing(const ListingRound& round) const {
  if (!job_.get_spec().input().node_local()) return "";
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    if (std::string cause = round.explain_missing_listing(node); !cause.empty()) return cause;
  }
  return "";
}

std::string InputFreezer::describe_awaited_listing(const ListingRound& round) {
  if (std::ranges::all_of(job_.get_spec().input().manifest(), &ManifestEntry::has_size)) return "";
  const double now = context_.get_time_seconds();
  std::string first_cause;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    std::string cause = round.explain_missing_listing(node);
    if (cause.empty()) continue;
    bool is_awaited = round.sees_changing_input(node);
    if (!is_awaited) {
      ListingFailure& failure =
          failure_by_node_.try_emplace(node, ListingFailure{.start_time = now}).first->second;
      const bool has_timed_out = ++failure.round_count >= kFailedRoundCountMin &&
                                 now >= failure.start_time + context_.environment.get_dead_timeout_seconds();
      // A node that has returned during the round may have been up for long, and only the next round asks it.
      is_awaited = context_.membership[node].is_up ? !has_timed_out || !round.was_asked_first(node)
                                                   : !has_timed_out && round.is_recently_down(node);
    }
    if (is_awaited && first_cause.empty()) first_cause = std::move(cause);
  }
  return first_cause;
}

bool InputFreezer::has_conflict_timed_out(const ListingRound& round) {
  const double now = context_.get_time_seconds();
  if (round.get_reply_hashes() != conflict_reply_hashes_) conflict_start_time_ = now;
  conflict_reply_hashes_ = round.get_reply_hashes();
  return now > conflict_start_time_ + kConflictTimeoutSeconds;
}

void InputFreezer::schedule_retry(std::string reason) {
  job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, std::move(reason));
  // A node that always lags behind a growing input can only confirm an earlier listing. A node without an
  // answer may have further files, which only a new round shows.
  if (round_ && round_->has_lagging_nodes() && round_->has_answers_of_all_up_nodes()) {
    round_->restart_confirmation();
  } else {
    round_.reset();
  }
  retry_time_ = context_.get_time_seconds() + kRetrySeconds;
}

}  // namespace roundtrip
