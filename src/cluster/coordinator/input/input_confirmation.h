// Finds out whether shared input is still the frozen version, after a reader has found other change tokens.
// That happens with synchronized copies, but also if a file is replaced with its size and modification time.
// Only the nodes that listed the input before it was read can tell these apart.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/input/listing_round.h"

namespace roundtrip {

class InputConfirmation {
 public:
  // `readers` are the nodes that have found other change tokens.
  InputConfirmation(CoordinatorContext& context, Job& job, std::set<std::string> readers)
      : context_(context), job_(job), readers_(std::move(readers)) {}

  // Stalls the job while no node can list the input. Throws kInvalidInput if a file was removed, or has
  // another size or modification time.
  bool poll_completion();
  double get_progress_time() const { return round_ ? round_->get_progress_time() : 0; }
  // Says why the files may have been rewritten, unless they are proven unchanged.
  const std::optional<std::string>& find_rewrite() const { return rewrite_; }
  // Replaces the job's frozen input. Throws kInvalidInput if the files are no longer the expected ones.
  void commit_current_listing();

 private:
  std::optional<std::string> evaluate_listings() const;

  CoordinatorContext& context_;
  Job& job_;
  const std::set<std::string> readers_;
  std::optional<ListingRound> round_;
  double retry_time_ = 0;
  // The round's listing may become the frozen input, so it needs a complete delivery. If it is refused, the
  // job stalls, and the next round examines the frozen files again.
  bool is_replacing_input_ = false;
  bool is_complete_ = false;
  std::optional<std::string> rewrite_;
};

}  // namespace roundtrip
