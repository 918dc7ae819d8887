// Exact decimal numbers, for the times, durations and amounts of transfers. A calendar time is a number of
// seconds since 1970 in UTC; with nine fraction digits, that covers the years 1678 to 2261.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "graph/time_scale.h"

namespace roundtrip {

inline constexpr std::array<int64_t, kTimeFractionDigits + 1> kPowersOfTen = [] {
  std::array<int64_t, kTimeFractionDigits + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

// The number units / 10^fraction_digits.
struct Decimal {
  int64_t units = 0;
  uint8_t fraction_digits = 0;  // at most kTimeFractionDigits

  // The value times 10^digits, for `digits` from `fraction_digits` to kTimeFractionDigits.
  __int128_t get_scaled_units(unsigned digits) const {
    return __int128_t{units} * kPowersOfTen[digits - fraction_digits];
  }
};

// The same value with the fewest fraction digits.
inline Decimal normalize_decimal(Decimal number) {
  for (; number.fraction_digits > 0 && number.units % 10 == 0; --number.fraction_digits) number.units /= 10;
  return number;
}

inline ExactTime to_exact_time(Decimal number) {
  if (number.fraction_digits == 0) return {number.units, 0};
  const int64_t divisor = kPowersOfTen[number.fraction_digits];
  const int64_t remainder = number.units % divisor;
  return {number.units / divisor - (remainder < 0),
          static_cast<uint64_t>(remainder < 0 ? remainder + divisor : remainder) *
              kPowersOfTen[kTimeFractionDigits - number.fraction_digits]};
}

// The inverse of to_exact_time. The result is normalized.
Decimal to_decimal(ExactTime time);

// Accepts only text that append_decimal_text reproduces: digits with an optional point between them, and no
// sign, exponent or leading zero. The result keeps trailing zeros.
inline std::optional<Decimal> try_parse_plain_decimal(std::string_view text) {
  uint64_t units = 0;
  size_t point_index = text.size();
  for (size_t index = 0; index < text.size(); ++index) {
    if (const auto digit = static_cast<uint8_t>(text[index] - '0'); digit <= 9) {
      units = units * 10 + digit;
    } else if (text[index] == '.' && point_index == text.size() && index + 1 < text.size()) {
      point_index = index;
    } else {
      return std::nullopt;
    }
  }
  const size_t fraction_digits = text.size() - point_index - (point_index < text.size());
  if (point_index == 0 || (point_index > 1 && text[0] == '0') || point_index + fraction_digits > 19 ||
      units > INT64_MAX)
    return std::nullopt;
  return Decimal{static_cast<int64_t>(units), static_cast<uint8_t>(fraction_digits)};
}

// Accepts a number with an optional sign, point and exponent, if a Decimal can hold it exactly. The result is
// normalized.
std::optional<Decimal> try_parse_decimal(std::string_view text);

// Writes all fraction digits of `number`.
void append_decimal_text(std::string& text, Decimal number);

// The value of --max-span or --max-hop-gap.
struct TimeDuration {
  ExactTime length;  // not negative; in seconds if `has_unit`, and otherwise in the unit of the column
  bool has_unit;     // a duration with a unit fits calendar times, and one without fits numeric times
};
// Accepts a decimal number, optionally followed by s, m, h or d.
std::optional<TimeDuration> try_parse_duration(std::string_view text);

}  // namespace roundtrip
