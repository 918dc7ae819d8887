#include "cluster/coordinator/steps/resubmission_check.h"

#include <algorithm>

#include "cluster/job_status.h"
#include "ingest/input_comparison.h"

namespace roundtrip {
namespace {

bool has_final_input(const Job& job) {
  return job.checkpoint.has_input() &&
         (job.record.phase() != PHASE_INGEST || !is_terminal_state(job.record.state()));
}

}  // namespace

std::unique_ptr<ResubmissionCheck> ResubmissionCheck::try_start(CoordinatorContext& context, const Job& job) {
  return has_final_input(job) ? std::make_unique<ResubmissionCheck>(context, job) : nullptr;
}

ResubmissionCheck::ResubmissionCheck(CoordinatorContext& context, const Job& job)
    : context_(context),
      job_id_(job.get_id()),
      round_(context, job.get_spec().input(),
             context.membership.find_node(job.checkpoint.input().listing_node())) {}

bool ResubmissionCheck::poll_completion() {
  const Job* job = context_.jobs.find_job_by_id(job_id_);
  if (job == nullptr || !has_final_input(*job)) return true;
  if (!round_.poll_completion()) return false;
  const FrozenInput& input = job->checkpoint.input();
  const auto& listings = round_.get_listings();
  std::string difference;
  if (const std::optional<Error> error = round_.find_error()) {
    if (error->get_code() == ErrorCode::kUnavailable) throw Error(*error);
    if (error->get_code() == ErrorCode::kInvalidInput) difference = error->what();
  } else if (job->get_spec().input().node_local()) {
    const InputComparison comparison = compare_node_local_input(job->get_spec().input(), input, listings);
    if (round_.request_hashes(comparison.hash_paths)) return false;
    difference = comparison.difference;
    if (difference.empty() && comparison.missing_file != nullptr) {
      // A node that lists nothing may have been wiped.
      const FileCopy& copy = comparison.missing_file->copies(0);
      if (!listings.at(copy.node()).files().empty()) {
        difference = fmt::format("{} on node {} was removed", copy.path(), copy.node());
      }
    }
  } else {
    for (const auto& [node, listing] : listings) {
      if (difference.empty()) difference = find_shared_difference(input, node, listing);
    }
    // Synchronized copies on other machines have other change tokens, so there a mismatch is inconclusive.
    const auto find_token_difference = [&](const auto& entry) {
      return find_shared_difference(input, input.listing_node(), entry.second);
    };
    if (difference.empty() && std::ranges::count(listings, std::string(), find_token_difference) == 0) {
      throw Error(ErrorCode::kUnavailable, "job '{}' exists, and only node {} can tell whether {}",
                  job->get_spec().name(), input.listing_node(), find_token_difference(*listings.begin()));
    }
  }
  if (difference.empty()) return true;
  throw Error(ErrorCode::kInvalidInput,
              "job '{}' exists, but its input is no longer the same: {}; delete the job or use another name",
              job->get_spec().name(), difference);
}

}  // namespace roundtrip
