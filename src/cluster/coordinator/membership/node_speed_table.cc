#include "cluster/coordinator/membership/node_speed_table.h"

#include <algorithm>
#include <cmath>

#include "base/median.h"

namespace roundtrip {
namespace {

// Every node is assumed to have worked this long at the median speed, so short samples have little effect.
constexpr double kPriorSeconds = 0.2;
// A sample's weight falls by the factor e with each such amount of later work.
constexpr double kDecaySeconds = 10;

}  // namespace

void NodeSpeedTable::record_work(std::span<const WorkSample> samples) {
  const auto is_valid = [](const WorkSample& sample) {
    return sample.work > 0 && sample.busy_slot_seconds > 0;
  };
  std::vector<double> costs;
  for (const WorkSample& sample : samples) {
    if (is_valid(sample)) costs.push_back(sample.busy_slot_seconds / sample.work);
  }
  const double median_cost = find_median(std::move(costs));
  for (const WorkSample& sample : samples) {
    if (!is_valid(sample)) continue;
    totals_.resize(std::max<size_t>(totals_.size(), sample.node + 1));
    Totals& totals = totals_[sample.node];
    const double expected_seconds = sample.work * median_cost;
    const double decay = std::exp(-expected_seconds / kDecaySeconds);
    totals.expected_seconds = decay * totals.expected_seconds + expected_seconds;
    totals.busy_seconds =
        decay * totals.busy_seconds +
        std::clamp(sample.busy_slot_seconds, expected_seconds / kSpeedMax, expected_seconds / kSpeedMin);
  }
}

double NodeSpeedTable::get_speed(NodeIndex node) const {
  if (node >= totals_.size()) return 1;
  return (totals_[node].expected_seconds + kPriorSeconds) / (totals_[node].busy_seconds + kPriorSeconds);
}

}  // namespace roundtrip
