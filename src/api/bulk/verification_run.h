#pragma once

#include "api/bulk/part_scheduler.h"
#include "api/protocol/json.h"

namespace roundtrip {

// Decodes the segments and the component table, and compares their counts and digests with the recorded ones,
// and the sums of those with the job's status. Returns the report; throws kCorrupt on any difference.
Json verify_results(const PartCluster& cluster, const ResultSnapshot& snapshot, bool reachable_only);

}  // namespace roundtrip
