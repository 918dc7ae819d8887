#include "cluster/coordinator/planning/contended_nodes.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace roundtrip {
namespace {

// Machines of one type report slightly different sizes.
constexpr double kEqualMemoryRatioMin = 0.99;

double find_memory_bytes_max(const Membership& membership, const Placement& placement) {
  uint64_t bytes = 0;
  for (const NodeIndex node : placement.get_nodes())
    bytes = std::max(bytes, membership[node].get_info().memory_bytes());
  return static_cast<double>(bytes);
}

}  // namespace

std::set<NodeIndex> select_contended_nodes(const CoordinatorContext& context, std::string_view step) {
  std::set<NodeIndex> nodes =
      context.steal_times.select_contended_nodes(context.membership.list_work_nodes());
  if (nodes.empty()) return nodes;
  std::vector<std::string> descriptions;
  for (const NodeIndex node : nodes) {
    descriptions.push_back(fmt::format("{}={:.2f}", context.membership[node].get_address(),
                                       context.steal_times.get_stolen_share(node)));
  }
  spdlog::info("contended_nodes_avoided step={} stolen_shares=\"{}\"", step, fmt::join(descriptions, " "));
  return nodes;
}

Placement make_uncontended_placement(const CoordinatorContext& context,
                                     const std::set<NodeIndex>& contended_nodes) {
  const Membership& membership = context.membership;
  Placement complete(membership, context.copy_count);
  if (contended_nodes.empty() || membership.has_disk_shortage()) return complete;
  Placement reduced(membership, context.copy_count, contended_nodes);
  const bool is_sufficient =
      reduced.find_copy_shortage().empty() && reduced.get_copy_count() == complete.get_copy_count() &&
      reduced.needs_worker_copy(BlobKind::kPiece, 0) == complete.needs_worker_copy(BlobKind::kPiece, 0) &&
      find_memory_bytes_max(membership, reduced) >=
          kEqualMemoryRatioMin * find_memory_bytes_max(membership, complete);
  return is_sufficient ? reduced : complete;
}

}  // namespace roundtrip
