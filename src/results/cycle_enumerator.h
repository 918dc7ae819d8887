// Expands a CycleGraph into half paths, and counts the cycles that they form. The writer and every reader of
// a segment use it.
#pragma once

#include "results/cycle_totals.h"
#include "results/path_extension.h"

namespace roundtrip {

class CycleEnumerator {
 public:
  // The vertices of `graph` are indexes into `account_digests`, one for each distinct account. `graph` must
  // outlive its use here. Throws kCorrupt if the graph has more than kBlockPathCountMax paths.
  CycleEnumerator(const CycleGraph& graph, Array<uint64_t> account_digests);
  const PathCodec& get_codec() const { return codec_; }

  // Visits the simple half paths of all pairings of `set`, in order.
  void visit_pairings(const CycleGraph::PairingSet& set,
                      const std::function<void(const PairingBatch&)>& visit);

  // Adds all cycles to `totals`, and returns the number of cycles of each pairing, in the order of the sets.
  Array<uint64_t> count_cycles(CycleTotals& totals);

 private:
  // Also stores the digests of `accounts` in `digests`.
  PathExtension make_extension(Direction side, unsigned source_depth, std::span<const Reference> references,
                               std::span<const Vertex> accounts, Array<uint64_t>& digests) const;

  const CycleGraph& graph_;
  const PathCodec codec_;
  const Array<uint64_t> account_digests_;
  std::array<std::array<PathLists, kEntryDepthMax + 1>, 2> entry_paths_;  // by Direction and depth
  std::array<std::array<Array<uint64_t>, kEntryDepthMax + 1>, 2> entry_digests_;
  Array<uint64_t> meeting_digests_;
  std::array<PathLists, 2> half_paths_;
};

}  // namespace roundtrip
