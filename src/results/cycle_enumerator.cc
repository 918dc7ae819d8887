#include "results/cycle_enumerator.h"

#include <numeric>

#include "base/compute_pool.h"
#include "graph/digest.h"
#include "results/half_path_join.h"

namespace roundtrip {

PathExtension CycleEnumerator::make_extension(Direction side, unsigned source_depth,
                                              std::span<const Reference> references,
                                              std::span<const Vertex> accounts,
                                              Array<uint64_t>& digests) const {
  digests.resize(accounts.size());
  std::ranges::transform(accounts, digests.begin(),
                         [all = account_digests_.data()](Vertex account) { return all[account]; });
  return {side,
          source_depth,
          &entry_paths_[side][source_depth],
          entry_digests_[side][source_depth].data(),
          references,
          accounts.data(),
          digests.data()};
}

CycleEnumerator::CycleEnumerator(const CycleGraph& graph, Array<uint64_t> account_digests)
    : graph_(graph),
      codec_(static_cast<uint32_t>(account_digests.size())),
      account_digests_(std::move(account_digests)) {
  size_t path_count = 0;
  for (const Direction side : kDirections) {
    // Each start vertex has the empty path.
    PathLists& empty_paths = entry_paths_[side][0];
    empty_paths.offsets.resize(graph.starts.size() + 1);
    std::iota(empty_paths.offsets.begin(), empty_paths.offsets.end(), 0);
    empty_paths.edge_sums.assign(graph.starts.size(), 0);
    empty_paths.words.assign(graph.starts.size(), 0);
    entry_digests_[side][0].clear();
    for (const Vertex start : graph.starts) entry_digests_[side][0].push_back(account_digests_[start]);
    for (unsigned depth = 1; depth <= graph.get_depth(side); ++depth) {
      const CycleGraph::Layer& layer = graph.layers[side][depth];
      PathLists& paths = entry_paths_[side][depth];
      const PathLists& sources = entry_paths_[side][depth - 1];
      const size_t estimate = layer.predecessors.size() * sources.offsets.back() / sources.offsets.size();
      paths.reserve_paths(std::min(estimate, kBlockPathCountMax), kBlockPathCountMax);
      PathExtension extension =
          make_extension(side, depth - 1, layer.predecessors, layer.vertices, entry_digests_[side][depth]);
      extension.depth = depth;
      extend_paths(codec_, extension, SIZE_MAX, kBlockPathCountMax - path_count, paths);
      path_count += paths.offsets.back();
      ComputePool::run_pending_jobs();
    }
  }
}

void CycleEnumerator::visit_pairings(const CycleGraph::PairingSet& set,
                                     const std::function<void(const PairingBatch&)>& visit) {
  // The half paths of a batch stay in the first-level cache.
  constexpr size_t kBatchPathCount = 512;
  std::array<PathExtension, 2> extensions;
  for (const Direction side : kDirections) {
    extensions[side] =
        make_extension(side, set.depths[side], set.entries[side], set.meetings, meeting_digests_);
    half_paths_[side].offsets.assign(1, 0);
  }
  for (PairingBatch batch{.lists = {&half_paths_[kForward], &half_paths_[kBackward]}};
       (batch.first_index += batch.count) < set.meetings.size();) {
    size_t count = SIZE_MAX;
    for (const Direction side : kDirections) {
      batch.first_lists[side] += batch.count;
      if (batch.first_lists[side] + 1 == half_paths_[side].offsets.size()) {
        extend_paths(codec_, extensions[side], kBatchPathCount, kBlockPathCountMax, half_paths_[side]);
        batch.first_lists[side] = 0;
      }
      count = std::min(count, half_paths_[side].offsets.size() - 1 - batch.first_lists[side]);
    }
    batch.count = count;
    visit(batch);
  }
}

Array<uint64_t> CycleEnumerator::count_cycles(CycleTotals& totals) {
  for (const uint32_t start_index : graph_.self_loops) {
    const uint64_t digest = account_digests_[graph_.starts[start_index]];
    add_cycles(totals, 1, 1, mix_bits(digest_edge(digest, digest)));
  }
  Array<uint64_t> cycle_counts;
  for (const CycleGraph::PairingSet& set : graph_.pairing_sets) {
    uint64_t* const set_counts = cycle_counts.extend(set.meetings.size());
    uint64_t digest = 0;
    visit_pairings(set, [&](const PairingBatch& batch) {
      digest += join_half_paths(codec_, batch, set_counts + batch.first_index);
      ComputePool::run_pending_jobs();
    });
    if (const uint64_t count = std::reduce(set_counts, cycle_counts.end()); count > 0)
      add_cycles(totals, set.get_cycle_length(), count, digest);
  }
  return cycle_counts;
}

}  // namespace roundtrip
