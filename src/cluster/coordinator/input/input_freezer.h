// The first step of a job: lists its input and commits the list, so that every attempt reads the same files.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/input/listing_round.h"
#include "cluster/coordinator/phases/job_step.h"

namespace roundtrip {

// `input` is from the listings of `round`.
void commit_frozen_input(CoordinatorContext& context, Job& job, InputSnapshot input,
                         const ListingRound& round);

class InputFreezer : public JobStep {
 public:
  InputFreezer(CoordinatorContext& context, Job& job) : context_(context), job_(job) {}

  bool advance_step() override;
  double get_progress_time() const override { return round_ ? round_->get_progress_time() : 0; }
  std::string describe_wait() const override { return "the listing of the input files"; }

 private:
  bool finish_round(ListingRound& round);
  // For the next round, which may be that of another coordinator.
  void store_required_nodes(const ListingRound& round);
  // If a list of `input_bytes` does not fit, stalls the job and ends the round.
  bool check_metadata_space(uint64_t input_bytes);
  // Names a node that may have node-local files and has no listing, or is empty.
  std::string describe_missing_listing(const ListingRound& round) const;
  // Likewise, but only a node for which a job with a satisfied manifest still waits.
  std::string describe_awaited_listing(const ListingRound& round);
  // Whether the nodes have disagreed, with the same listings as in `round`, for longer than a cache explains.
  bool has_conflict_timed_out(const ListingRound& round);
  void schedule_retry(std::string reason);

  CoordinatorContext& context_;
  Job& job_;
  std::optional<ListingRound> round_;
  double retry_time_ = 0;
  uint64_t refused_input_bytes_ = 0;          // no round starts until they fit
  std::set<uint64_t> conflict_reply_hashes_;  // of the last round, if it had a conflict
  double conflict_start_time_ = 0;
  // Since when, and for how many consecutive rounds, a satisfied manifest has awaited a node.
  struct ListingFailure {
    double start_time = 0;
    unsigned round_count = 0;
  };
  std::map<NodeIndex, ListingFailure> failure_by_node_;
};

}  // namespace roundtrip
