#include "cluster/job_status.h"

#include <array>
#include <numeric>

namespace roundtrip {

bool is_terminal_state(JobState state) {
  return state == JOB_COMPLETE || state == JOB_FAILED || state == JOB_CANCELLED;
}

const char* get_state_name(JobState state) {
  constexpr std::array kNames = {"queued", "running", "stalled", "complete", "failed", "cancelled"};
  return JobState_IsValid(state) ? kNames[state] : "unknown";
}

const char* get_phase_name(JobPhase phase) {
  constexpr std::array kNames = {"ingest", "scc", "partition", "search", "done"};
  return JobPhase_IsValid(phase) ? kNames[phase] : "unknown";
}

uint64_t count_cycles(const CycleTotals& totals) {
  return std::reduce(totals.count_by_length().begin(), totals.count_by_length().end());
}

}  // namespace roundtrip
