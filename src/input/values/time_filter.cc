#include "input/values/time_filter.h"

#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "graph/transfers/time_text.h"

namespace roundtrip {
namespace {

constexpr long double kSecondNanoseconds = 1e9;
constexpr long double kHourNanoseconds = 3600 * kSecondNanoseconds;
constexpr long double kDayNanoseconds = 24 * kHourNanoseconds;

// The Unix times of the years 1990 and 2100.
constexpr long double kEpochSecondsMin = 631'152'000;
constexpr long double kEpochSecondsMax = 4'102'444'800;
// Two units differ by more than this factor. The closest are 20240131 and its Unix time in seconds.
constexpr long double kUnitRatioMin = 30;

// Reads 20240131, 2024013109, 202401310930 and 20240131093000.
std::optional<TimeInterval> try_convert_packed_date(long double number) {
  if (number < 1990'00'00 || number >= 2100'00'00'00'00'00 || number != std::floor(number))
    return std::nullopt;
  const std::string digits = std::to_string(static_cast<uint64_t>(number));
  if (digits.size() % 2 != 0 || digits < "1990" || digits >= "2100") return std::nullopt;
  std::string text = digits.substr(0, 4);
  for (size_t index = 4; index < digits.size(); index += 2)
    text += "--T::"[index / 2 - 2] + digits.substr(index, 2);
  return try_parse_time_interval(text);
}

bool is_calendar_number(long double number) { return try_convert_to_calendar({{false, number}}).has_value(); }

bool is_far_above(long double larger, long double smaller) {
  return smaller > 1 && larger > smaller * kUnitRatioMin;
}

TimeVerdict compare_with_bounds(const TimeInterval& time, const std::optional<TimeValue>& since,
                                const std::optional<TimeValue>& until) {
  const long double begin = time.begin.value;
  const long double end = begin + time.duration;
  if (until && begin >= until->value) return TimeVerdict::kExcluded;
  if (since && begin < since->value)
    return end <= since->value ? TimeVerdict::kExcluded : TimeVerdict::kUndecided;
  // --until 2024-01-31T23:59:59 includes the day 2024-01-31.
  constexpr long double kSecondNanoseconds = 1e9;
  return until && end - kSecondNanoseconds > until->value ? TimeVerdict::kUndecided : TimeVerdict::kKept;
}

void check_bound_unit(std::string_view option, long double bound, double time_min, double time_max) {
  // Block numbers may resemble 20240131 by chance, so a lower bound must then resemble 2024 or 202401.
  const auto is_year = [](long double number) { return number >= 1990 && number < 2100; };
  const bool has_calendar_times = is_calendar_number(time_min) &&
                                  (time_min >= kEpochSecondsMin || is_year(bound) || is_year(bound / 100));
  if ((is_far_above(bound, time_max) && is_calendar_number(bound)) ||
      (is_far_above(time_min, bound) && has_calendar_times)) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{0} {1} has another unit than the times of the input, which are from {2} to {3}; pass {0} in "
        "their unit, or omit it",
        option, static_cast<double>(bound), time_min, time_max);
  }
}

}  // namespace

std::optional<TimeInterval> try_parse_time_interval(std::string_view text) {
  const auto time = try_parse_time(text);
  if (!time) return std::nullopt;
  if (!time->is_iso_8601) return TimeInterval{*time};
  return TimeInterval{*time, get_time_period_seconds(text) * kSecondNanoseconds};
}

std::optional<TimeInterval> try_convert_to_calendar(const TimeInterval& time) {
  if (time.begin.is_iso_8601) return time;
  if (const auto date = try_convert_packed_date(time.begin.value)) return date;
  for (const long double unit : {1e9L, 1e6L, 1e3L, 1.0L}) {
    const long double nanoseconds = time.begin.value * unit;
    if (nanoseconds >= kEpochSecondsMin * kSecondNanoseconds &&
        nanoseconds < kEpochSecondsMax * kSecondNanoseconds)
      return TimeInterval{{true, nanoseconds}};
  }
  return std::nullopt;
}

bool has_date_form(std::string_view text) {
  if (const auto time = try_parse_time(text)) return time->is_iso_8601;
  // A day and a month in either order, and a year.
  const size_t first_index = text.find_first_of("/.- ");
  if (first_index == 0 || first_index > 3) return false;
  const size_t second_index = text.find(text[first_index], first_index + 1);
  if (second_index == text.npos || second_index - first_index > 4) return false;
  const std::string_view year =
      text.substr(second_index + 1, text.find(' ', second_index + 1) - second_index - 1);
  if (!try_parse_unsigned(year)) return false;
  const std::string_view first = text.substr(0, first_index);
  const std::string_view second = text.substr(first_index + 1, second_index - first_index - 1);
  const auto parse_part = [](std::string_view part) {
    const bool is_month_name = part.size() == 3 && !has_digit(part);
    return is_month_name ? 1 : try_parse_unsigned(part).value_or(0);
  };
  const auto [least, greatest] = std::minmax({parse_part(first), parse_part(second)});
  if (least < 1 || least > 12 || greatest > 31 || (!has_digit(first) && !has_digit(second))) return false;
  // "20-11-07" may be a sort code, and "1.2.10" a version.
  if (year.size() == 2) return text[first_index] == '/' || !has_digit(first) || !has_digit(second);
  return year.size() == 4 && year >= "1900" && year < "2100";
}

TimeFilter::TimeFilter(const InputSpec& spec)
    : since_(try_parse_time(spec.since())), until_(try_parse_time(spec.until())) {}

std::string_view TimeFilter::find_mismatch(const TimeValue& time) const {
  if (time.is_iso_8601 != (since_ ? since_ : until_)->is_iso_8601) {
    return time.is_iso_8601 ? "is an ISO 8601 time; pass --since and --until in that form"
                            : "is a number; pass --since and --until as numbers in the same unit";
  }
  const auto has_other_unit = [&](const std::optional<TimeValue>& bound) {
    return bound && (is_far_above(bound->value, time.value) || is_far_above(time.value, bound->value)) &&
           is_calendar_number(bound->value) && is_calendar_number(time.value);
  };
  if (time.is_iso_8601 || !(has_other_unit(since_) || has_other_unit(until_))) return {};
  return "has another unit than --since or --until, such as milliseconds for seconds; all times of the input "
         "and both options need the same unit";
}

TimeVerdict TimeFilter::classify_interval(const TimeInterval& time) const {
  return compare_with_bounds(time, since_, until_);
}

bool TimeFilter::excludes_range(const TimeInterval& earliest, const TimeInterval& latest) const {
  return find_mismatch(earliest.begin).empty() && find_mismatch(latest.begin).empty() &&
         (compare_with_bounds(latest, since_, std::nullopt) == TimeVerdict::kExcluded ||
          compare_with_bounds(earliest, std::nullopt, until_) == TimeVerdict::kExcluded);
}

TimeVerdict TimeFilter::infer_verdict(const TimeInterval& time) const {
  const auto convert_bound = [](const std::optional<TimeValue>& bound) -> std::optional<TimeValue> {
    const auto interval = bound ? try_convert_to_calendar({*bound}) : std::nullopt;
    return interval ? std::optional(interval->begin) : std::nullopt;
  };
  const auto since = convert_bound(since_);
  const auto until = convert_bound(until_);
  const auto calendar_time = try_convert_to_calendar(time);
  if (!since && !until) return calendar_time ? TimeVerdict::kUndecided : classify_interval(time);
  return calendar_time ? compare_with_bounds(*calendar_time, since, until) : TimeVerdict::kUndecided;
}

void TimeFilter::check_bound_units(double time_min, double time_max) const {
  for (const auto& [option, bound] : {std::pair("--since", since_), std::pair("--until", until_)}) {
    if (bound && !bound->is_iso_8601) check_bound_unit(option, bound->value, time_min, time_max);
  }
}

bool is_time_in_other_unit(long double number, long double time_min, long double time_max) {
  constexpr long double kMarginNanoseconds = 366 * kDayNanoseconds;
  if (!is_far_above(number, time_max) && !is_far_above(time_min, number)) return false;
  const auto time = try_convert_to_calendar({{false, number}});
  const auto first = try_convert_to_calendar({{false, time_min}});
  const auto last = try_convert_to_calendar({{false, time_max}});
  return time && first && last && time->begin.value >= first->begin.value - kMarginNanoseconds &&
         time->begin.value <= last->begin.value + kMarginNanoseconds;
}

}  // namespace roundtrip
