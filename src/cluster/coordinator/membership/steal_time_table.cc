#include "cluster/coordinator/membership/steal_time_table.h"

#include <algorithm>
#include <cmath>

#include "base/median.h"

namespace roundtrip {
namespace {

// journal/contended-machines.md compares other values of these constants.
constexpr double kDecaySeconds = 3;
// Every machine is assumed to have been busy this long without a loss, so a few ticks have little effect.
constexpr double kPriorBusySeconds = 0.15;
constexpr double kShareAboveMedianMin = 0.12;
constexpr size_t kNodesPerContendedNode = 10;

}  // namespace

void StealTimeTable::record_times(NodeIndex node, const MachineTimes& times, double now) {
  entries_.resize(std::max<size_t>(entries_.size(), node + 1));
  Entry& entry = entries_[node];
  const double busy_seconds = times.busy_seconds() - entry.last_times.busy_seconds();
  const double stolen_seconds = times.stolen_seconds() - entry.last_times.stolen_seconds();
  // The counters start again when the machine does.
  if (entry.last_times.busy_seconds() == 0 || busy_seconds < 0 || stolen_seconds < 0) {
    entry = {times, now};
    return;
  }
  const double decay = std::exp((entry.last_time - now) / kDecaySeconds);
  entry = {times, now, decay * entry.busy_seconds + busy_seconds,
           decay * entry.stolen_seconds + stolen_seconds};
}

double StealTimeTable::get_stolen_share(NodeIndex node) const {
  if (node >= entries_.size()) return 0;
  return entries_[node].stolen_seconds / (entries_[node].busy_seconds + kPriorBusySeconds);
}

std::set<NodeIndex> StealTimeTable::select_contended_nodes(std::span<const NodeIndex> nodes) const {
  std::vector<double> shares;
  for (const NodeIndex node : nodes) shares.push_back(get_stolen_share(node));
  const double share_min = find_median(std::move(shares)) + kShareAboveMedianMin;
  std::vector<NodeIndex> contended_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(contended_nodes),
                       [&](NodeIndex node) { return get_stolen_share(node) >= share_min; });
  std::ranges::stable_sort(contended_nodes, std::greater(),
                           [this](NodeIndex node) { return get_stolen_share(node); });
  contended_nodes.resize(std::min(contended_nodes.size(), nodes.size() / kNodesPerContendedNode));
  return {contended_nodes.begin(), contended_nodes.end()};
}

}  // namespace roundtrip
