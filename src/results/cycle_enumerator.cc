#include "results/cycle_enumerator.h"

#include <numeric>

#include "base/compute_pool.h"
#include "graph/digest.h"
#include "results/account_digests.h"
#include "results/half_path_join.h"

namespace roundtrip {

void CycleEnumerator::load_graph(const CycleGraph& graph, const AccountList& accounts) {
  graph_ = &graph;
  digest_accounts(accounts, account_digests_);
  codec_ = PathCodec(static_cast<uint32_t>(accounts.size()));
  size_t path_count = 0;
  for (const Direction side : kDirections) {
    // Each start vertex has the empty path.
    PathLists& empty_paths = entry_paths_[side][0];
    empty_paths.offsets.resize(graph.starts.size() + 1);
    std::iota(empty_paths.offsets.begin(), empty_paths.offsets.end(), 0);
    empty_paths.edge_sums.assign(graph.starts.size() + kPathLaneCountMax, 0);
    empty_paths.words.assign(graph.starts.size() + kPathLaneCountMax, 0);
    for (unsigned depth = 1; depth <= kEntryDepthMax; ++depth) {
      const CycleGraph::Layer& layer = graph.layers[side][depth];
      PathLists& paths = entry_paths_[side][depth];
      if (layer.vertices.empty()) {
        if (!paths.offsets.empty()) paths = {};
        continue;
      }
      PathExtension extension = make_extension(side, depth - 1, layer.predecessors, layer.vertices);
      extension.depth = depth;
      path_count +=
          extend_paths(codec_, account_digests_, extension, SIZE_MAX, kBlockPathCountMax - path_count, paths);
      release_excess_capacity(paths.edge_sums);
      release_excess_capacity(paths.words);
      ComputePool::run_pending_jobs();
    }
  }
}

Array<uint64_t> CycleEnumerator::count_cycles(CycleTotals& totals) {
  for (const uint32_t start_index : graph_->self_loops) {
    const uint64_t digest = account_digests_[graph_->starts[start_index]];
    add_cycles(totals, 1, 1, mix_bits(digest_edge(digest, digest)));
  }
  Array<uint64_t> cycle_counts;
  Array<uint64_t> patterns;
  for (const CycleGraph::PairingSet& set : graph_->pairing_sets) {
    uint64_t* const set_counts = cycle_counts.extend(set.meetings.size());
    JoinTotals sum;
    visit_pairings(set, [&](size_t index, const HalfPaths& heads, const HalfPaths& tails) {
      const auto [cycle_count, digest] = join_half_paths(codec_, heads, tails, patterns);
      set_counts[index] = cycle_count;
      sum.cycle_count += cycle_count;
      sum.digest += digest;
      ComputePool::run_pending_jobs();
    });
    if (sum.cycle_count > 0) add_cycles(totals, set.get_cycle_length(), sum.cycle_count, sum.digest);
  }
  return cycle_counts;
}

}  // namespace roundtrip
