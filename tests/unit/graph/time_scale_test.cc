#include "graph/time_scale.h"

#include <gtest/gtest.h>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

constexpr uint64_t kNanosecond = kTimeFractionScale / 1'000'000'000;
constexpr uint64_t kTenth = kTimeFractionScale / 10;

TEST(TimeScaleTest, CountsFractionDigits) {
  EXPECT_EQ(count_fraction_digits(0), 0);
  EXPECT_EQ(count_fraction_digits(5 * kTenth), 1);
  EXPECT_EQ(count_fraction_digits(kTenth + kNanosecond), 9);
  EXPECT_EQ(count_fraction_digits(1), 18);
}

TEST(TimeScaleTest, RestoresNanosecondsAndNegativeTimes) {
  const ExactTime earliest{-5, 3 * kNanosecond};
  const ExactTime latest{1'796'083'200, 999'999'999 * kNanosecond};
  const TimeScale scale = make_time_scale(earliest, latest, 9);
  const TickConverter converter(scale);
  EXPECT_EQ(converter.to_tick(earliest), 3);
  EXPECT_EQ(converter.to_tick(latest), scale.tick_max());
  for (const ExactTime time : {earliest, latest}) EXPECT_EQ(converter.to_time(converter.to_tick(time)), time);
}

TEST(TimeScaleTest, RoundsLowerBoundsUpAndDurationsDown) {
  const TickConverter converter(make_time_scale({100}, {200}, 1));
  EXPECT_EQ(converter.find_first_tick({101, kTenth}), 11);
  EXPECT_EQ(converter.find_first_tick({101, kTenth + 1}), 12);
  EXPECT_EQ(converter.find_first_tick({INT64_MIN}), 0);
  EXPECT_EQ(converter.find_first_tick({INT64_MAX}), 1001);
  EXPECT_EQ(converter.count_ticks({2, 2 * kTenth - 1}), 21);
  EXPECT_EQ(converter.count_ticks({INT64_MAX}), 1000);
}

TEST(TimeScaleTest, RefusesMoreThanTheLargestTick) {
  EXPECT_EQ(make_time_scale({-1}, {kTickMax - 1}, 0).tick_max(), kTickMax);
  EXPECT_EQ(catch_error_code([] { make_time_scale({-1}, {kTickMax}, 0); }), ErrorCode::kInvalidInput);
  EXPECT_EQ(catch_error_code([] { make_time_scale({INT64_MIN}, {INT64_MAX}, 18); }),
            ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace roundtrip
