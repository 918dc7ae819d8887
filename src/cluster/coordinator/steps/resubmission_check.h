// Lists the input of a job that is submitted again, so that a result is not returned for other files than it
// was computed from. Input that is gone altogether is no difference, because it may be deleted after ingest.
#pragma once

#include <memory>
#include <string>

#include "cluster/coordinator/steps/listing_round.h"

namespace roundtrip {

class ResubmissionCheck {
 public:
  // Returns null if the job has no frozen input, or lists its input again when it is resumed.
  static std::unique_ptr<ResubmissionCheck> try_start(CoordinatorContext& context, const Job& job);
  ResubmissionCheck(CoordinatorContext& context, const Job& job);

  // Returns whether the check has passed. Throws kInvalidInput, naming a file, if the input differs, and
  // kUnavailable if no node can list it.
  bool poll_completion();

 private:
  CoordinatorContext& context_;
  std::string job_id_;
  ListingRound round_;
};

}  // namespace roundtrip
