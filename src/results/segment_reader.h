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
  explicit BlockReader(ByteSpan block);
  ~BlockReader();

  const AccountList& get_accounts() const;
  // Counts and digests the individual cycles, without rotating them.
  CycleTotals compute_totals();
  void visit_cycles(const CycleBatchVisitor& visit);
  // Visits only the cycles through the account at `account_index`.
  void visit_cycles_through(uint32_t account_index, const CycleBatchVisitor& visit);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
