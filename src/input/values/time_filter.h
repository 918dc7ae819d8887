// Compares times with --since and --until. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ingest/ingest.pb.h"
#include "input/values/field_text.h"

namespace roundtrip {

// The times that one value can stand for. A date without a time of day is the whole day.
struct TimeInterval {
  TimeValue begin;
  long double duration = 0;  // in the unit of `begin`; 0 for an instant
};

std::optional<TimeInterval> try_parse_time_interval(std::string_view text);

// The calendar time of a number that is a date without punctuation, or a Unix time in a usual unit.
std::optional<TimeInterval> try_convert_to_calendar(const TimeInterval& time);

// True for a calendar time, also in a form that try_parse_time refuses, such as "31/01/2024".
bool has_date_form(std::string_view text);

// True if `number` is within a year of the numeric times from `time_min` to `time_max`, but only when read in
// another unit than theirs, such as milliseconds for Unix seconds.
bool is_time_in_other_unit(long double number, long double time_min, long double time_max);

enum class TimeVerdict : uint8_t { kKept, kExcluded, kUndecided };

class TimeFilter {
 public:
  // `spec` is valid.
  explicit TimeFilter(const InputSpec& spec);

  bool has_bounds() const { return since_ || until_; }
  bool has_calendar_bounds() const { return has_bounds() && find_mismatch({.is_iso_8601 = true}).empty(); }

  // Why `time` is not comparable with the bounds, as a phrase that follows the time. Empty if it is.
  std::string_view find_mismatch(const TimeValue& time) const;
  // `time` is comparable. It is undecided if a bound is inside it.
  TimeVerdict classify_interval(const TimeInterval& time) const;
  // Whether every time from `earliest` to `latest` is comparable and excluded.
  bool excludes_range(const TimeInterval& earliest, const TimeInterval& latest) const;
  // For a time in any form: the unit of a number is inferred from its magnitude. It is undecided if that
  // fails.
  TimeVerdict infer_verdict(const TimeInterval& time) const;

  // Throws kInvalidInput if a bound has another unit than the numeric times from `time_min` to `time_max`.
  void check_bound_units(double time_min, double time_max) const;

 private:
  std::optional<TimeValue> since_;
  std::optional<TimeValue> until_;
};

}  // namespace roundtrip
