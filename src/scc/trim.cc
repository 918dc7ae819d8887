#include "scc/trim.h"

#include "scc/transpose.h"
#include "scc/traversal.h"

namespace roundtrip {
namespace {

// A vertex is removed once every neighbor that can send to it in one direction is removed.
struct TrimPolicy {
  std::array<Array<uint32_t>, 2> sender_counts;
  Array<EdgeGroup> groups;

  static uint32_t get_label(Direction, uint32_t) { return 0; }
  bool receive_label(Direction direction, uint32_t index, uint32_t) {
    if (--sender_counts[direction][index] > 0) return false;
    groups[index] = kRemovedGroup;
    return true;
  }
};

}  // namespace

void trim_graph(SccWorker& worker, ResidualGraph& graph, uint64_t sparse_round_limit) {
  TrimPolicy policy{.groups = Array<EdgeGroup>(worker.row_count, kDefaultGroup)};
  {
    Traversal traversal(worker, graph.rows, 0);
    for (const Direction direction : kDirections) {
      const Adjacency& senders = graph.rows[get_opposite(direction)];
      policy.sender_counts[direction].resize(worker.row_count);
      for (uint32_t index = 0; index < worker.row_count; ++index) {
        policy.sender_counts[direction][index] = senders.get_degree(index);
        if (senders.get_degree(index) > 0 || graph.rows[direction].get_degree(index) == 0) continue;
        policy.groups[index] = kRemovedGroup;
        traversal.activate_vertex(direction, index);
      }
    }
    if (traversal.run_round(policy) == 0) return;
    traversal.try_converge(policy, sparse_round_limit);
  }
  policy.sender_counts = {};
  if (is_worth_rebuilding(worker, graph, policy.groups)) rebuild_graph(worker, graph, policy.groups);
}

}  // namespace roundtrip
