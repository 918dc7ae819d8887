// The usual spellings of an ISO 8601 time. A time and its spelling, which takes two bytes, reproduce the
// text.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "graph/transfers/decimal.h"

namespace roundtrip {

// Stored in TransferDetails.
struct IsoSpelling {
  // Below these, the precision is the number of digits after the seconds.
  static constexpr uint8_t kMinutePrecision = 10;
  static constexpr uint8_t kDayPrecision = 11;
  enum Zone : uint8_t { kNoZone, kZ, kOffsetHours, kOffsetHoursAndMinutes };  // "", "Z", "+01", "+01:00"

  uint8_t precision : 4 = 0;
  uint8_t zone : 2 = kNoZone;
  uint8_t has_space : 1 = false;  // in place of "T"
  uint8_t unused : 1 = 0;
  int8_t offset_quarter_hours = 0;
};
static_assert(sizeof(IsoSpelling) == 2);

struct IsoTime {
  Decimal seconds;  // since 1970 in UTC; normalized
  IsoSpelling spelling;
};

// Accepts YYYY-MM-DD[(T| )hh:mm[:ss[.fraction]][Z|+hh|+hh:mm]] from 1678 to 2261, if append_iso_time
// reproduces it.
std::optional<IsoTime> try_parse_usual_iso_time(std::string_view text);

// Throws kCorrupt if `time` is no result of try_parse_usual_iso_time.
void append_iso_time(std::string& text, const IsoTime& time);

// The period that a calendar time stands for: a day or an hour, or 0 if it has minutes. `text` is a
// valid time that starts with the year, in any spelling that needs no --time-format.
int64_t get_time_period_seconds(std::string_view text);

}  // namespace roundtrip
