#pragma once

#include <span>

#include "cluster/status.pb.h"

namespace roundtrip {

// Gives one `machine` to all `nodes` that are connected by common `machine_keys`. A node without keys keeps
// its name, which the operator or an earlier release has chosen, and a group that has it as a key adopts it.
// Otherwise a group takes the least of its first keys.
void merge_failure_domains(std::span<NodeInfo* const> nodes);

}  // namespace roundtrip
