#include "input/checks/delivery/missing_dates.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ratio>

#include "input/checks/check_table.h"
#include "input/values/time_filter.h"

namespace roundtrip {
namespace {

using std::chrono::days;
using std::chrono::sys_days;

constexpr int64_t kHourSeconds = 3600;
constexpr int64_t kDaySeconds = 24 * kHourSeconds;
constexpr size_t kNamedDayCountMax = 10;

// Unix times.
struct Bounds {
  int64_t since;
  int64_t until;
};

// Absent also for a number that is no calendar time, such as 0.
std::optional<int64_t> parse_bound(const std::string& text) {
  const auto time = try_parse_time(text);
  const auto interval = time ? try_convert_to_calendar({*time}) : std::nullopt;
  if (!interval) return std::nullopt;
  return std::llround(interval->begin.value / std::nano::den);
}

sys_days get_day(int64_t seconds) {
  return floor<days>(std::chrono::sys_seconds(std::chrono::seconds(seconds)));
}

std::string format_time(int64_t seconds) {
  return fmt::format("{:%FT%R}", std::chrono::sys_seconds(std::chrono::seconds(seconds)));
}

std::set<sys_days> list_days(const DirectorySeries& series) {
  std::set<sys_days> present_days;
  for (const int64_t start : *series.start_seconds)
    present_days.insert(series.period_seconds == kDaySeconds ? get_start_day(start) : get_day(start));
  for (const sys_days first_day : series.month_starts) {
    const sys_days next_month_start = std::chrono::year_month_day(first_day) + std::chrono::months(1);
    for (sys_days day = first_day; day < next_month_start; day += days(1)) present_days.insert(day);
  }
  return present_days;
}

// The days with their noon inside `bounds`, so that a bound in another time zone requires no further day.
// Outside the range of `present_days`, another table may continue this one, so a day of `all_days` counts as
// present.
std::vector<sys_days> list_missing_days(const std::set<sys_days>& present_days,
                                        const std::set<sys_days>& all_days, const Bounds& bounds,
                                        const BusinessCalendar& calendar) {
  const sys_days first_day = *present_days.begin();
  const sys_days last_day = *present_days.rbegin();
  const sys_days begin = get_day(bounds.since + kDaySeconds / 2 - 1);
  const sys_days end = get_day(bounds.until + kDaySeconds / 2 - 1);
  std::vector<sys_days> missing_days;
  std::vector<sys_days> missing_weekend_days;  // also outside the bounds
  for (sys_days day = std::min(begin, first_day); day < end || day <= last_day; day += days(1)) {
    const bool is_in_table = day >= first_day && day <= last_day;
    const bool is_selected = day >= begin && day < end;
    if ((!is_in_table && !is_selected) || (is_in_table ? present_days : all_days).contains(day) ||
        calendar.is_closed(day))
      continue;
    if (is_weekend(day)) missing_weekend_days.push_back(day);
    if (is_selected) missing_days.push_back(day);
  }
  const bool has_other_weekends =
      std::ranges::count_if(present_days, is_weekend) >= std::ssize(missing_weekend_days) &&
      (missing_weekend_days.empty() || missing_weekend_days.back() - missing_weekend_days.front() <= days(1));
  if (!has_other_weekends) std::erase_if(missing_days, is_weekend);
  return missing_days;
}

// The start of the only gap among the periods of a table that has several a day, if it is inside `bounds`.
// Whole days are no such gap. With several gaps, the table has only some hours, such as those of business.
std::optional<int64_t> find_missing_period(const DirectorySeries& series, const Bounds& bounds,
                                           const BusinessCalendar& calendar) {
  // Fewer directories do not show that the table has every period.
  constexpr int64_t kDirectoryCountMin = 12;
  const std::set<int64_t>& starts = *series.start_seconds;
  const int64_t period = series.period_seconds;
  if (period == kDaySeconds || std::ssize(starts) < std::max(kDaySeconds / period - 1, kDirectoryCountMin))
    return std::nullopt;
  // Daylight saving time moves longer periods by an hour.
  const int64_t gap_seconds_min = period >= 4 * kHourSeconds ? period - kHourSeconds : period;
  const auto [since, until] = bounds;
  std::vector<std::pair<int64_t, int64_t>> gaps;
  int64_t expected_start = *starts.begin() - std::max<int64_t>(*starts.begin() - since, 0) / period * period;
  const auto add_gap = [&](int64_t end) {
    const bool is_whole_days =
        expected_start % kDaySeconds < period && (end - expected_start) % kDaySeconds == 0;
    if (end - expected_start >= gap_seconds_min && !is_whole_days) gaps.emplace_back(expected_start, end);
  };
  for (const int64_t start : starts) {
    add_gap(start);
    expected_start = start + period;
  }
  // --until 2026-01-31T23:59:59 includes that whole day.
  add_gap(until + 1 - (until + 1 - expected_start) % period);
  if (gaps.size() != 1) return std::nullopt;
  const int64_t missing_start = std::max(gaps[0].first, since);
  if (missing_start >= std::min(gaps[0].second, until) || calendar.is_closed(get_day(missing_start)))
    return std::nullopt;
  return missing_start;
}

std::string format_days(const std::vector<sys_days>& missing_days) {
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(missing_days.size(), kNamedDayCountMax); ++index)
    names.push_back(fmt::format("{:%F}", std::chrono::sys_seconds(missing_days[index])));
  if (missing_days.size() > names.size())
    names.push_back(fmt::format("and {} more days", missing_days.size() - names.size()));
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

MissingDateCheck::MissingDateCheck(const InputSpec& spec) : spec_(spec) {
  unnamed_spec_.set_since(spec.since());
  unnamed_spec_.set_until(spec.until());
  unnamed_spec_.set_node_local(spec.node_local());
}

void MissingDateCheck::add_path(std::string_view path) {
  const bool is_named = spec_.time_column().empty() || find_partition_time(spec_, path);
  (is_named ? named_periods_ : unnamed_periods_).add_path(path);
}

std::optional<std::string> MissingDateCheck::find_failure() const {
  const std::optional<int64_t> since = parse_bound(spec_.since());
  const std::optional<int64_t> until = parse_bound(spec_.until());
  if ((!since && !until) || !is_check_enabled(spec_, InputCheck::kMissingDate)) return std::nullopt;
  std::vector<DirectorySeries> all_series = named_periods_.list_daily_series();
  std::ranges::copy(unnamed_periods_.list_daily_series(), std::back_inserter(all_series));
  std::set<sys_days> all_days;
  for (const DirectorySeries& series : all_series) all_days.merge(list_days(series));
  const BusinessCalendar calendar(spec_);
  for (const DirectorySeries& series : all_series) {
    const Bounds table_bounds{std::max(since.value_or(INT64_MIN), *series.start_seconds->begin()),
                              std::min(until.value_or(INT64_MAX), *series.start_seconds->rbegin())};
    // A single bound, as in "since 2020", states no range that the table must fill.
    const Bounds bounds = since && until ? Bounds{*since, *until} : table_bounds;
    std::string missing_times = format_days(list_missing_days(list_days(series), all_days, bounds, calendar));
    // Another table may continue this one in the middle of a day.
    const auto period_start =
        find_missing_period(series, all_series.size() == 1 ? bounds : table_bounds, calendar);
    if (missing_times.empty() && period_start) missing_times = format_time(*period_start);
    if (missing_times.empty()) continue;
    return format_check_failure(
        InputCheck::kMissingDate,
        fmt::format(
            "{}=*: the input has no file for {}, although --since and --until select that time, so cycles "
            "may be lost; complete the delivery, or pass --closed-dates FILE with the days that have no "
            "transfers",
            series.name, missing_times));
  }
  return std::nullopt;
}

}  // namespace roundtrip
