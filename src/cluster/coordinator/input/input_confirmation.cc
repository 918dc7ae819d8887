#include "cluster/coordinator/input/input_confirmation.h"

#include <algorithm>

#include "cluster/coordinator/input/input_freezer.h"
#include "input/listing/freeze.h"
#include "input/listing/input_comparison.h"
#include "input/listing/listing.h"

namespace roundtrip {
namespace {

constexpr double kRetrySeconds = 1;

[[noreturn]] void throw_changed(std::string_view difference) {
  throw Error(ErrorCode::kInvalidInput, "the input changed during the job: {}", difference);
}

}  // namespace

bool InputConfirmation::poll_completion() {
  if (is_complete_) return true;
  if (!round_) {
    if (context_.get_time_seconds() < retry_time_) return false;
    round_.emplace(context_, job_.get_spec().input(),
                   ListingOptions{.preferred_nodes = list_listing_nodes(job_.checkpoint.input()),
                                  .requires_snapshot = true,
                                  .accepts_unfinished_delivery = !is_replacing_input_,
                                  .frozen_input = is_replacing_input_ ? nullptr : &job_.checkpoint.input()});
  }
  const bool has_ended = round_->poll_completion();
  if (const std::optional<Error> error = has_ended ? round_->find_error() : round_->find_stall()) {
    const bool awaits_delivery =
        is_replacing_input_ && !std::string_view(error->what()).ends_with(kChangingAttributesCause);
    if (error->get_code() != ErrorCode::kUnavailable && !awaits_delivery) throw_changed(error->what());
    job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, error->what());
    if (has_ended) {
      round_.reset();
      is_replacing_input_ = false;
    }
    retry_time_ = context_.get_time_seconds() + kRetrySeconds;
    return false;
  }
  if (!has_ended) return false;
  if (std::optional<std::string> rewrite = evaluate_listings()) rewrite_ = std::move(rewrite);
  if (rewrite_ && !is_replacing_input_ && job_.original_checkpoint == nullptr) {
    is_replacing_input_ = true;
    round_.reset();
    return false;
  }
  job_.stall.reset();
  is_complete_ = true;
  return true;
}

std::optional<std::string> InputConfirmation::evaluate_listings() const {
  const InputSnapshot& input = job_.checkpoint.input();
  const std::vector<ListingDigest> digests = round_->list_digests();
  // Such a reader has seen another version, even if a link has been changed back since.
  const ListingDigest* frozen_digest = find_frozen_digest(input, input.listing_node());
  const auto had_frozen_tokens = [&](const std::string& reader) {
    const ListingDigest* digest = find_frozen_digest(input, reader);
    return digest != nullptr && frozen_digest != nullptr &&
           digest->version_hash() == frozen_digest->version_hash();
  };
  const auto is_contradiction = [&](const ListingDigest& digest) {
    return contradicts_frozen_digest(input, digest);
  };
  if (std::ranges::none_of(readers_, had_frozen_tokens) && std::ranges::none_of(digests, is_contradiction) &&
      is_proven_unchanged(input, round_->get_listings(), digests)) {
    return std::nullopt;
  }
  const SharedDifferences differences = compare_shared_input(input, round_->get_listings().begin()->second);
  if (!differences.changed.empty()) throw_changed(differences.changed);
  return differences.rewritten.empty() ? "a file may have been rewritten" : differences.rewritten;
}

void InputConfirmation::commit_current_listing() {
  FreezeOutcome outcome = freeze_input(job_.get_spec().input(), round_->get_listings());
  if (!outcome.input) throw_changed(outcome.wait_reason);
  context_.jobs.discard_input(job_);
  commit_frozen_input(context_, job_, *std::move(outcome.input), *round_);
}

}  // namespace roundtrip
