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

// The cycles with a length in [min_length, max_length] that pass through a marked account.
struct CycleSelection {
  // Sets the element of `is_marked` to 1 for each account to mark. It has one 0 per account before.
  std::function<void(const AccountList& accounts, std::span<uint8_t> is_marked)> mark_accounts;
  unsigned min_length = 1;
  unsigned max_length = kCycleLengthMax;
};

struct WitnessBatch;

class BlockReader {
 public:
  explicit BlockReader(ByteSpan block);
  // Visits only the selected cycles, and keeps only the pairings and accounts that those need. A block
  // without a marked account is not decoded beyond its accounts.
  BlockReader(ByteSpan block, const CycleSelection& selection);
  ~BlockReader();

  const AccountList& get_accounts() const;
  // Counts and digests the individual cycles, without rotating them. Not for a CycleSelection.
  CycleTotals compute_totals();
  // A block can have billions of cycles, so a listing can be resumed. It starts at `*checkpoint`, where 0 is
  // the start of the block, and may advance that between two batches. With the same selection, a listing from
  // the new value visits the same later batches.
  void visit_cycles(const CycleBatchVisitor& visit, uint64_t* checkpoint = nullptr);
  // The cycles that visit_cycles lists, of a block of a time-ordered job. The caller may remove some.
  WitnessBatch& get_witnesses();
  // Null for a block of a time-ordered job. With a CycleSelection, it has the selected cycles and some
  // others.
  const CycleGraph* find_graph() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
