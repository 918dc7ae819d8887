// Expands a CycleGraph into its individual cycles. The writer and every reader of a segment use it.
#pragma once

#include "graph/account.h"
#include "results/cycle_graph.h"
#include "results/half_path_join.h"

namespace roundtrip {

class CycleEnumerator {
 public:
  // The vertices of `graph` are indexes into `accounts`, which are distinct. Both must outlive their use
  // here. Throws kCorrupt if the graph has more than kBlockPathCountMax paths.
  void load_graph(const CycleGraph& graph, const AccountList& accounts);

  JoinTotals count_cycles(const CycleGraph::Group& group);

  // Calls `visit(std::span<const uint32_t>)` with the account indexes of each cycle in canonical rotation.
  // If `required_account` is not kNoVertex, only the cycles through it are visited.
  template <class Visitor>
  void visit_cycles(const CycleGraph::Group& group, uint32_t required_account, Visitor visit);

 private:
  struct Path {
    uint64_t edge_sum;
    uint32_t parent;
    uint32_t account;
  };

  // What visit_cycles needs of each half path more than once.
  struct HalfPathSummary {
    uint32_t smallest_account;  // of the interior vertices, the start vertex and the meeting vertex
    bool has_required_account;
  };

  uint64_t digest_step(Direction direction, uint32_t nearer_account, uint32_t farther_account) const;
  void extend_paths(const CycleGraph::Node& node);
  void list_half_paths(std::span<const uint32_t> nodes, uint32_t meeting, HalfPaths& half_paths) const;
  void load_group(const CycleGraph::Group& group);
  void summarize_half_paths(const CycleGraph::Group& group, const HalfPaths& half_paths,
                            uint32_t required_account, Array<HalfPathSummary>& summaries) const;
  uint32_t select_smaller(uint32_t left, uint32_t right) const {
    return (*accounts_)[left] < (*accounts_)[right] ? left : right;
  }

  const CycleGraph* graph_ = nullptr;
  const AccountList* accounts_ = nullptr;
  Array<uint64_t> account_digests_;
  Array<Path> paths_;
  Array<uint32_t> first_paths_;  // per node, and one more
  HalfPaths heads_;
  HalfPaths tails_;
  Array<HalfPathSummary> head_summaries_;
  Array<HalfPathSummary> tail_summaries_;
};

template <class Visitor>
void CycleEnumerator::visit_cycles(const CycleGraph::Group& group, uint32_t required_account, Visitor visit) {
  if (group.is_self_loop()) {
    if (required_account == kNoVertex || required_account == group.start) visit(std::span(&group.start, 1));
    return;
  }
  load_group(group);
  summarize_half_paths(group, heads_, required_account, head_summaries_);
  summarize_half_paths(group, tails_, required_account, tail_summaries_);
  const bool any_tail_has_required_account =
      std::ranges::any_of(tail_summaries_, &HalfPathSummary::has_required_account);

  // The cycle is stored twice in a row, so that every rotation is contiguous.
  const unsigned length = heads_.column_count + tails_.column_count + 2;
  std::array<uint32_t, size_t{2} * kCycleLengthMax> cycle{};
  const auto set_account = [&](unsigned position, uint64_t account) {
    cycle[position] = cycle[position + length] = static_cast<uint32_t>(account);
  };
  set_account(0, group.start);
  set_account(heads_.column_count + 1, group.meeting);
  for (size_t head = 0; head < heads_.count; ++head) {
    const HalfPathSummary head_summary = head_summaries_[head];
    if (!head_summary.has_required_account && !any_tail_has_required_account) continue;
    for (unsigned i = 0; i < heads_.column_count; ++i) set_account(1 + i, heads_.get_account(head, i));
    for (size_t tail = 0; tail < tails_.count; ++tail) {
      if (!head_summary.has_required_account && !tail_summaries_[tail].has_required_account) continue;
      bool is_simple = true;
      for (unsigned i = 0; i < tails_.column_count; ++i) {
        const uint64_t account = tails_.get_account(tail, i);
        set_account(length - 1 - i, account);
        for (unsigned j = 0; j < heads_.column_count; ++j) is_simple &= cycle[1 + j] != account;
      }
      if (!is_simple) continue;
      const uint32_t smallest =
          select_smaller(head_summary.smallest_account, tail_summaries_[tail].smallest_account);
      unsigned rotation = 0;
      for (unsigned i = 1; i < length; ++i) rotation += cycle[i] == smallest ? i : 0;
      visit(std::span<const uint32_t>(cycle.data() + rotation, length));
    }
  }
}

}  // namespace roundtrip
