// Divides a range of start vertices into batches and child tasks. A batch costs the same number of queries
// whatever its size, so neither function leaves a small batch at the end of a range.
#pragma once

#include <vector>

#include "search/search.pb.h"

namespace roundtrip {

// Returns `range` with a batch_start_count, close to its own, that divides it evenly.
SearchTask balance_batches(SearchTask range);

// Divides `rest` into parts of about one time slice, given that the `done_count` starts before it took
// `elapsed_time` time slices. A part has about `done_count` starts or a batch at least, whichever is less.
std::vector<SearchTask> split_range(const SearchTask& rest, uint32_t done_count, double elapsed_time);

}  // namespace roundtrip
