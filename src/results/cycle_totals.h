#pragma once

#include <string>

#include "results/segment.pb.h"

namespace roundtrip {

void add_cycles(CycleTotals& sum, unsigned length, uint64_t cycle_count, uint64_t digest);
void add_totals(CycleTotals& sum, const CycleTotals& part);
// `sum` includes the cycles of `part`.
void subtract_totals(CycleTotals& sum, const CycleTotals& part);

// The sum of the lengths of the cycles.
uint64_t count_hops(const CycleTotals& totals);

// These ignore trailing zero counts.
std::string format_totals(const CycleTotals& totals);
bool have_equal_totals(const CycleTotals& left, const CycleTotals& right);

}  // namespace roundtrip
