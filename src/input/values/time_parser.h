// Parses the values of the time column, with or without --time-format. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "graph/transfers/transfer_details.h"
#include "input/values/time_filter.h"

namespace roundtrip {

// Throws kInvalidInput unless `format` reads at least a whole date, and needs no names of time zones.
void validate_time_format(const std::string& format);

// As get_time_period_seconds, for every time in `format`, which is valid.
int64_t get_format_period_seconds(const std::string& format);

class TimeParser {
 public:
  // `format` is valid, or empty for ISO 8601 times and numbers. Besides the fields of strptime it may have
  // %f, which stands for one to nine digits after the seconds.
  explicit TimeParser(const std::string& format = "");

  // For --since and --until.
  std::optional<TimeInterval> try_parse_interval(std::string_view text) const;
  // Fails for a number that no Decimal holds exactly.
  std::optional<TransferTime> try_parse_exact_time(std::string_view text) const {
    const auto number = format_.empty() ? try_parse_plain_decimal(text) : std::nullopt;
    if (!number) return try_parse_other_time(text);
    const Decimal value = normalize_decimal(*number);
    return TransferTime{value, value.fraction_digits == number->fraction_digits ? TimeKind::kShortestNumber
                                                                                : TimeKind::kOtherNumber};
  }
  // Why one of the two has failed, as a phrase that follows the time.
  std::string describe_bad_time(std::string_view text) const;

 private:
  // For a time that is no plain decimal.
  std::optional<TransferTime> try_parse_other_time(std::string_view text) const;

  std::string format_;
  long double period_nanoseconds_ = 0;  // of a value in `format_`; 0 if it has minutes
};

}  // namespace roundtrip
