// Functions of the messages in status.proto, for the coordinator and the API.
#pragma once

#include "cluster/status.pb.h"

namespace roundtrip {

// Complete, failed or cancelled.
bool is_terminal_state(JobState state);

// The names of the status document, such as "running" and "scc".
const char* get_state_name(JobState state);
const char* get_phase_name(JobPhase phase);

uint64_t count_cycles(const CycleTotals& totals);

}  // namespace roundtrip
