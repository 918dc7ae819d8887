#include "scc/coloring.h"

#include "graph/packed_key.h"
#include "scc/transpose.h"
#include "scc/traversal.h"

namespace roundtrip {
namespace {

constexpr uint32_t kMultiplier = 0x45D9F3B;
constexpr uint32_t kInverseMultiplier = 0x119DE1F3;
static_assert(kMultiplier * kInverseMultiplier == 1);

// A bijection, which the multiplier's inverse undoes.
uint32_t permute_bits(uint32_t value, uint32_t multiplier) {
  value = (value ^ value >> 16) * multiplier;
  value = (value ^ value >> 16) * multiplier;
  return value ^ value >> 16;
}

struct ColorPolicy {
  std::array<Array<uint32_t>, 2> colors;

  uint32_t get_label(Direction direction, uint32_t index) const { return colors[direction][index]; }
  bool receive_label(Direction direction, uint32_t index, uint32_t color) {
    if (color >= colors[direction][index]) return false;
    colors[direction][index] = color;
    return true;
  }
};

bool try_propagate_colors(SccWorker& worker, const ResidualGraph& graph, ColorPolicy& policy,
                          uint64_t sparse_round_limit) {
  Traversal traversal(worker, graph.rows, 32);
  for (const Direction direction : kDirections) {
    policy.colors[direction].resize(worker.row_count);
    for (uint32_t index = 0; index < worker.row_count; ++index) {
      policy.colors[direction][index] = permute_bits(worker.get_vertex(index), kMultiplier);
      if (graph.rows[direction].get_degree(index) > 0) traversal.activate_vertex(direction, index);
    }
  }
  return traversal.try_converge(policy, sparse_round_limit);
}

}  // namespace

bool try_split_by_colors(SccWorker& worker, ResidualGraph& graph, uint64_t sparse_round_limit) {
  ColorPolicy policy;
  if (!try_propagate_colors(worker, graph, policy, sparse_round_limit)) return false;
  Array<EdgeGroup> groups(worker.row_count, kRemovedGroup);
  for (uint32_t index = 0; index < worker.row_count; ++index) {
    if (graph.get_degree(index) == 0) continue;
    const uint32_t forward_color = policy.colors[kForward][index];
    const uint32_t backward_color = policy.colors[kBackward][index];
    if (forward_color == backward_color) {
      worker.representatives[index] = permute_bits(forward_color, kInverseMultiplier);
    } else {
      // Pairs that collide only keep an edge that could have been removed.
      const uint64_t hash = mix_bits(pack_key(forward_color, backward_color));
      groups[index] = static_cast<EdgeGroup>(kDefaultGroup + select_bucket(hash, UINT8_MAX));
    }
  }
  policy = {};
  rebuild_graph(worker, graph, groups);
  return true;
}

}  // namespace roundtrip
