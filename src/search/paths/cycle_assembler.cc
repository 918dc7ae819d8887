#include "search/paths/cycle_assembler.h"

#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr size_t kDuplicateMemberCountMax = size_t{1} << 18;

}  // namespace

void CycleAssembler::start_graph(const CycleGraph& wave) {
  wave_ = &wave;
  graph_.clear();
  children_.clear();
  members_.clear();
  forward_roots_.clear();
  distinct_member_count_ = 0;
  cycle_count_ = 0;
  for (const CycleGraph::Group& group : wave.groups) {
    if (graph_.nodes.empty() || graph_.nodes.back().vertex != group.start) {
      for (const Direction direction : kDirections) graph_.add_node(group.start, 0, direction, {});
    }
    forward_roots_.push_back(static_cast<uint32_t>(graph_.nodes.size() - 2));
  }
}

uint32_t CycleAssembler::find_or_add_node(uint32_t parent, Vertex vertex) {
  const auto [child, is_new] = children_.try_emplace(uint64_t{parent} << 32 | vertex);
  if (is_new) {
    child->second =
        graph_.add_node(vertex, graph_.nodes[parent].depth + 1, graph_.nodes[parent].direction, {&parent, 1});
  }
  return child->second;
}

void CycleAssembler::add_cycle(uint32_t group_index, std::span<const Vertex> cycle) {
  const Vertex meeting = wave_->groups[group_index].meeting;
  uint32_t head = forward_roots_[group_index];
  uint32_t tail = head + 1;
  for (const Vertex* vertex = &cycle.front(); *vertex != meeting; ++vertex)
    head = find_or_add_node(head, *vertex);
  for (const Vertex* vertex = &cycle.back(); *vertex != meeting; --vertex)
    tail = find_or_add_node(tail, *vertex);
  members_.push_back((2 * uint64_t{group_index} + kForward) << 32 | head);
  members_.push_back((2 * uint64_t{group_index} + kBackward) << 32 | tail);
  ++cycle_count_;
  if (members_.size() > 2 * distinct_member_count_ + kDuplicateMemberCountMax) {
    sort_unique_keys(members_);
    distinct_member_count_ = members_.size();
  }
}

CycleGraph& CycleAssembler::finish_graph() {
  sort_unique_keys(members_);
  const uint64_t* member = members_.begin();
  std::array<Array<uint32_t>, 2> sides;
  for (size_t index = 0; index < wave_->groups.size(); ++index) {
    for (const Direction direction : kDirections) {
      sides[direction].clear();
      for (; member != members_.end() && *member >> 32 == 2 * index + direction; ++member) {
        sides[direction].push_back(static_cast<uint32_t>(*member));
      }
    }
    const CycleGraph::Group& group = wave_->groups[index];
    if (sides[kForward].empty() && !group.is_self_loop()) continue;
    graph_.add_group(group.start, group.meeting, sides[kForward], sides[kBackward]);
    cycle_count_ += group.is_self_loop() ? 1 : 0;
  }
  return graph_;
}

}  // namespace roundtrip
