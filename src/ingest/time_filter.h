// Compares times with --since and --until. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ingest/field_text.h"
#include "ingest/ingest.pb.h"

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

enum class TimeVerdict : uint8_t { kKept, kExcluded, kUndecided };

class TimeFilter {
 public:
  // `spec` is valid.
  explicit TimeFilter(const InputSpec& spec);

  bool has_bounds() const { return since_ || until_; }

  // Why `time` is not comparable with the bounds, as a phrase that follows the time. Empty if it is.
  std::string_view find_mismatch(const TimeValue& time) const;
  // `time` is comparable. It is undecided if a bound is inside it.
  TimeVerdict classify_interval(const TimeInterval& time) const;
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
