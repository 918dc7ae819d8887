// Applies a CycleQuery to one block.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <optional>

#include "index/query.pb.h"
#include "results/line_renderer.h"
#include "results/segment_reader.h"
#include "results/witness/witness_block.h"

namespace roundtrip {

CycleTextOptions get_text_options(const CycleQuery& query);

// Removes the cycles that ended before the `closed_since` of `query`, if it has one.
void apply_closed_since(const CycleQuery& query, BlockReader& reader);

// Cycles of one length, in canonical rotation. The spans are valid only during the visit.
struct MatchedCycles {
  size_t get_count() const { return indexes.size() / length; }
  std::span<const uint32_t> get_cycle(size_t index) const { return indexes.subspan(index * length, length); }
  MatchedCycles get_slice(size_t first_index, size_t count) const {
    return {accounts, length, indexes.subspan(first_index * length, count * length), witness};
  }

  const AccountList& accounts;
  unsigned length;
  std::span<const uint32_t> indexes;  // into `accounts`
  // If the query lists transfers, there is one cycle, and these are its hops.
  std::span<const WitnessHop> witness;
};

class BlockQuery {
 public:
  // Returns false to stop.
  using Visitor = std::function<bool(const MatchedCycles& cycles)>;

  // `query` must outlive this object.
  explicit BlockQuery(const CycleQuery& query);

  // Visits the matching cycles with a length in [min_length, max_length], in the same order in every call.
  // Returns false if `visit` did. Throws kCorrupt. See BlockReader::visit_cycles for `checkpoint`.
  bool visit_matches(ByteSpan block, unsigned min_length, unsigned max_length, uint64_t& checkpoint,
                     const Visitor& visit);

  // For a visitor: appends the rows of some of its cycles.
  void append_rows(const MatchedCycles& cycles, std::string& rows);

 private:
  struct AccountHash {
    using is_avalanching = std::true_type;
    size_t operator()(AccountView account) const { return account.compute_hash(); }
  };

  // Returns the number of marked accounts.
  size_t mark_accounts(const AccountList& accounts, std::span<uint8_t> is_marked) const;
  bool visit_witnesses(const WitnessBatch& batch, const Visitor& visit) const;

  const CycleQuery& query_;
  const CycleTextOptions options_;
  boost::unordered_flat_set<AccountView, AccountHash> accounts_;
  std::optional<LineRenderer> renderer_;  // of the current block
};

}  // namespace roundtrip
