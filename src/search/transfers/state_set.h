// A chain is a sequence of transfers that meets the rule, read either forward or backward in time. Its state
// is all that matters for extending it. Times are negated in the backward direction, so that they ascend
// along every chain and one piece of code serves both.
#pragma once

#include <optional>
#include <vector>

#include "base/array.h"
#include "graph/transfers/transfer_rule.h"

namespace roundtrip {

// Converts a time into that of `direction`, and back.
inline int64_t orient_time(Direction direction, int64_t time) { return direction == kForward ? time : -time; }

// Both bounds are included.
struct TickInterval {
  int64_t first;
  int64_t last;
};

// The last transfer of one or more chains.
struct ChainState {
  int64_t time;
  double amount;
  // The latest first time among those chains. It leaves the most room in the span, so no other is needed.
  int64_t origin;
  uint32_t tag = 0;  // for the owner's use
  bool is_extensible = true;
};

// The subrange of `states`, which ascend by time, whose times are in `times`.
std::span<const ChainState> select_states(std::span<const ChainState> states, TickInterval times);

// Finds out which transfers can extend a set of chains that end at one vertex. Not thread-safe.
class StateSet {
 public:
  static constexpr int64_t kInfeasible = INT64_MIN;

  // `rule` must outlive the set.
  explicit StateSet(const TransferRule& rule) : rule_(&rule) {}

  // `states` is not empty, ascends by time, and stays valid while the set is used.
  void assign_states(Direction direction, std::span<const ChainState> states);

  // An interval that has the time of every transfer that can extend a chain.
  TickInterval get_next_times() const {
    return {states_.front().time + rule_->get_min_gap(),
            std::min(states_.back().time + rule_->get_max_gap(), max_origin_ + rule_->get_max_span())};
  }

  // The latest origin among the chains that the transfer can extend, or kInfeasible.
  int64_t find_origin(int64_t time, double amount) const {
    const int64_t too_early = time - rule_->get_max_span() - 1;
    int64_t origin = too_early;
    if (states_.size() > kBlockSize) {
      origin = search_blocks(time, amount, too_early);
    } else {
      for (const ChainState& state : states_) {
        if (can_extend(state, time, amount)) origin = std::max(origin, state.origin);
      }
    }
    return origin > too_early ? origin : kInfeasible;
  }

 private:
  static constexpr unsigned kBlockBitCount = 3;
  static constexpr size_t kBlockSize = size_t{1} << kBlockBitCount;

  struct Summary {
    int64_t max_origin;
    AmountInterval amounts;
  };

  bool may_meet_ratios(AmountInterval amounts, double next_amount) const {
    return direction_ == kForward ? rule_->may_meet_ratios(amounts, {next_amount, next_amount})
                                  : rule_->may_meet_ratios({next_amount, next_amount}, amounts);
  }
  bool can_extend(const ChainState& state, int64_t time, double amount) const {
    return rule_->meets_gap(time - state.time) && may_meet_ratios({state.amount, state.amount}, amount);
  }
  void summarize_blocks();
  // Level 0 has the single states, and each further level the whole blocks of kBlockSize elements of the
  // last.
  Summary get_summary(size_t level, size_t index) const;
  int64_t search_blocks(int64_t time, double amount, int64_t origin) const;
  // The indexes of the states whose amounts meet the ratios with `amount`. Absent until the searches have
  // cost as much as sorting the states.
  std::optional<std::span<const uint32_t>> try_select_by_amount(double amount) const;

  const TransferRule* rule_;
  Direction direction_ = kForward;
  std::span<const ChainState> states_;
  int64_t max_origin_ = 0;
  std::vector<Array<Summary>> summaries_;  // element i is level i + 1
  mutable size_t step_count_ = 0;          // of the searches of these states
  mutable Array<uint32_t> amount_order_;   // the indexes of the states by amount, or empty
};

}  // namespace roundtrip
