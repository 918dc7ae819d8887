// Every stage and every round before the search waits for its slowest machine. The machines that lose much of
// their time to other virtual machines therefore get no tasks, workers or copies there, unless they are
// needed. They still read their own files, and take part in the search.
#pragma once

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/planning/placement.h"

namespace roundtrip {

// Among the work nodes. Logs them, with the `step` that is about to start.
std::set<NodeIndex> select_contended_nodes(const CoordinatorContext& context, std::string_view step);

// The work nodes without `contended_nodes`; or all of them, if the others lack disk space, failure domains or
// the largest memory.
Placement make_uncontended_placement(const CoordinatorContext& context,
                                     const std::set<NodeIndex>& contended_nodes);

}  // namespace roundtrip
