#include "search/paths/cycle_assembler.h"

#include "base/hash.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr size_t kDuplicateMemberCountMax = size_t{1} << 18;

}  // namespace

void CycleAssembler::start_graph(const Wave& wave) {
  wave_ = &wave;
  graph_.clear();
  children_.clear();
  members_.clear();
  forward_roots_.clear();
  distinct_member_count_ = 0;
  cycle_count_ = 0;
  added_head_lists_.clear();
  for (const Wave::Group& group : wave.groups) {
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

void CycleAssembler::add_heads(const PathBundle& bundle) {
  if (!added_head_lists_.insert(compute_checksum(bundle.prefixes) ^ mix_bits(bundle.group_index)).second)
    return;
  for (size_t path = 0; path < bundle.path_count; ++path) {
    uint32_t head = forward_roots_[bundle.group_index];
    for (unsigned i = 0; i < bundle.prefix_length; ++i)
      head =
          find_or_add_node(head, codec_.load_vertex(bundle.prefixes.data(), path * bundle.prefix_length + i));
    members_.push_back((2 * uint64_t{bundle.group_index} + kForward) << 32 | head);
  }
}

void CycleAssembler::add_cycles(const PathBundle& bundle) {
  if (bundle.group_index >= forward_roots_.size()) {
    throw Error(ErrorCode::kCorrupt, "closed paths have group_index {}, but the wave has {} groups",
                bundle.group_index, forward_roots_.size());
  }
  add_heads(bundle);
  uint32_t tail = forward_roots_[bundle.group_index] + 1;
  for (size_t i = bundle.suffix.size() / codec_.get_width() - 1; i > 0; --i)
    tail = find_or_add_node(tail, codec_.load_vertex(bundle.suffix.data(), i));
  members_.push_back((2 * uint64_t{bundle.group_index} + kBackward) << 32 | tail);
  cycle_count_ += bundle.path_count;
  if (members_.size() > 2 * distinct_member_count_ + kDuplicateMemberCountMax) {
    sort_unique_keys(members_);
    distinct_member_count_ = members_.size();
  }
}

Wave& CycleAssembler::finish_graph() {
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
    const Wave::Group& group = wave_->groups[index];
    if (sides[kForward].empty() && !group.is_self_loop()) continue;
    graph_.add_group(group.start, group.meeting, sides[kForward], sides[kBackward]);
    cycle_count_ += group.is_self_loop() ? 1 : 0;
  }
  return graph_;
}

}  // namespace roundtrip
