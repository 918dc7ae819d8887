// The times of a time-ordered job are exact decimals. Once ingest has read them all, it selects the coarsest
// power of ten that divides each as the job's tick, so that every later phase compares integers.
#pragma once

#include <compare>
#include <cstdint>

#include "graph/graph.pb.h"

namespace roundtrip {

inline constexpr uint32_t kTimeFractionDigits = 18;
inline constexpr uint64_t kTimeFractionScale = 1'000'000'000'000'000'000;
// The sum or difference of three ticks fits an int64_t.
inline constexpr int64_t kTickMax = int64_t{1} << 61;

// A time or a duration of `whole + fraction / kTimeFractionScale` units. A calendar time is in Unix seconds.
struct ExactTime {
  int64_t whole = 0;
  uint64_t fraction = 0;  // below kTimeFractionScale

  auto operator<=>(const ExactTime&) const = default;
};

// The number of digits of `fraction` without its trailing zeros.
uint32_t count_fraction_digits(uint64_t fraction);

// The scale for times from `earliest` to `latest` with at most `fraction_digits` digits after the point.
// Throws kInvalidInput if the latest would exceed kTickMax.
TimeScale make_time_scale(ExactTime earliest, ExactTime latest, uint32_t fraction_digits);

class TickConverter {
 public:
  explicit TickConverter(const TimeScale& scale);

  // `time` is one of those for which the scale was made.
  int64_t to_tick(ExactTime time) const {
    const int64_t whole_ticks = (time.whole - origin_) * ticks_per_unit_;
    return time.fraction == 0 ? whole_ticks
                              : whole_ticks + static_cast<int64_t>(time.fraction / tick_fraction_);
  }
  // `tick` is not negative.
  ExactTime to_time(int64_t tick) const;
  // The first tick that is not earlier than `time`, limited to the range from 0 to TimeScale::tick_max + 1.
  int64_t find_first_tick(ExactTime time) const;
  // The whole ticks in `duration`, which is not negative, limited to TimeScale::tick_max.
  int64_t count_ticks(ExactTime duration) const;

 private:
  int64_t origin_;
  int64_t tick_max_;
  int64_t ticks_per_unit_;
  uint64_t tick_fraction_;  // one tick as an ExactTime::fraction
};

}  // namespace roundtrip
