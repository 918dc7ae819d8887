#include "input/hive/business_calendar.h"

#include <cmath>
#include <ratio>

#include "input/values/field_text.h"

namespace roundtrip {

BusinessCalendar::BusinessCalendar(const InputSpec& spec) {
  for (const std::string& date : spec.closed_dates())
    closed_days_.insert(get_start_day(std::llround(try_parse_time(date)->value / std::nano::den)));
}

bool BusinessCalendar::are_consecutive_days(std::chrono::sys_days day,
                                            std::chrono::sys_days later_day) const {
  while ((day += std::chrono::days(1)) < later_day) {
    if (!is_weekend(day) && !is_closed(day)) return false;
  }
  return true;
}

}  // namespace roundtrip
