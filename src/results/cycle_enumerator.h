// Expands a CycleGraph into half paths, and counts the cycles that they form. The writer and every reader of
// a segment use it.
#pragma once

#include "graph/account.h"
#include "results/cycle_totals.h"
#include "results/path_extension.h"

namespace roundtrip {

class CycleEnumerator {
 public:
  // The vertices of `graph` are indexes into `accounts`, which are distinct. `graph` must outlive its use
  // here. Throws kCorrupt if the graph has more than kBlockPathCountMax paths.
  void load_graph(const CycleGraph& graph, const AccountList& accounts);
  const PathCodec& get_codec() const { return codec_; }

  // Calls `visit(index, heads, tails)` with the simple HalfPaths of each pairing of `set`.
  void visit_pairings(const CycleGraph::PairingSet& set, auto visit) {
    std::array<PathExtension, 2> extensions;
    std::array<size_t, 2> first_indexes{};  // of the pairings in `half_paths_`
    for (const Direction side : kDirections)
      extensions[side] = make_extension(side, set.depths[side], set.entries[side], set.meetings);
    for (size_t index = 0; index < set.meetings.size(); ++index) {
      for (const Direction side : kDirections) {
        if (extensions[side].accounts.data() != &set.meetings[index]) continue;
        first_indexes[side] = index;
        extend_paths(codec_, account_digests_, extensions[side], kHalfPathBatchSize, kBlockPathCountMax,
                     half_paths_[side]);
      }
      visit(index, half_paths_[kForward].get_list(index - first_indexes[kForward]),
            half_paths_[kBackward].get_list(index - first_indexes[kBackward]));
    }
  }

  // Adds all cycles to `totals`, and returns the number of cycles of each pairing, in the order of the sets.
  Array<uint64_t> count_cycles(CycleTotals& totals);

 private:
  // The half paths of a batch of pairings stay in the first-level cache.
  static constexpr size_t kHalfPathBatchSize = 768;

  PathExtension make_extension(Direction side, unsigned depth, std::span<const Reference> references,
                               std::span<const Vertex> accounts) const {
    return {side, depth, &entry_paths_[side][depth], graph_->get_vertices(side, depth), references, accounts};
  }

  const CycleGraph* graph_ = nullptr;
  PathCodec codec_;
  Array<uint64_t> account_digests_;
  std::array<std::array<PathLists, kEntryDepthMax + 1>, 2> entry_paths_;  // by Direction and depth
  std::array<PathLists, 2> half_paths_;
};

}  // namespace roundtrip
