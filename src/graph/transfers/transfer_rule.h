// The conditions that the transfers of a time-ordered cycle must meet. Every comparison of two transfers, in
// the partition phase and in the search, goes through this file.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "graph/direction.h"
#include "graph/graph.pb.h"

namespace roundtrip {

// Ingest keeps one transfer for each source, target, time and amount, so these four identify it.
struct Transfer {
  auto operator<=>(const Transfer&) const = default;

  int64_t time;   // in the job's ticks, from 0
  double amount;  // converted and positive; 0 if the rule has no ratio
};

struct AmountInterval {
  double min;
  double max;
};

class TransferRule {
 public:
  explicit TransferRule(const TransferRuleRecord& record);

  // The least and the greatest time from one transfer to the next, and the greatest from the first to the
  // last.
  int64_t get_min_gap() const { return min_gap_; }
  int64_t get_max_gap() const { return max_gap_; }
  int64_t get_max_span() const { return max_span_; }
  bool compares_amounts() const { return compares_amounts_; }
  // The largest quotient of two consecutive amounts, in either order. It is above 1, and infinite unless the
  // rule has both ratios.
  double get_amount_factor_max() const;

  bool meets_gap(int64_t gap) const { return gap >= min_gap_ && gap <= max_gap_; }
  // False only if no two amounts of these intervals meet the ratios. An absent ratio is NaN, with which every
  // comparison is false.
  bool may_meet_ratios(AmountInterval earlier, AmountInterval later) const {
    return !(later.max < min_ratio_ * earlier.min) && !(later.min > max_ratio_ * earlier.max);
  }
  bool meets_ratios(double earlier_amount, double later_amount) const {
    return may_meet_ratios({earlier_amount, earlier_amount}, {later_amount, later_amount});
  }
  // Whether `later` can be the hop after `earlier`. The span is a condition on the whole cycle.
  bool can_follow(Transfer earlier, Transfer later) const {
    return meets_gap(later.time - earlier.time) && meets_ratios(earlier.amount, later.amount);
  }

  // An interval that has the amount of every transfer that can follow (kForward) or precede (kBackward) one
  // with an amount in `amounts`.
  AmountInterval get_adjacent_amounts(Direction direction, AmountInterval amounts) const;

  // Rows are sorted by amount bucket and then by time, so the transfers that can follow a given one are in a
  // few intervals. Buckets are on a logarithmic scale. All amounts have bucket 0 unless the rule has both
  // ratios.
  uint64_t get_amount_bucket(double amount) const { return std::bit_cast<uint64_t>(amount) >> bucket_shift_; }
  // The first and the last bucket that can have the next transfer after one of `amount` (kForward), or the
  // transfer before it (kBackward).
  std::pair<uint64_t, uint64_t> get_adjacent_buckets(Direction direction, double amount) const;

 private:
  static constexpr unsigned kSingleBucketShift = 63;

  int64_t min_gap_;
  int64_t max_gap_;
  int64_t max_span_;
  double min_ratio_;
  double max_ratio_;
  bool compares_amounts_;
  unsigned bucket_shift_ = kSingleBucketShift;
};

}  // namespace roundtrip
