// Lists the individual cycles of a block, in canonical rotation and in batches of one length.
#pragma once

#include "results/cycle_enumerator.h"

namespace roundtrip {

// `enumerator` is that of `graph` and `accounts`. If `required_account` is not kNoVertex, only the cycles
// through the account with that index are visited.
void list_cycles(const CycleGraph& graph, const AccountList& accounts, CycleEnumerator& enumerator,
                 uint32_t required_account, const CycleBatchVisitor& visit);

}  // namespace roundtrip
