#include "graph/transfers/decimal.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace roundtrip {
namespace {

// Returns true if the sign was a minus.
bool remove_sign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  return is_negative;
}

template <class Unsigned>
std::optional<Unsigned> try_parse_digits(std::string_view text) {
  Unsigned value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

// The number units * 10^exponent, normalized.
std::optional<Decimal> try_make_decimal(__int128_t units, int64_t exponent) {
  const auto is_in_range = [&] { return units >= -INT64_MAX && units <= INT64_MAX; };
  for (; exponent < 0 && units % 10 == 0; ++exponent) units /= 10;
  for (; exponent > 0 && is_in_range(); --exponent) units *= 10;
  if (!is_in_range() || -exponent > kTimeFractionDigits) return std::nullopt;
  return Decimal{static_cast<int64_t>(units), static_cast<uint8_t>(-exponent)};
}

}  // namespace

Decimal to_decimal(ExactTime time) {
  const uint32_t digits = count_fraction_digits(time.fraction);
  const __int128_t units = __int128_t{time.whole} * kPowersOfTen[digits] +
                           time.fraction / kPowersOfTen[kTimeFractionDigits - digits];
  return {static_cast<int64_t>(units), static_cast<uint8_t>(digits)};
}

std::optional<Decimal> try_parse_decimal(std::string_view text) {
  const bool is_negative = remove_sign(text);
  int64_t exponent = 0;
  if (const size_t offset = text.find_first_of("eE"); offset != text.npos) {
    std::string_view exponent_text = text.substr(offset + 1);
    const int64_t sign = remove_sign(exponent_text) ? -1 : 1;
    const auto magnitude = try_parse_digits<uint8_t>(exponent_text);
    if (!magnitude) return std::nullopt;
    exponent = sign * *magnitude;
    text = text.substr(0, offset);
  }
  std::string digits(text);
  if (const size_t offset = digits.find('.'); offset != digits.npos) {
    digits.erase(offset, 1);
    exponent -= static_cast<int64_t>(digits.size() - offset);
  }
  for (; digits.size() > 1 && digits.ends_with('0'); ++exponent) digits.pop_back();
  const auto units = try_parse_digits<uint64_t>(digits);
  if (!units) return std::nullopt;
  return try_make_decimal(is_negative ? -__int128_t{*units} : __int128_t{*units}, exponent);
}

void append_decimal_text(std::string& text, Decimal number) {
  const fmt::format_int units(number.units);
  std::string_view digits(units.data(), units.size());
  if (remove_sign(digits)) text += '-';
  const size_t padding_size = std::max<size_t>(digits.size(), number.fraction_digits + 1) - digits.size();
  text.append(padding_size, '0').append(digits);
  if (number.fraction_digits > 0) text.insert(text.size() - number.fraction_digits, 1, '.');
}

std::optional<TimeDuration> try_parse_duration(std::string_view text) {
  constexpr std::string_view kUnits = "smhd";
  constexpr std::array kUnitSeconds{1, 60, 3600, 86400};
  const size_t unit_index = text.empty() ? kUnits.npos : kUnits.find(text.back());
  const bool has_unit = unit_index != kUnits.npos;
  const auto count = try_parse_decimal(text.substr(0, text.size() - has_unit));
  if (!count || count->units < 0) return std::nullopt;
  const auto length = try_make_decimal(__int128_t{count->units} * (has_unit ? kUnitSeconds[unit_index] : 1),
                                       -int64_t{count->fraction_digits});
  return length ? std::optional(TimeDuration{to_exact_time(*length), has_unit}) : std::nullopt;
}

}  // namespace roundtrip
