// Turns cycles over ranks into self-contained segment blocks, and counts and digests each cycle on the way.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "graph/account.h"
#include "results/cycle_enumerator.h"
#include "results/cycle_totals.h"

namespace roundtrip {

// Replaces `accounts` with the accounts of `vertices`, in order.
using AccountResolver = std::function<void(std::span<const Vertex> vertices, AccountList& accounts)>;
using BlockConsumer = std::function<void(ByteSpan block)>;

class SegmentWriter {
 public:
  // Without `consume_block` the writer only counts.
  SegmentWriter(AccountResolver resolve_accounts, BlockConsumer consume_block,
                std::set<Vertex> counted_starts = {})
      : resolve_accounts_(std::move(resolve_accounts)),
        consume_block_(std::move(consume_block)),
        counted_starts_(std::move(counted_starts)) {}

  // Writes the cycles of each of `graphs`, if any, as one block, and returns their total number. Resolves the
  // accounts of all of them in one call. Empties the graphs.
  uint64_t write_blocks(std::span<CycleGraph> graphs);
  uint64_t write_block(CycleGraph& graph) { return write_blocks({&graph, 1}); }

  const CycleTotals& get_totals() const { return totals_; }
  // The number of cycles of each of the `counted_starts` that has any.
  const std::map<Vertex, uint64_t>& get_heaviest_starts() const { return heaviest_starts_; }

 private:
  uint64_t write_numbered_block(CycleGraph& graph, std::span<const Vertex> starts, AccountList accounts);
  uint64_t record_starts(const CycleGraph& graph, std::span<const Vertex> starts,
                         std::span<const uint64_t> cycle_counts);
  void record_start(Vertex start, uint64_t cycle_count);

  AccountResolver resolve_accounts_;
  BlockConsumer consume_block_;
  std::set<Vertex> counted_starts_;
  CycleTotals totals_;
  std::map<Vertex, uint64_t> heaviest_starts_;
};

}  // namespace roundtrip
