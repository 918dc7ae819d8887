#include "ingest/transfers/transfer_pruner.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr size_t kScannedPartnerCountMax = 16;
// A bucket is the exponent of an amount and five bits of its mantissa, so it is at most 3% wide.
constexpr int kBucketShift = 47;
constexpr size_t kBucketCount = size_t{1} << (63 - kBucketShift);
constexpr size_t kWordBitCount = 64;

// Within these limits, no amount along a cycle overflows or loses precision. Ratios and amounts beyond them
// are not compared.
constexpr double kComparedRatioMax = 1e6;
constexpr double kComparedAmountMax = 1e100;
// Covers the tolerance of the rule and the rounding of all products along a cycle.
constexpr double kRatioMargin = 1e-9;

size_t get_bucket(double amount) { return std::bit_cast<uint64_t>(amount) >> kBucketShift; }

bool is_compared(double value, double limit) { return value >= 1 / limit && value <= limit; }

// Unlike std::pow, it gives the same result on every machine.
double raise_to_power(double base, uint32_t exponent) {
  double power = 1;
  for (uint32_t step = 0; step < exponent; ++step) power *= base;
  return power;
}

}  // namespace

// The partner is `step_count_min` to `step_count_max` hops away from the tested transfer.
TransferPruner::PartnerBounds TransferPruner::make_bounds(const TransferRuleRecord& rule,
                                                          uint32_t step_count_min, uint32_t step_count_max,
                                                          bool is_partner_later) {
  const int64_t duration_min = rule.min_gap() * step_count_min;
  const auto duration_max = static_cast<int64_t>(
      std::min<__int128_t>(__int128_t{rule.max_gap()} * step_count_max, rule.max_span()));
  const auto list_powers = [&](double ratio) {
    return std::array{raise_to_power(ratio, step_count_min), raise_to_power(ratio, step_count_max)};
  };
  const double factor_min = is_compared(rule.min_ratio(), kComparedRatioMax)
                                ? std::ranges::min(list_powers(rule.min_ratio())) * (1 - kRatioMargin)
                                : 0;
  const double factor_max = is_compared(rule.max_ratio(), kComparedRatioMax)
                                ? std::ranges::max(list_powers(rule.max_ratio())) * (1 + kRatioMargin)
                                : INFINITY;
  if (is_partner_later) return {duration_min, duration_max, factor_min, factor_max};
  return {-duration_max, -duration_min, 1 / factor_max, factor_min == 0 ? INFINITY : 1 / factor_min};
}

// A closing partner is the first or last transfer of the cycle, so it is chained at its other end.
TransferPruner::TransferPruner(const TransferRuleRecord& rule, uint32_t min_length, uint32_t max_length,
                               Direction direction)
    : direction_(direction),
      excludes_two_cycles_(min_length > 2),
      chained_window_(make_bounds(rule, 1, 1, direction == kBackward), /*required_flags=*/0),
      closing_window_(make_bounds(rule, std::max(min_length, 2U) - 1, max_length - 1, direction == kForward),
                      get_chained_flag(get_opposite(direction))) {}

void TransferPruner::start_account() {
  chained_window_.clear(partners_);
  closing_window_.clear(partners_);
  partners_.clear();
  has_too_many_partners_ = false;
}

void TransferPruner::PartnerWindow::clear(std::span<const Partner> partners) {
  for (size_t index = counted_begin_; index < counted_end_; ++index) update_count(partners[index], -1);
  begin_ = end_ = counted_begin_ = counted_end_ = bucket_max_ = 0;
  bucket_min_ = SIZE_MAX;
}

bool TransferPruner::PartnerWindow::may_have_partner(std::span<const Partner> partners, Transfer transfer,
                                                     Vertex excluded_neighbor) {
  while (begin_ < partners.size() && partners[begin_].transfer.time < transfer.time + bounds_.time_offset_min)
    ++begin_;
  end_ = std::max(end_, begin_);
  while (end_ < partners.size() && partners[end_].transfer.time <= transfer.time + bounds_.time_offset_max)
    ++end_;

  const bool compares_amount = is_compared(transfer.amount, kComparedAmountMax);
  const double amount_min = compares_amount ? transfer.amount * bounds_.amount_factor_min : 0;
  const double amount_max = compares_amount ? transfer.amount * bounds_.amount_factor_max : INFINITY;
  if (end_ - begin_ > kScannedPartnerCountMax) {
    count_amounts(partners, begin_, end_);
    return has_counted_amount(amount_min, amount_max);
  }
  return std::ranges::any_of(partners.subspan(begin_, end_ - begin_), [&](const Partner& partner) {
    return (partner.transfer.amount >= amount_min) & (partner.transfer.amount <= amount_max) &
           (partner.neighbor != excluded_neighbor) & ((partner.flags & required_flags_) == required_flags_);
  });
}

// Neither bound is less than in the previous call.
void TransferPruner::PartnerWindow::count_amounts(std::span<const Partner> partners, size_t begin,
                                                  size_t end) {
  if (counts_.empty()) {
    counts_.assign(kBucketCount, 0);
    occupied_bits_.assign(kBucketCount / kWordBitCount, 0);
  }
  for (size_t index = counted_begin_; index < std::min(begin, counted_end_); ++index)
    update_count(partners[index], -1);
  for (size_t index = std::max(begin, counted_end_); index < end; ++index) update_count(partners[index], 1);
  counted_begin_ = begin;
  counted_end_ = end;
}

void TransferPruner::PartnerWindow::update_count(const Partner& partner, int change) {
  if ((partner.flags & required_flags_) != required_flags_) return;
  const size_t bucket = get_bucket(partner.transfer.amount);
  const uint64_t bit = uint64_t{1} << bucket % kWordBitCount;
  uint64_t& word = occupied_bits_[bucket / kWordBitCount];
  counts_[bucket] += change;
  word = counts_[bucket] != 0 ? word | bit : word & ~bit;
  bucket_min_ = std::min(bucket_min_, bucket);
  bucket_max_ = std::max(bucket_max_, bucket);
}

bool TransferPruner::PartnerWindow::has_counted_amount(double amount_min, double amount_max) const {
  const size_t last_bucket = std::min(get_bucket(amount_max), bucket_max_);
  for (size_t bucket = std::max(get_bucket(amount_min), bucket_min_); bucket <= last_bucket;
       bucket += kWordBitCount - bucket % kWordBitCount) {
    const uint64_t later_bits = occupied_bits_[bucket / kWordBitCount] >> bucket % kWordBitCount;
    if (later_bits != 0) return bucket + std::countr_zero(later_bits) <= last_bucket;
  }
  return false;
}

}  // namespace roundtrip
