#include "graph/transfers/transfer_rule.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace roundtrip {
namespace {

// Decimal amounts are rounded to binary. With this tolerance, 13.00 followed by 11.70 meets the ratio 0.9.
constexpr double kRatioTolerance = 1e-14;
constexpr int kMantissaBitCount = std::numeric_limits<double>::digits - 1;
constexpr double kBucketWidthMin = 1e-4;
// Beyond this, a ratio is too extreme to be worth buckets.
constexpr double kBucketedRatioMax = 1e6;
// Products and quotients of smaller amounts can be subnormal, and then have no relative precision.
constexpr double kPreciseAmountMin = 1e-290;
constexpr double kPreciseAmountMax = 1e290;
// Covers the rounding of a product and a quotient.
constexpr double kRoundingMargin = 1e-12;

bool is_bucketed_ratio(double ratio) { return ratio >= 1 / kBucketedRatioMax && ratio <= kBucketedRatioMax; }

// The amounts between the two ratios cover two to four buckets. The result determines the bytes of a piece,
// so it uses only exactly rounded operations.
unsigned select_bucket_shift(double ratio_quotient) {
  const double octave_count = ratio_quotient < 2 ? ratio_quotient - 1 : std::ilogb(ratio_quotient);
  return kMantissaBitCount + std::ilogb(std::max(octave_count, kBucketWidthMin));
}

}  // namespace

TransferRule::TransferRule(const TransferRuleRecord& record)
    : min_gap_(record.min_gap()),
      max_gap_(std::min(record.max_gap(), record.max_span())),
      max_span_(record.max_span()),
      min_ratio_(record.has_min_ratio() ? record.min_ratio() * (1 - kRatioTolerance) : NAN),
      max_ratio_(record.has_max_ratio() ? record.max_ratio() * (1 + kRatioTolerance) : NAN),
      compares_amounts_(record.has_min_ratio() || record.has_max_ratio()) {
  if (is_bucketed_ratio(min_ratio_) && is_bucketed_ratio(max_ratio_))
    bucket_shift_ = select_bucket_shift(max_ratio_ / min_ratio_);
}

double TransferRule::get_amount_factor_max() const {
  return std::isnan(min_ratio_) || std::isnan(max_ratio_) ? INFINITY : std::max(max_ratio_, 1 / min_ratio_);
}

AmountInterval TransferRule::get_adjacent_amounts(Direction direction, AmountInterval amounts) const {
  const double low_factor = direction == kForward ? min_ratio_ : 1 / max_ratio_;
  const double high_factor = direction == kForward ? max_ratio_ : 1 / min_ratio_;
  AmountInterval adjacent{0, INFINITY};
  if (is_bucketed_ratio(low_factor) && amounts.min >= kPreciseAmountMin)
    adjacent.min = std::min(amounts.min, kPreciseAmountMax) * low_factor * (1 - kRoundingMargin);
  if (is_bucketed_ratio(high_factor) && amounts.max <= kPreciseAmountMax)
    adjacent.max = std::max(amounts.max, kPreciseAmountMin) * high_factor * (1 + kRoundingMargin);
  return adjacent;
}

std::pair<uint64_t, uint64_t> TransferRule::get_adjacent_buckets(Direction direction, double amount) const {
  if (bucket_shift_ == kSingleBucketShift) return {0, 0};
  const AmountInterval adjacent = get_adjacent_amounts(direction, {amount, amount});
  return {get_amount_bucket(adjacent.min), get_amount_bucket(adjacent.max)};
}

}  // namespace roundtrip
