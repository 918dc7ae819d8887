#include "cluster/coordinator/phases/phase.h"

#include "cluster/coordinator/phases/scc_phase.h"
#include "cluster/coordinator/phases/syncing_phase.h"
#include "cluster/coordinator/planning/strategy_planner.h"

namespace roundtrip {

bool Phase::advance_step() {
  std::optional<JobCheckpoint> part = advance_phase();
  if (!part) return false;
  const Placement placement(context_.membership, context_.copy_count);
  job_.get_phase_cost().set_peak_link_rate(placement.find_median_peak_link_rate());
  if (part->has_partition()) plan_strategy(job_, placement.get_shape(), placement.has_one_host(), *part);
  context_.jobs.commit_checkpoint(job_, *part, static_cast<JobPhase>(job_.record.phase() + 1));
  return true;
}

std::unique_ptr<Phase> create_phase(CoordinatorContext& context, Job& job) {
  if (job.record.phase() == PHASE_SCC) return std::make_unique<SccPhase>(context, job);
  return std::make_unique<SyncingPhase>(context, job);
}

}  // namespace roundtrip
