#include "results/witness/witness_filter.h"

#include "results/witness/witness_block.h"

namespace roundtrip {

bool WitnessFilter::filter_block(ByteSpan block, const BlockVisitor& visit) {
  if (!closed_since_) return visit(block);
  Buffer kept_block;
  {
    WitnessBatch kept = decode_witness_block(block);
    CycleTotals totals;
    add_witness_totals(totals, kept);
    kept.keep_witnesses([&](std::span<const WitnessHop> hops) { return hops.back().time >= *closed_since_; });
    CycleTotals kept_totals;
    add_witness_totals(kept_totals, kept);
    subtract_totals(totals, kept_totals);
    add_totals(skipped_totals_, totals);
    if (kept.lengths.empty()) return true;
    encode_witness_block(kept, kept_block);
  }
  return visit(kept_block);
}

}  // namespace roundtrip
