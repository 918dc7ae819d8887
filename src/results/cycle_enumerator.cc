#include "results/cycle_enumerator.h"

#include "graph/digest.h"

namespace roundtrip {
namespace {

void check_path_count(size_t path_count) {
  if (path_count > kBlockPathCountMax) {
    throw Error(ErrorCode::kCorrupt, "segment block has more than {} paths", kBlockPathCountMax);
  }
}

}  // namespace

void CycleEnumerator::load_graph(const CycleGraph& graph, const AccountList& accounts) {
  graph_ = &graph;
  accounts_ = &accounts;
  account_digests_.resize(accounts.size());
  for (size_t i = 0; i < accounts.size(); ++i) account_digests_[i] = digest_account(accounts[i]);

  paths_.clear();
  first_paths_.assign(1, 0);
  size_t candidate_count = 0;
  for (const CycleGraph::Node& node : graph.nodes) {
    for (const uint32_t predecessor : graph.get_predecessors(node)) {
      candidate_count += first_paths_[predecessor + 1] - first_paths_[predecessor];
    }
    check_path_count(candidate_count);
    extend_paths(node);
    first_paths_.push_back(static_cast<uint32_t>(paths_.size()));
  }
}

uint64_t CycleEnumerator::digest_step(Direction direction, uint32_t nearer_account,
                                      uint32_t farther_account) const {
  const uint64_t nearer = account_digests_[nearer_account];
  const uint64_t farther = account_digests_[farther_account];
  return direction == kForward ? digest_edge(nearer, farther) : digest_edge(farther, nearer);
}

void CycleEnumerator::extend_paths(const CycleGraph::Node& node) {
  if (node.depth == 0) return paths_.push_back({0, 0, node.vertex});
  for (const uint32_t predecessor : graph_->get_predecessors(node)) {
    const uint64_t step = digest_step(node.direction, graph_->nodes[predecessor].vertex, node.vertex);
    for (uint32_t parent = first_paths_[predecessor]; parent < first_paths_[predecessor + 1]; ++parent) {
      bool is_simple = true;
      for (uint32_t depth = node.depth, path = parent; depth > 0; --depth, path = paths_[path].parent) {
        is_simple &= paths_[path].account != node.vertex;
      }
      if (is_simple) paths_.push_back({paths_[parent].edge_sum + step, parent, node.vertex});
    }
  }
}

void CycleEnumerator::list_half_paths(std::span<const uint32_t> nodes, uint32_t meeting,
                                      HalfPaths& half_paths) const {
  size_t stride = 0;
  for (const uint32_t node : nodes) stride += first_paths_[node + 1] - first_paths_[node];
  check_path_count(stride);
  const unsigned column_count = graph_->nodes[nodes[0]].depth;
  half_paths.accounts.resize(stride * column_count);
  half_paths.edge_sums.resize(stride);

  size_t count = 0;
  for (const uint32_t node : nodes) {
    const uint64_t step = digest_step(graph_->nodes[node].direction, graph_->nodes[node].vertex, meeting);
    for (uint32_t last = first_paths_[node]; last < first_paths_[node + 1]; ++last) {
      bool is_simple = true;
      for (uint32_t column = column_count, path = last; column > 0; --column, path = paths_[path].parent) {
        half_paths.accounts[(column - 1) * stride + count] = paths_[path].account;
        is_simple &= paths_[path].account != meeting;
      }
      half_paths.edge_sums[count] = paths_[last].edge_sum + step;
      count += is_simple;
    }
  }
  half_paths.count = count;
  half_paths.stride = stride;
  half_paths.column_count = column_count;
}

void CycleEnumerator::load_group(const CycleGraph::Group& group) {
  list_half_paths(graph_->get_heads(group), group.meeting, heads_);
  list_half_paths(graph_->get_tails(group), group.meeting, tails_);
}

JoinTotals CycleEnumerator::count_cycles(const CycleGraph::Group& group) {
  if (group.is_self_loop()) return {1, mix_bits(digest_step(kForward, group.start, group.start))};
  load_group(group);
  return join_half_paths(heads_, tails_);
}

void CycleEnumerator::summarize_half_paths(const CycleGraph::Group& group, const HalfPaths& half_paths,
                                           uint32_t required_account,
                                           Array<HalfPathSummary>& summaries) const {
  summaries.assign(half_paths.count, {select_smaller(group.start, group.meeting),
                                      required_account == kNoVertex || required_account == group.start ||
                                          required_account == group.meeting});
  for (unsigned column = 0; column < half_paths.column_count; ++column) {
    for (size_t path = 0; path < half_paths.count; ++path) {
      const auto account = static_cast<uint32_t>(half_paths.get_account(path, column));
      summaries[path].smallest_account = select_smaller(summaries[path].smallest_account, account);
      summaries[path].has_required_account |= account == required_account;
    }
  }
}

}  // namespace roundtrip
