#pragma once

#include "search/layered_graph.h"

namespace roundtrip {

// Adds to `graph` a chain of unmerged nodes for each simple half path that ends in `meeting` through one of
// `matches`, and replaces `expanded` with the chains' matches, in the same order of depths. Returns false,
// with some chains added, if that takes more than `step_count_max` steps.
bool try_expand_simple_paths(LayeredGraph& graph, std::span<const Match> matches, Vertex meeting,
                             size_t step_count_max, Array<Match>& expanded);

}  // namespace roundtrip
