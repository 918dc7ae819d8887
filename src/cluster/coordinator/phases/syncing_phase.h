// Runs the tasks of ingest or partition. While their blobs sync, the nodes begin the next phase, which can
// commit nothing before this one.
#pragma once

#include "cluster/coordinator/phases/blob_sync.h"
#include "cluster/coordinator/phases/pipeline_phase.h"
#include "cluster/coordinator/phases/scc_phase.h"

namespace roundtrip {

class SyncingPhase : public Phase {
 public:
  using Phase::Phase;

  std::optional<JobCheckpoint> advance_phase() override;
  std::unique_ptr<JobStep> release_next_step() override { return std::move(scc_); }
  double get_progress_time() const override;
  std::string describe_wait() const override;

 private:
  bool try_record_oversized_partitions();
  void restart_phase();
  Job make_search_preview() const;
  void start_scc();
  void start_loading();

  std::optional<PipelinePhase> tasks_;
  std::optional<JobCheckpoint> result_;
  std::optional<BlobSync> sync_;
  std::unique_ptr<SccPhase> scc_;
};

}  // namespace roundtrip
