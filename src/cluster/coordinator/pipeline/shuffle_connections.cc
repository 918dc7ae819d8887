#include "cluster/coordinator/pipeline/shuffle_connections.h"

#include <algorithm>

#include "cluster/coordinator/planning/placement.h"

namespace roundtrip {
namespace {

// Fewer handshakes take no noticeable time.
constexpr size_t kNodeCountMin = 24;
constexpr size_t kNodeCountMax = 512;

}  // namespace

void open_shuffle_connections(CoordinatorContext& context) {
  const Placement placement(context.membership, context.copy_count);
  const std::vector<NodeIndex>& nodes = placement.get_nodes();
  if (nodes.size() < kNodeCountMin || nodes.size() > kNodeCountMax || placement.has_one_host()) return;
  std::vector<std::string> addresses = context.membership.list_addresses(nodes);
  for (const NodeIndex node : nodes) {
    // Each node begins with its successor, so that no peer gets all handshakes at once.
    std::ranges::rotate(addresses, addresses.begin() + 1);
    NodeCommand command;
    command.mutable_connect_peers()->mutable_values()->Assign(addresses.begin(), addresses.end() - 1);
    context.send_command(node, std::move(command), kCommandTimeoutSeconds);
  }
}

}  // namespace roundtrip
