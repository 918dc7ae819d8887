#include "results/cycle_totals.h"

#include <fmt/ranges.h>

#include <vector>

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

void subtract_totals(CycleTotals& sum, const CycleTotals& part) {
  unsigned length = 0;
  for (const uint64_t cycle_count : part.count_by_length()) add_cycles(sum, ++length, -cycle_count, 0);
  sum.set_digest(sum.digest() - part.digest());
}

uint64_t count_hops(const CycleTotals& totals) {
  uint64_t hop_count = 0;
  for (uint64_t length = 0; const uint64_t cycle_count : totals.count_by_length())
    hop_count += ++length * cycle_count;
  return hop_count;
}

std::string format_totals(const CycleTotals& totals) {
  std::vector<uint64_t> counts(totals.count_by_length().begin(), totals.count_by_length().end());
  while (!counts.empty() && counts.back() == 0) counts.pop_back();
  return fmt::format("counts by length {} and digest {:016x}", counts, totals.digest());
}

bool have_equal_totals(const CycleTotals& left, const CycleTotals& right) {
  return format_totals(left) == format_totals(right);
}

}  // namespace roundtrip
