#include "graph/transfers/time_text.h"

#include <fmt/compile.h>

#include <chrono>
#include <cstdlib>
#include <iterator>

#include "base/error.h"

namespace roundtrip {
namespace {

constexpr int kYearMin = 1678;
constexpr int kYearMax = 2261;
constexpr unsigned kNanosecondDigits = 9;
constexpr int64_t kQuarterHourSeconds = 900;

// Consumes text from the left.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text) : text_(text) {}

  bool is_at_end() const { return text_.empty(); }
  bool try_skip(char character) {
    if (!text_.starts_with(character)) return false;
    text_.remove_prefix(1);
    return true;
  }
  bool try_read_digits(size_t count, unsigned value_max, unsigned& value) {
    if (text_.size() < count) return false;
    value = 0;
    for (size_t index = 0; index < count; ++index) {
      const auto digit = static_cast<uint8_t>(text_[index] - '0');
      if (digit > 9) return false;
      value = value * 10 + digit;
    }
    text_.remove_prefix(count);
    return value <= value_max;
  }

 private:
  std::string_view text_;
};

bool try_read_date(TimeScanner& scanner, IsoTime& time) {
  unsigned year = 0;
  unsigned month = 0;
  unsigned day = 0;
  if (!scanner.try_read_digits(4, kYearMax, year) || year < kYearMin || !scanner.try_skip('-') ||
      !scanner.try_read_digits(2, 12, month) || !scanner.try_skip('-') ||
      !scanner.try_read_digits(2, 31, day))
    return false;
  const auto date =
      std::chrono::year(static_cast<int>(year)) / std::chrono::month(month) / std::chrono::day(day);
  time.seconds.units = std::chrono::sys_seconds(std::chrono::sys_days(date)).time_since_epoch().count();
  time.spelling.precision = IsoSpelling::kDayPrecision;
  return date.ok();
}

bool try_read_time_of_day(TimeScanner& scanner, IsoTime& time) {
  unsigned hour = 0;
  unsigned minute = 0;
  unsigned second = 0;
  time.spelling.has_space = scanner.try_skip(' ');
  if ((!time.spelling.has_space && !scanner.try_skip('T')) || !scanner.try_read_digits(2, 23, hour) ||
      !scanner.try_skip(':') || !scanner.try_read_digits(2, 59, minute))
    return false;
  const bool has_seconds = scanner.try_skip(':');
  if (has_seconds && !scanner.try_read_digits(2, 59, second)) return false;
  Decimal& seconds = time.seconds;
  seconds.units += hour * 3600 + minute * 60 + second;
  if (has_seconds && scanner.try_skip('.')) {
    for (unsigned digit = 0;
         seconds.fraction_digits < kNanosecondDigits && scanner.try_read_digits(1, 9, digit);
         ++seconds.fraction_digits)
      seconds.units = seconds.units * 10 + digit;
    if (seconds.fraction_digits == 0) return false;
  }
  time.spelling.precision = has_seconds ? seconds.fraction_digits : IsoSpelling::kMinutePrecision;
  return true;
}

bool try_read_zone(TimeScanner& scanner, IsoTime& time) {
  if (scanner.try_skip('Z')) {
    time.spelling.zone = IsoSpelling::kZ;
    return true;
  }
  unsigned hours = 0;
  unsigned minutes = 0;
  const bool is_negative = scanner.try_skip('-');
  if ((!is_negative && !scanner.try_skip('+')) || !scanner.try_read_digits(2, 23, hours)) return false;
  const bool has_minutes = scanner.try_skip(':');
  if (has_minutes && (!scanner.try_read_digits(2, 59, minutes) || minutes % 15 != 0)) return false;
  const auto quarter_hours = static_cast<int>(hours * 4 + minutes / 15) * (is_negative ? -1 : 1);
  time.spelling.zone = has_minutes ? IsoSpelling::kOffsetHoursAndMinutes : IsoSpelling::kOffsetHours;
  time.spelling.offset_quarter_hours = static_cast<int8_t>(quarter_hours);
  time.seconds.units -= quarter_hours * kQuarterHourSeconds * kPowersOfTen[time.seconds.fraction_digits];
  return !is_negative || quarter_hours != 0;
}

void append_zone(std::string& text, IsoSpelling spelling) {
  if (spelling.zone == IsoSpelling::kZ) text += 'Z';
  if (spelling.zone < IsoSpelling::kOffsetHours) return;
  const int quarter_hours = std::abs(spelling.offset_quarter_hours);
  text += fmt::format("{}{:02}", spelling.offset_quarter_hours < 0 ? '-' : '+', quarter_hours / 4);
  if (spelling.zone == IsoSpelling::kOffsetHoursAndMinutes)
    text += fmt::format(":{:02}", quarter_hours % 4 * 15);
}

}  // namespace

std::optional<IsoTime> try_parse_usual_iso_time(std::string_view text) {
  TimeScanner scanner(text);
  IsoTime time;
  if (!try_read_date(scanner, time) || (!scanner.is_at_end() && !try_read_time_of_day(scanner, time)) ||
      (!scanner.is_at_end() && !try_read_zone(scanner, time)) || !scanner.is_at_end())
    return std::nullopt;
  time.seconds = normalize_decimal(time.seconds);
  return time;
}

void append_iso_time(std::string& text, const IsoTime& time) {
  const IsoSpelling spelling = time.spelling;
  const __int128_t nanoseconds =
      time.seconds.fraction_digits > kNanosecondDigits
          ? INT64_MAX
          : time.seconds.get_scaled_units(kNanosecondDigits) +
                spelling.offset_quarter_hours * kQuarterHourSeconds * kPowersOfTen[kNanosecondDigits];
  if (nanoseconds >= INT64_MAX || nanoseconds <= INT64_MIN + 86400 * kPowersOfTen[kNanosecondDigits] ||
      spelling.precision > IsoSpelling::kDayPrecision)
    throw Error(ErrorCode::kCorrupt, "the time of a transfer does not fit its spelling");
  const std::chrono::sys_time<std::chrono::nanoseconds> local_time{
      std::chrono::nanoseconds(static_cast<int64_t>(nanoseconds))};
  const auto day = std::chrono::floor<std::chrono::days>(local_time);
  const std::chrono::year_month_day date(day);
  const std::chrono::hh_mm_ss clock(local_time - day);
  const auto output = std::back_inserter(text);
  fmt::format_to(output, FMT_COMPILE("{}-{:02}-{:02}"), int{date.year()}, unsigned{date.month()},
                 unsigned{date.day()});
  if (spelling.precision == IsoSpelling::kDayPrecision) return;
  fmt::format_to(output, FMT_COMPILE("{}{:02}:{:02}"), spelling.has_space ? ' ' : 'T', clock.hours().count(),
                 clock.minutes().count());
  if (spelling.precision != IsoSpelling::kMinutePrecision) {
    fmt::format_to(output, FMT_COMPILE(":{:02}.{:09}"), clock.seconds().count(), clock.subseconds().count());
    text.erase(text.rfind('.') + spelling.precision + (spelling.precision > 0));
  }
  append_zone(text, spelling);
}

int64_t get_time_period_seconds(std::string_view text) {
  const size_t separator_index = text.find_first_of(" T");
  const std::string_view clock = separator_index == text.npos ? "" : text.substr(separator_index + 1);
  if (clock.empty() || clock[0] < '0' || clock[0] > '9') return 86400;
  // An offset may have a colon too.
  const bool has_minutes = clock.substr(0, clock.find_first_of("+-Z")).find(':') != clock.npos;
  // Some writers omit zero seconds, so a time with minutes is an instant.
  return has_minutes ? 0 : 3600;
}

}  // namespace roundtrip
