// Divides the nodes of a stage into the groups of pipeline/chunk_relay.h.
#pragma once

#include "cluster/coordinator/pipeline/task_placer.h"

namespace roundtrip {

using RelayMembers = google::protobuf::RepeatedPtrField<RelayMember>;

// Returns the members of each node's group, or nothing if the nodes are too few for a second hop to pay.
std::map<NodeIndex, RelayMembers> plan_relay_groups(
    const std::map<NodeIndex, std::vector<TaskRef>>& tasks_by_home, const Membership& membership,
    const TaskPlacer& placer);

}  // namespace roundtrip
