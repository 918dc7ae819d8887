// The days on which a table may lack a directory: weekends, and those of --closed-dates. Pure.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>

#include "ingest/ingest.pb.h"

namespace roundtrip {

inline bool is_weekend(std::chrono::sys_days day) {
  const std::chrono::weekday weekday(day);
  return weekday == std::chrono::Saturday || weekday == std::chrono::Sunday;
}

// The day whose midnight is at `start_seconds`, a Unix time, in a time zone up to 13 hours east of UTC.
inline std::chrono::sys_days get_start_day(int64_t start_seconds) {
  return floor<std::chrono::days>(std::chrono::sys_seconds(std::chrono::seconds(start_seconds)) +
                                  std::chrono::hours(13));
}

class BusinessCalendar {
 public:
  // `spec` is valid.
  explicit BusinessCalendar(const InputSpec& spec);

  bool is_closed(std::chrono::sys_days day) const { return closed_days_.contains(day); }
  // Whether each day after `day` and before `later_day` is closed or on a weekend.
  bool are_consecutive_days(std::chrono::sys_days day, std::chrono::sys_days later_day) const;

 private:
  std::set<std::chrono::sys_days> closed_days_;
};

}  // namespace roundtrip
