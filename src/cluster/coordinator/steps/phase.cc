#include "cluster/coordinator/steps/phase.h"

#include "cluster/coordinator/planning/strategy_planner.h"
#include "cluster/coordinator/steps/scc_phase.h"
#include "cluster/coordinator/steps/syncing_phase.h"

namespace roundtrip {

bool Phase::advance_step() {
  std::optional<JobCheckpoint> part = advance_phase();
  if (part && part->has_partition()) {
    const Placement placement(context_.membership, context_.copy_count);
    plan_strategy(job_, placement.get_shape(), placement.has_one_host(), *part);
  }
  if (part) context_.jobs.commit_checkpoint(job_, *part, static_cast<JobPhase>(job_.record.phase() + 1));
  return part.has_value();
}

std::unique_ptr<Phase> create_phase(CoordinatorContext& context, Job& job) {
  if (job.record.phase() == PHASE_SCC) return std::make_unique<SccPhase>(context, job);
  return std::make_unique<SyncingPhase>(context, job);
}

}  // namespace roundtrip
