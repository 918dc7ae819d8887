#include "search/transfers/state_set.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace roundtrip {
namespace {

// A search that ends within this many steps is cheaper than the binary searches by amount.
constexpr size_t kShortSearchStepCount = 32;
// Sorting by amount costs about this many steps for each state.
constexpr size_t kSortStepsPerState = 16;

}  // namespace

std::span<const ChainState> select_states(std::span<const ChainState> states, TickInterval times) {
  const auto first = std::ranges::lower_bound(states, times.first, {}, &ChainState::time);
  return {first, std::ranges::upper_bound(first, states.end(), times.last, {}, &ChainState::time)};
}

void StateSet::assign_states(Direction direction, std::span<const ChainState> states) {
  direction_ = direction;
  states_ = states;
  max_origin_ = std::ranges::max(states, {}, &ChainState::origin).origin;
  if (states.size() > kBlockSize) summarize_blocks();
}

void StateSet::summarize_blocks() {
  step_count_ = 0;
  amount_order_.clear();
  for (size_t level = 0, count = states_.size() / kBlockSize; count > 0; ++level, count /= kBlockSize) {
    if (summaries_.size() == level) summaries_.emplace_back();
    summaries_[level].resize(count);
    for (size_t block = 0; block < count; ++block) {
      Summary summary = get_summary(level, block * kBlockSize);
      for (size_t offset = 1; offset < kBlockSize; ++offset) {
        const auto [max_origin, amounts] = get_summary(level, block * kBlockSize + offset);
        summary = {std::max(summary.max_origin, max_origin),
                   {std::min(summary.amounts.min, amounts.min), std::max(summary.amounts.max, amounts.max)}};
      }
      summaries_[level][block] = summary;
    }
  }
}

StateSet::Summary StateSet::get_summary(size_t level, size_t index) const {
  if (level > 0) return summaries_[level - 1][index];
  return {states_[index].origin, {states_[index].amount, states_[index].amount}};
}

// Visits the states within the gap from the latest to the earliest, and skips each block that cannot improve
// on `origin`. Without the blocks, two adjacent hops with a million transfers each could take quadratic time.
// Blocks do not help if scattered amounts rarely meet the ratios. So after as many steps as there are states
// with a suitable amount, the search examines only those.
int64_t StateSet::search_blocks(int64_t time, double amount, int64_t origin) const {
  size_t end =
      std::ranges::upper_bound(states_, time - rule_->get_min_gap(), {}, &ChainState::time) - states_.begin();
  const size_t first_step = step_count_;
  std::optional<std::span<const uint32_t>> matches;
  // No state's origin is later than its time.
  while (end > 0 && states_[end - 1].time > origin && time - states_[end - 1].time <= rule_->get_max_gap()) {
    const size_t step = step_count_++ - first_step;
    if (step == kShortSearchStepCount) matches = try_select_by_amount(amount);
    if (matches && step >= matches->size()) {
      for (const uint32_t index : *matches) {
        if (can_extend(states_[index], time, amount)) origin = std::max(origin, states_[index].origin);
      }
      break;
    }
    size_t level = std::countr_zero(end) / kBlockBitCount;
    for (;; --level) {
      const Summary summary = get_summary(level, (end >> (level * kBlockBitCount)) - 1);
      if (summary.max_origin <= origin || !may_meet_ratios(summary.amounts, amount)) break;
      if (level == 0) {
        origin = summary.max_origin;
        break;
      }
    }
    end -= size_t{1} << (level * kBlockBitCount);
  }
  return origin;
}

std::optional<std::span<const uint32_t>> StateSet::try_select_by_amount(double amount) const {
  if (!rule_->compares_amounts() || step_count_ < kSortStepsPerState * states_.size()) return std::nullopt;
  const auto get_amount = [&](uint32_t index) { return states_[index].amount; };
  if (amount_order_.empty()) {
    amount_order_.resize(states_.size());
    std::iota(amount_order_.begin(), amount_order_.end(), 0U);
    std::ranges::sort(amount_order_, {}, get_amount);
  }
  const auto is_too_small = [&](double other) { return !may_meet_ratios({0, other}, amount); };
  const auto is_not_too_large = [&](double other) { return may_meet_ratios({other, INFINITY}, amount); };
  uint32_t* first = std::ranges::partition_point(amount_order_, is_too_small, get_amount);
  return std::span(first,
                   std::ranges::partition_point(first, amount_order_.end(), is_not_too_large, get_amount));
}

}  // namespace roundtrip
