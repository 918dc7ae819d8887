// Runs the tasks of the partition phase, and then lets the nodes load their partitions while the pieces sync.
#pragma once

#include "cluster/coordinator/steps/piece_sync.h"
#include "cluster/coordinator/steps/pipeline_phase.h"

namespace roundtrip {

class PartitionPhase : public Phase {
 public:
  using Phase::Phase;

  std::optional<JobCheckpoint> advance_phase() override;

 private:
  void start_loading();

  std::optional<PipelinePhase> tasks_;
  std::optional<JobCheckpoint> result_;
  std::optional<PieceSync> sync_;
};

}  // namespace roundtrip
