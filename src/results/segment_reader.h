// A segment is a sequence of independent blocks. Each has a header, its own account IDs and a checksum, so
// it decodes with no graph and no cluster, and concatenated segments are a valid segment.
// Every function throws Error(kCorrupt) on malformed bytes.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "graph/account.h"
#include "results/cycle_graph.h"
#include "results/segment.pb.h"

namespace roundtrip {

inline constexpr size_t kBlockHeaderBytes = 16;

void add_cycles(CycleTotals& sum, unsigned length, uint64_t cycle_count, uint64_t digest);
void add_totals(CycleTotals& sum, const CycleTotals& part);

// The size of the block, header included, that starts with these kBlockHeaderBytes.
size_t get_block_size(ByteSpan header);

// Decodes only the accounts of `block`. They include every account on its cycles.
AccountList read_block_accounts(ByteSpan block);

// Cycles of one length: `account_indexes` has `length` indexes into the block's accounts per cycle, in
// canonical rotation. A batch has at most a few thousand cycles.
using CycleBatchVisitor = std::function<void(unsigned length, std::span<const uint32_t> account_indexes)>;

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
