// Lists the individual cycles of a block, in canonical rotation and in batches of one length.
#pragma once

#include "graph/account.h"
#include "results/cycle_enumerator.h"

namespace roundtrip {

// `enumerator` is that of `graph` and `accounts`. Unless `is_marked` is empty, only the cycles through an
// account whose element of it is not 0 are visited. See BlockReader::visit_cycles for `checkpoint`.
void list_cycles(const CycleGraph& graph, const AccountList& accounts, CycleEnumerator& enumerator,
                 std::span<const uint8_t> is_marked, const CycleBatchVisitor& visit, uint64_t* checkpoint);

}  // namespace roundtrip
