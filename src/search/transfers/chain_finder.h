// Finds the latest chain on a given path of accounts, in memory that does not depend on the number of
// transfers.
#pragma once

#include <optional>

#include "search/transfers/pair_query.h"
#include "search/transfers/state_set.h"
#include "search/work_budget.h"

namespace roundtrip {

class ChainFinder {
 public:
  // The arguments must outlive the finder.
  ChainFinder(const TransferRule& rule, PairTransfers& transfers, size_t memory_bytes,
              const WorkBudget& budget);

  // Selects one transfer of each of `pairs`, such that they meet the rule in this order and the last is not
  // earlier than `min_last_time`. Returns false if there is no such chain. Of several, it selects the one
  // whose transfers, from the last to the first, are lexicographically greatest.
  bool try_find_chain(std::span<const uint32_t> pairs, int64_t min_last_time);
  // These describe the chain that was found. The index is among the pair's transfers; it may be unknown.
  std::optional<uint32_t> find_index(size_t hop) const {
    return hops_[hop].subset.empty() ? std::optional(hops_[hop].index) : std::nullopt;
  }
  Transfer get_transfer(size_t hop) const { return hops_[hop].transfer; }

 private:
  struct Hop {
    uint32_t pair;
    // If not empty, it replaces the pair's transfers, because the others have unsuitable amounts.
    Array<Transfer> subset;
    // The latest transfer that has not been ruled out.
    uint32_t index;
    Transfer transfer;
    uint32_t chunk_size;
    Array<ChainState> states;
    StateSet set;
  };
  struct IndexRange {
    uint32_t first;
    uint32_t end;
  };

  Transfer read_transfer(const Hop& hop, uint32_t index) {
    return hop.subset.empty() ? transfers_.get_transfer(hop.pair, index) : hop.subset[index];
  }
  void set_index(Hop& hop, uint32_t index);
  uint32_t count_earlier_transfers(const Hop& hop, int64_t time);
  bool try_limit_time(Hop& hop, int64_t max_time, bool& has_changed);
  bool try_meet_times(int64_t min_last_time);
  bool try_restrict_amounts();
  bool try_meet_ratios(int64_t min_last_time);
  IndexRange take_chunk(Hop& hop, IndexRange& range);
  IndexRange find_window(size_t hop);
  bool try_assign_states(size_t hop, IndexRange range);
  bool has_chain(size_t hop, IndexRange range);
  void select_last_feasible(size_t hop, IndexRange range);

  const TransferRule& rule_;
  PairTransfers& transfers_;
  const WorkBudget& budget_;
  const uint32_t chunk_size_max_;
  std::vector<Hop> hops_;
  size_t length_ = 0;
};

}  // namespace roundtrip
