// A segment block of time-ordered cycles, each with its witness: the transfers that went round it. It has the
// header of results/block_format.h with the version kWitnessBlockVersion, and decodes with no graph.
//
//   payload = AccountList cycle_count:varint cycle*
//   cycle   = length:u8 hop*                            the earliest transfer comes first
//   hop     = source:varint                             an index into the accounts
//             fraction_digits:u8 time:varint details    see graph/transfers/transfer_details.h
//
// `time` is the zigzag-encoded difference, modulo 2^64, between the units of the hop's normalized time and
// those of the block's previous hop, or 0.
#pragma once

#include <functional>
#include <span>

#include "graph/account.h"
#include "graph/time_scale.h"
#include "results/cycle_graph.h"
#include "results/cycle_totals.h"

namespace roundtrip {

// One transfer of a witness. Its target is the source of the next hop, or of the first hop if it is the last.
struct WitnessHop {
  uint32_t source_index;  // into WitnessBatch::accounts
  ExactTime time;
  ByteSpan details;  // not owned
};

struct WitnessBatch {
  AccountList accounts;    // distinct
  Array<uint8_t> lengths;  // of the cycles
  Array<WitnessHop> hops;  // of all cycles, each from its earliest transfer to its latest

  // Calls `visit(std::span<const WitnessHop>)` for each cycle.
  void visit_witnesses(auto visit) const {
    const WitnessHop* first_hop = hops.data();
    for (const size_t length : lengths)
      visit(std::span(std::exchange(first_hop, first_hop + length), length));
  }
  // Removes the cycles for whose hops `is_kept` returns false. It is called once for each, in order.
  void keep_witnesses(const std::function<bool(std::span<const WitnessHop>)>& is_kept);
  // The index of the hop that leaves the smallest account.
  size_t find_canonical_start(std::span<const WitnessHop> witness) const;
};

// Replaces `block`. A reader holds about five times the size of a block, so a batch should have at most about
// 100,000 hops or 4 MiB of details.
void encode_witness_block(const WitnessBatch& batch, Buffer& block);

// The details of the result point into `block`. Throws kCorrupt.
WitnessBatch decode_witness_block(ByteSpan block);

// Counts and digests the cycles, exactly as those of a plain job. It needs no times and no details.
void add_witness_totals(CycleTotals& totals, const WitnessBatch& batch);

// Visits the cycles in canonical rotation, grouped by length.
void list_witness_cycles(const WitnessBatch& batch, const CycleBatchVisitor& visit);

}  // namespace roundtrip
