// Selects the checkpoint from which the next attempt of the SCC phase continues.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/coordinator/phases/attempt.h"

namespace roundtrip {

// One object serves one attempt.
class SccCheckpointLoader {
 public:
  SccCheckpointLoader(CoordinatorContext& context, const Job& job, const IngestSummary& graph);

  // Reads manifests, newest first. Returns true once one is usable or none is left.
  bool advance_search();
  bool has_checkpoint() const { return checkpoint_.has_value(); }
  // Tells the workers of `plan` which checkpoint to restore, and how often to write one.
  void complete_requests(AttemptPlan& plan, bool is_retry) const;

 private:
  void read_manifest(const std::string& blob_id, NodeIndex holder);
  bool is_usable(const SccCheckpoint& checkpoint) const;

  CoordinatorContext& context_;
  const Job& job_;
  uint64_t graph_fingerprint_ = 0;
  uint64_t next_sequence_ = 0;
  std::set<std::pair<std::string, NodeIndex>> requested_copies_;
  bool is_reading_ = false;
  std::optional<SccCheckpoint> checkpoint_;
  CallbackGuard guard_;
};

}  // namespace roundtrip
