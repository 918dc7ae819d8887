// Turns cycles over ranks into self-contained segment blocks, and counts and digests each cycle on the way.
#pragma once

#include <functional>
#include <map>

#include "graph/vertex_index.h"
#include "results/block_encoder.h"
#include "results/cycle_enumerator.h"
#include "results/cycle_totals.h"

namespace roundtrip {

// Replaces `accounts` with the accounts of `vertices`, in order.
using AccountResolver = std::function<void(std::span<const Vertex> vertices, AccountList& accounts)>;
using BlockConsumer = std::function<void(ByteSpan block)>;

class SegmentWriter {
 public:
  // Without `consume_block` the writer only counts.
  SegmentWriter(AccountResolver resolve_accounts, BlockConsumer consume_block)
      : resolve_accounts_(std::move(resolve_accounts)), consume_block_(std::move(consume_block)) {}

  // Writes the groups that have a cycle as one block, and returns the number of cycles. Overwrites the
  // vertices of `graph`.
  uint64_t write_block(CycleGraph& graph);

  const CycleTotals& get_totals() const { return totals_; }
  // The few start vertices with the most cycles.
  const std::map<Vertex, uint64_t>& get_heaviest_starts() const { return heaviest_starts_; }

 private:
  void replace_vertices_with_indexes(CycleGraph& graph);
  void record_start(Vertex start, uint64_t cycle_count);

  AccountResolver resolve_accounts_;
  BlockConsumer consume_block_;
  VertexIndex vertex_index_;
  Array<Vertex> vertices_;
  AccountList accounts_;
  CycleEnumerator enumerator_;
  BlockEncoder encoder_;
  CycleTotals totals_;
  std::map<Vertex, uint64_t> heaviest_starts_;
};

}  // namespace roundtrip
