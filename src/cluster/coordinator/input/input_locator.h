// Finds out, after ingest has failed, which nodes can read the frozen files. The set of files never changes.
#pragma once

#include <optional>

#include "cluster/coordinator/input/listing_round.h"
#include "cluster/coordinator/phases/attempt.h"

namespace roundtrip {

class InputLocator {
 public:
  InputLocator(CoordinatorContext& context, Job& job) : context_(context), job_(job) {}

  // Returns whether the failed node's view of the input may explain `failure`. If so, the input is listed
  // again.
  bool try_start_check(const AttemptFailure& failure);
  // Looks for other copies of node-local files, without delaying any task.
  void request_relocation() { is_listing_required_ = true; }
  // Returns whether tasks may start. Throws kInvalidInput if the input is at fault.
  bool advance_check();
  // Of the listing for which the tasks wait.
  double get_progress_time() const { return round_ && failure_ ? round_->get_progress_time() : 0; }
  // The node-local files with their current copies, if all have been found since the last call.
  std::optional<InputSnapshot> extract_located_input() { return std::exchange(located_input_, std::nullopt); }

 private:
  void finish_node_local_round(ListingRound& round);
  void exclude_nodes_without_input(const ListingRound& round, const AttemptFailure& failure);

  CoordinatorContext& context_;
  Job& job_;
  std::optional<AttemptFailure> failure_;  // until it is explained and the files are found
  bool is_listing_required_ = false;
  double listing_time_ = 0;
  std::optional<ListingRound> round_;
  std::optional<InputSnapshot> located_input_;
};

}  // namespace roundtrip
