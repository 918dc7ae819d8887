// The cost model (search/cost_model.cc) prices a plain search by its edges and its maximum length. A
// time-ordered search costs about as much for each transfer that pruning has left, whatever that length is.
#pragma once

#include "cluster/records.pb.h"

namespace roundtrip {

// The edge count of the plain search that costs as much as the job's, at the job's maximum length. The SCC
// phase must have committed.
uint64_t estimate_searched_edge_count(const JobCheckpoint& checkpoint);

}  // namespace roundtrip
