// The conditions on times bound differences. So if two chains meet them, the later transfer of each hop gives
// a third, and there is one chain that is latest in every hop. It is found by starting with each pair's last
// transfer and moving a hop back only as far as another forces it, which takes a few binary searches however
// many transfers a pair has. If that chain also meets the ratios, it is the answer.
//
// Otherwise a depth-first search goes from the last hop to the first. It takes a hop's transfers in chunks,
// from the latest on, and passes the states of a whole chunk to the hop before. Chunks grow after each
// failure, so an easy search reads few transfers, and a hard one is nearly one pass over all of them.
#include "search/transfers/chain_finder.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace roundtrip {
namespace {

constexpr uint32_t kFirstChunkSize = 8;
constexpr uint32_t kChunkGrowthFactor = 8;
// The amounts of a hop with at most this many transfers limit those of the other hops.
constexpr uint32_t kShortPairCountMax = 16;
// A subset costs a round of queries, so it must be much smaller than its pair.
constexpr uint32_t kSubsetCountMax = 2048;
constexpr uint32_t kSubsetShareDivisor = 4;
// The memory per state, including the summaries of a StateSet and one transfer of Hop::subset.
constexpr size_t kBytesPerState = 56;

}  // namespace

ChainFinder::ChainFinder(const TransferRule& rule, PairTransfers& transfers, size_t memory_bytes,
                         const WorkBudget& budget)
    : rule_(rule),
      transfers_(transfers),
      budget_(budget),
      chunk_size_max_(std::max<size_t>(memory_bytes / kBytesPerState / kCycleLengthMax, kFirstChunkSize)) {
  for (size_t hop = 0; hop < kCycleLengthMax; ++hop) hops_.push_back({.set = StateSet(rule)});
}

bool ChainFinder::try_find_chain(std::span<const uint32_t> pairs, int64_t min_last_time) {
  length_ = pairs.size();
  for (size_t hop = length_; hop-- > 0;) {
    hops_[hop].pair = pairs[hop];
    hops_[hop].subset.clear();
    hops_[hop].chunk_size = kFirstChunkSize;
    set_index(hops_[hop], transfers_.get_count(pairs[hop]) - 1);
    if (hops_[length_ - 1].transfer.time < min_last_time) return false;
  }
  if (!try_meet_times(min_last_time)) return false;
  for (size_t hop = 1; hop < length_; ++hop) {
    if (!rule_.can_follow(get_transfer(hop - 1), get_transfer(hop))) return try_meet_ratios(min_last_time);
  }
  return true;
}

void ChainFinder::set_index(Hop& hop, uint32_t index) {
  hop.index = index;
  hop.transfer = read_transfer(hop, index);
}

// Searches all transfers of the pair, so that the first steps always read the same pages.
uint32_t ChainFinder::count_earlier_transfers(const Hop& hop, int64_t time) {
  const auto indexes = std::views::iota(
      0U, hop.subset.empty() ? transfers_.get_count(hop.pair) : static_cast<uint32_t>(hop.subset.size()));
  const auto get_time = [&](uint32_t index) { return read_transfer(hop, index).time; };
  return std::ranges::lower_bound(indexes, time, {}, get_time) - indexes.begin();
}

bool ChainFinder::try_limit_time(Hop& hop, int64_t max_time, bool& has_changed) {
  if (hop.transfer.time <= max_time) return true;
  if (hop.index == 0) return false;
  has_changed = true;
  set_index(hop, hop.index - 1);
  if (hop.transfer.time <= max_time) return true;
  const uint32_t count = count_earlier_transfers(hop, max_time + 1);
  if (count > 0) set_index(hop, count - 1);
  return count > 0;
}

// Moves the hops back until their times meet the rule.
bool ChainFinder::try_meet_times(int64_t min_last_time) {
  Hop& last = hops_[length_ - 1];
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (size_t hop = length_ - 1; hop > 0; --hop) {
      if (!try_limit_time(hops_[hop - 1], get_transfer(hop).time - rule_.get_min_gap(), has_changed))
        return false;
    }
    for (size_t hop = 1; hop < length_; ++hop) {
      if (!try_limit_time(hops_[hop], get_transfer(hop - 1).time + rule_.get_max_gap(), has_changed))
        return false;
    }
    if (!try_limit_time(last, get_transfer(0).time + rule_.get_max_span(), has_changed) ||
        last.transfer.time < min_last_time)
      return false;
    if (has_changed) budget_.poll_node();
  }
  return true;
}

// The hops with few transfers limit the amounts of the others. If those limits leave few transfers of a long
// pair, its owner selects them, and the search reads no others. Returns false if they leave none.
bool ChainFinder::try_restrict_amounts() {
  std::array<AmountInterval, kCycleLengthMax> amounts{};
  const auto intersect_amounts = [&](size_t hop, AmountInterval other) {
    amounts[hop] = {std::max(amounts[hop].min, other.min), std::min(amounts[hop].max, other.max)};
  };
  for (size_t hop = 0; hop < length_; ++hop) {
    amounts[hop] = {0, INFINITY};
    if (hops_[hop].index < kShortPairCountMax) {
      const auto get_amount = [&](uint32_t index) { return read_transfer(hops_[hop], index).amount; };
      const auto [min, max] =
          std::ranges::minmax(std::views::iota(0U, hops_[hop].index + 1) | std::views::transform(get_amount));
      amounts[hop] = {min, max};
    }
    if (hop > 0) intersect_amounts(hop, rule_.get_adjacent_amounts(kForward, amounts[hop - 1]));
  }
  for (size_t hop = length_; hop-- > 0;) {
    if (amounts[hop].min > amounts[hop].max) return false;
    if (hop > 0) intersect_amounts(hop - 1, rule_.get_adjacent_amounts(kBackward, amounts[hop]));
  }
  for (size_t index = 0; index < length_; ++index) {
    Hop& hop = hops_[index];
    const uint32_t count_max = std::min(chunk_size_max_, kSubsetCountMax);
    if (hop.index < kSubsetShareDivisor * count_max ||
        (amounts[index].min == 0 && std::isinf(amounts[index].max)) ||
        !transfers_.try_fetch_by_amount(hop.pair, amounts[index], count_max, hop.subset))
      continue;
    hop.subset.resize(std::ranges::upper_bound(hop.subset, hop.transfer, std::less<>()) - hop.subset.begin());
    if (hop.subset.empty()) return false;
    set_index(hop, hop.subset.size() - 1);
  }
  return true;
}

bool ChainFinder::try_meet_ratios(int64_t min_last_time) {
  if (!try_restrict_amounts() || !try_meet_times(min_last_time)) return false;
  Hop& last = hops_[length_ - 1];
  const uint32_t first_index = count_earlier_transfers(last, min_last_time);
  while (true) {
    IndexRange range{first_index, last.index + 1};
    if (const IndexRange chunk = take_chunk(last, range); has_chain(length_ - 1, chunk)) {
      select_last_feasible(length_ - 1, chunk);
      break;
    }
    if (range.first == range.end) return false;
    set_index(last, range.end - 1);
    if (!try_meet_times(min_last_time)) return false;
  }
  for (size_t hop = length_ - 1; hop-- > 0;) {
    IndexRange range = find_window(hop);
    hops_[hop].chunk_size = kFirstChunkSize;
    IndexRange chunk{};
    do {
      check_invariant(range.first < range.end, "a feasible transfer has a feasible predecessor");
      chunk = take_chunk(hops_[hop], range);
    } while (!has_chain(hop, chunk));
    select_last_feasible(hop, chunk);
  }
  return true;
}

// Removes and returns the end of `range`.
ChainFinder::IndexRange ChainFinder::take_chunk(Hop& hop, IndexRange& range) {
  const uint32_t size = std::min(range.end - range.first, hop.chunk_size);
  if (size == hop.chunk_size) hop.chunk_size = std::min(hop.chunk_size * kChunkGrowthFactor, chunk_size_max_);
  range.end -= size;
  return {range.end, range.end + size};
}

// The transfers of `hop` whose times suit the states of the next hop.
ChainFinder::IndexRange ChainFinder::find_window(size_t hop) {
  const auto [first_time, last_time] = hops_[hop + 1].set.get_next_times();
  const uint32_t end = std::min(count_earlier_transfers(hops_[hop], -first_time + 1), hops_[hop].index + 1);
  return {std::min(count_earlier_transfers(hops_[hop], -last_time), end), end};
}

// Gives `hop` the states of the transfers in `range` that the states of the next hop can follow, if there are
// any.
bool ChainFinder::try_assign_states(size_t hop, IndexRange range) {
  Array<ChainState>& states = hops_[hop].states;
  states.clear();
  for (uint32_t index = range.end; index-- > range.first;) {
    const auto [time, amount] = read_transfer(hops_[hop], index);
    const int64_t origin = hop + 1 == length_ ? -time : hops_[hop + 1].set.find_origin(-time, amount);
    if (origin != StateSet::kInfeasible) states.push_back({-time, amount, origin});
  }
  if (!states.empty()) hops_[hop].set.assign_states(kBackward, states);
  return !states.empty();
}

// Whether a chain leads from the first hop through a transfer in `range` to a state of the next hop.
bool ChainFinder::has_chain(size_t hop, IndexRange range) {
  budget_.poll_node();
  if (!try_assign_states(hop, range)) return false;
  if (hop == 0) return true;
  for (IndexRange window = find_window(hop - 1); window.first < window.end;) {
    if (has_chain(hop - 1, take_chunk(hops_[hop - 1], window))) return true;
  }
  return false;
}

// has_chain holds for `range`. Leaves the last transfer for which it holds as the only state of `hop`.
void ChainFinder::select_last_feasible(size_t hop, IndexRange range) {
  while (range.end - range.first > 1) {
    const uint32_t middle = range.first + (range.end - range.first) / 2;
    (has_chain(hop, {middle, range.end}) ? range.first : range.end) = middle;
  }
  set_index(hops_[hop], range.first);
  try_assign_states(hop, range);
}

}  // namespace roundtrip
