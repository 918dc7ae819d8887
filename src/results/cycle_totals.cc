#include "results/cycle_totals.h"

namespace roundtrip {

void add_cycles(CycleTotals& sum, unsigned length, uint64_t cycle_count, uint64_t digest) {
  while (static_cast<unsigned>(sum.count_by_length_size()) < length) sum.add_count_by_length(0);
  (*sum.mutable_count_by_length())[static_cast<int>(length) - 1] += cycle_count;
  sum.set_digest(sum.digest() + digest);
}

void add_totals(CycleTotals& sum, const CycleTotals& part) {
  unsigned length = 0;
  for (const uint64_t cycle_count : part.count_by_length()) add_cycles(sum, ++length, cycle_count, 0);
  sum.set_digest(sum.digest() + part.digest());
}

}  // namespace roundtrip
