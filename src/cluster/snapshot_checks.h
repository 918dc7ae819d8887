// A ResultSnapshot is assembled from pages, which may come from different coordinators. These functions tie
// it to what the job has committed.
#pragma once

#include <string>

#include "cluster/status.pb.h"

namespace roundtrip {

// Throws kCorrupt unless the counts and digests of each range's segments add up to those of the range, and
// those of the ranges to the status.
void check_snapshot_totals(const ResultSnapshot& snapshot);

// A digest of the files in their order, over their sizes and the location and time of their first copies.
std::string compute_input_version(const InputSnapshot& input);

}  // namespace roundtrip
