#pragma once

#include "results/segment.pb.h"

namespace roundtrip {

void add_cycles(CycleTotals& sum, unsigned length, uint64_t cycle_count, uint64_t digest);
void add_totals(CycleTotals& sum, const CycleTotals& part);

}  // namespace roundtrip
