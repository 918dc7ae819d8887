// The two phases of the strategy dfs. The home of a cycle is the partition of its start vertex.
//
//  - The local phase finds the cycles that have all their vertices at home. It is the ordinary search of the
//    subgraph that one partition induces (search/phases/induced_graph.h), and sends no message.
//  - The crossing phase finds the cycles that have a vertex in another partition. Its messages omit most of
//    what only local cycles need (search/messages/home_walks.h).
//
// Every cycle is in exactly one phase, and that depends only on the ranks of its vertices. So the phase is a
// property of a task, as its start vertices are. The children of a task have its phase, and tasks of one
// range may be divided by phase or not, in any attempt and under either strategy.
#pragma once

#include <vector>

#include "search/search.h"

namespace roundtrip {

// Whether cells search this graph faster in two phases than in one.
bool should_split_phases(const GraphLayout& layout);

// Divides a range of SEARCH_PHASE_ALL into one task for each phase and each partition that has one of its
// start vertices.
std::vector<SearchTask> split_into_phases(const GraphLayout& layout, const SearchTask& range);

// The memory that a partition takes in addition once a cell has run the crossing phase on it.
uint64_t get_cut_index_bytes(const GraphLayout& layout);

}  // namespace roundtrip
