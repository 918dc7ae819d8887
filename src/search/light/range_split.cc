#include "search/light/range_split.h"

#include <algorithm>
#include <cmath>

namespace roundtrip {
namespace {

// A batch may exceed its target by this part; SearchLimits leaves room for a half.
constexpr double kBatchExcessMax = 0.3;
constexpr double kChildCountMax = 16;

double count_batches(double start_count, double batch_start_count) {
  return std::max(1.0, std::ceil(start_count / batch_start_count - kBatchExcessMax));
}

}  // namespace

SearchTask balance_batches(SearchTask range) {
  if (range.batch_start_count() == 0) return range;
  const double start_count = range.end_start() - range.first_start();
  range.set_batch_start_count(
      static_cast<uint32_t>(std::ceil(start_count / count_batches(start_count, range.batch_start_count()))));
  return range;
}

std::vector<SearchTask> split_range(const SearchTask& rest, uint32_t done_count, double elapsed_time) {
  const uint64_t start_count = rest.end_start() - rest.first_start();
  const double unit_size = std::max(1U, std::min(done_count, rest.batch_start_count()));
  const double unit_count = count_batches(static_cast<double>(start_count), unit_size);
  const double units_per_child = std::max(std::ceil(unit_count / kChildCountMax),
                                          std::round(done_count / std::max(elapsed_time, 1e-9) / unit_size));
  const auto child_count = static_cast<uint64_t>(std::ceil(unit_count / units_per_child));
  std::vector<SearchTask> children(child_count, rest);
  for (uint64_t i = 0; i < child_count; ++i) {
    children[i].set_first_start(rest.first_start() + start_count * i / child_count);
    children[i].set_end_start(rest.first_start() + start_count * (i + 1) / child_count);
  }
  return children;
}

}  // namespace roundtrip
