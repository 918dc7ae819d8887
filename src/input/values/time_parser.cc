#include "input/values/time_parser.h"

#include <time.h>

#include <array>
#include <chrono>

#include "base/error.h"

namespace roundtrip {
namespace {

using Nanoseconds = std::chrono::nanoseconds;

constexpr size_t kNanosecondDigits = 9;

// The offset of the field %`letter`, or npos.
size_t find_field(std::string_view format, char letter) {
  for (size_t offset = format.find('%'); offset < format.size() - 1; offset = format.find('%', offset + 2)) {
    if (format[offset + 1] == letter) return offset;
  }
  return std::string_view::npos;
}

// Removes %f from `format` and its digits from `text`, because strptime has no such field.
std::optional<Nanoseconds> try_remove_fraction(std::string& format, std::string& text) {
  const size_t format_offset = find_field(format, 'f');
  if (format_offset == std::string::npos) return Nanoseconds(0);
  std::tm fields{};
  const char* start = strptime(text.c_str(), format.substr(0, format_offset).c_str(), &fields);
  if (start == nullptr) return std::nullopt;
  const size_t offset = start - text.c_str();
  const std::string digits = text.substr(offset, text.find_first_not_of("0123456789", offset) - offset);
  if (digits.empty() || digits.size() > kNanosecondDigits) return std::nullopt;
  format.erase(format_offset, 2);
  text.erase(offset, digits.size());
  return Nanoseconds(std::stol(digits) * kPowersOfTen[kNanosecondDigits - digits.size()]);
}

// The time since 1970. Without %z, `text` is in UTC.
std::optional<Nanoseconds> try_parse_formatted_time(std::string format, std::string text) {
  const auto fraction = try_remove_fraction(format, text);
  std::tm fields{};
  if (!fraction || strptime(text.c_str(), format.c_str(), &fields) != text.c_str() + text.size())
    return std::nullopt;
  const int year = fields.tm_year + 1900;
  const auto date = std::chrono::year(year) / (fields.tm_mon + 1) / fields.tm_mday;
  if (year < 1678 || year > 2261 || !date.ok()) return std::nullopt;
  return std::chrono::sys_days(date).time_since_epoch() + *fraction +
         std::chrono::seconds(fields.tm_hour * 3600 + fields.tm_min * 60 + fields.tm_sec - fields.tm_gmtoff);
}

// Writes a sample time in `format` and parses it. Returns the period that a value then stands for, or nothing
// if the result is wrong.
std::optional<Nanoseconds> find_format_period(const std::string& format) {
  using namespace std::chrono_literals;
  constexpr Nanoseconds kSampleDay = std::chrono::sys_days(2026y / 11 / 23).time_since_epoch();
  const std::time_t sample_seconds = (kSampleDay + 13h + 14min + 15s) / 1s;
  std::tm fields{};
  gmtime_r(&sample_seconds, &fields);
  std::string output_format = format;
  if (const size_t offset = find_field(format, 'f'); offset != std::string::npos)
    output_format.replace(offset, 2, "0");
  std::array<char, kTransferFieldBytesMax> text{};
  const size_t size = std::strftime(text.data(), text.size(), output_format.c_str(), &fields);
  const auto time = try_parse_formatted_time(format, {text.data(), size});
  if (time == kSampleDay) return 24h;
  if (time == kSampleDay + 13h) return 1h;
  if (time == kSampleDay + 13h + 14min || time == kSampleDay + 13h + 14min + 15s) return 0h;
  return std::nullopt;
}

TransferTime make_calendar_time(int64_t nanoseconds) {
  return {normalize_decimal({nanoseconds, kNanosecondDigits}), TimeKind::kOtherCalendarTime};
}

}  // namespace

void validate_time_format(const std::string& format) {
  if (find_field(format, 'Z') != std::string::npos || find_field(format, 's') != std::string::npos) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--time-format {} has %Z or %s, which depend on the machine's time zones; use %z for an offset "
        "and the literal text for UTC, and omit the option for Unix times",
        quote_excerpt(format));
  }
  if (format.find('\0') != std::string::npos || !find_format_period(format)) {
    throw Error(
        ErrorCode::kInvalidInput,
        "--time-format {} does not read a whole time; it needs strptime fields for the year, the month "
        "and the day, as in \"%d/%m/%Y %H:%M:%S\", and %p if it has %I",
        quote_excerpt(format));
  }
}

int64_t get_format_period_seconds(const std::string& format) {
  return find_format_period(format).value_or(Nanoseconds(0)) / std::chrono::seconds(1);
}

TimeParser::TimeParser(const std::string& format) : format_(format) {
  if (!format.empty()) period_nanoseconds_ = find_format_period(format).value_or(Nanoseconds(0)).count();
}

std::optional<TimeInterval> TimeParser::try_parse_interval(std::string_view text) const {
  if (format_.empty()) return try_parse_time_interval(text);
  const auto time = try_parse_formatted_time(format_, std::string(text));
  if (!time) return std::nullopt;
  return TimeInterval{{true, static_cast<long double>(time->count())}, period_nanoseconds_};
}

std::optional<TransferTime> TimeParser::try_parse_other_time(std::string_view text) const {
  if (format_.empty()) {
    if (const auto time = try_parse_usual_iso_time(text))
      return TransferTime{time->seconds, TimeKind::kUsualIsoTime, time->spelling};
    if (const auto number = try_parse_decimal(text)) return TransferTime{*number, TimeKind::kOtherNumber};
  }
  const auto time = try_parse_interval(text);
  if (!time || !time->begin.is_iso_8601) return std::nullopt;
  return make_calendar_time(static_cast<int64_t>(time->begin.value));
}

std::string TimeParser::describe_bad_time(std::string_view text) const {
  if (text.empty()) return "is missing";
  if (!format_.empty())
    return fmt::format("is no time from 1678 to 2261 in the --time-format {}", quote_excerpt(format_));
  if (try_parse_number(text))
    return "has more than 18 digits, so it cannot be compared exactly; round the times";
  return "is neither an ISO 8601 time from 1678 to 2261, such as 2024-01-31T09:30:00Z, nor a number; write "
         "times with the year first, or pass --time-format with a strptime format such as \"%d/%m/%Y %H:%M\"";
}

}  // namespace roundtrip
