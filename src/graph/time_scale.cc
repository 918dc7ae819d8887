#include "graph/time_scale.h"

#include <algorithm>

#include "base/divider.h"
#include "base/error.h"

namespace roundtrip {
namespace {

int64_t compute_ticks_per_unit(uint32_t fraction_digits) {
  check_invariant(fraction_digits <= kTimeFractionDigits, "a tick is a multiple of the unit of a fraction");
  int64_t count = 1;
  for (uint32_t digit = 0; digit < fraction_digits; ++digit) count *= 10;
  return count;
}

}  // namespace

uint32_t count_fraction_digits(uint64_t fraction) {
  if (fraction == 0) return 0;
  uint32_t digit_count = kTimeFractionDigits;
  for (; fraction % 10 == 0; fraction /= 10) --digit_count;
  return digit_count;
}

TimeScale make_time_scale(ExactTime earliest, ExactTime latest, uint32_t fraction_digits) {
  const int64_t ticks_per_unit = compute_ticks_per_unit(fraction_digits);
  const __int128_t tick_max = (__int128_t{latest.whole} - earliest.whole) * ticks_per_unit +
                              latest.fraction / (kTimeFractionScale / ticks_per_unit);
  if (tick_max > kTickMax) {
    throw Error(
        ErrorCode::kInvalidInput,
        "the times range from {} to {} (in Unix seconds, if they are calendar times) and have up to {} "
        "digits after the decimal point, which makes more than 2^61 steps; leave out the outliers with "
        "--since and --until, or round the times",
        earliest.whole, latest.whole, fraction_digits);
  }
  TimeScale scale;
  scale.set_origin(earliest.whole);
  scale.set_fraction_digits(fraction_digits);
  scale.set_tick_max(static_cast<int64_t>(tick_max));
  return scale;
}

TickConverter::TickConverter(const TimeScale& scale)
    : origin_(scale.origin()),
      tick_max_(scale.tick_max()),
      ticks_per_unit_(compute_ticks_per_unit(scale.fraction_digits())),
      tick_fraction_(kTimeFractionScale / ticks_per_unit_) {}

ExactTime TickConverter::to_time(int64_t tick) const {
  return {origin_ + tick / ticks_per_unit_, tick % ticks_per_unit_ * tick_fraction_};
}

int64_t TickConverter::find_first_tick(ExactTime time) const {
  const __int128_t tick = (__int128_t{time.whole} - origin_) * ticks_per_unit_ +
                          divide_rounding_up(time.fraction, tick_fraction_);
  return static_cast<int64_t>(std::clamp<__int128_t>(tick, 0, tick_max_ + 1));
}

int64_t TickConverter::count_ticks(ExactTime duration) const {
  return static_cast<int64_t>(std::min<__int128_t>(
      __int128_t{duration.whole} * ticks_per_unit_ + duration.fraction / tick_fraction_, tick_max_));
}

}  // namespace roundtrip
