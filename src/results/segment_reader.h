// A segment is a sequence of independent blocks. Each has a header, its own account IDs and a checksum, so
// it decodes with no graph and no cluster, and concatenated segments are a valid segment.
// Every function throws Error(kCorrupt) on malformed bytes.
#pragma once

#include <memory>
#include <span>

#include "graph/account.h"
#include "results/block_format.h"
#include "results/cycle_graph.h"
#include "results/cycle_totals.h"

namespace roundtrip {

// Decodes only the accounts of `block`. They include every account on its cycles.
AccountList read_block_accounts(ByteSpan block);

class BlockReader {
 public:
  // With `required_account`, an index into read_block_accounts, only the cycles through it are visited, and
  // only the pairings and accounts that those need are expanded.
  explicit BlockReader(ByteSpan block, uint32_t required_account = kNoVertex);
  ~BlockReader();

  const AccountList& get_accounts() const;
  // Counts and digests the individual cycles, without rotating them. Not for a `required_account`.
  CycleTotals compute_totals();
  void visit_cycles(const CycleBatchVisitor& visit);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
