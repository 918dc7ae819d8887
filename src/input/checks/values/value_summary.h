// Refusals that depend on the currencies or the times of the whole input. Each read task summarizes its rows,
// and the coordinator checks the union. Pure.
#pragma once

#include <string>
#include <string_view>

#include "graph/transfers/transfer_details.h"
#include "ingest/ingest.pb.h"
#include "input/checks/values/value_summary.pb.h"
#include "input/values/time_parser.h"

namespace roundtrip {

class ValueSummarizer {
 public:
  // Ends the previous split.
  void start_split(const std::string& path);

  void add_currency(std::string_view currency);
  // `parser` has parsed `time` from `text`.
  void add_time(const TransferTime& time, std::string_view text, const TimeParser& parser) {
    if (!has_split_time_of_day_ || time.is_calendar_time() != is_calendar_time_)
      examine_time(time, text, parser);
  }
  // `number` is the integer part of the time `text`.
  void add_numeric_time(double number, std::string_view text) {
    if (number >= kLongTimeMin && (number < long_time_floor_ || number >= 10 * long_time_floor_))
      add_long_time(number, text);
  }

  // Ends the last split.
  ValueSummary finish();

 private:
  // A Unix time since 1973 has at least 9 digits. Smaller numbers are counters.
  static constexpr double kLongTimeMin = 1e8;

  void add_long_time(double number, std::string_view text);
  void examine_time(const TransferTime& time, std::string_view text, const TimeParser& parser);
  ValueExample make_example(std::string_view text) const;

  ValueSummary summary_;
  bool is_calendar_time_ = false;  // the previous one
  double long_time_floor_ = 0;     // the least number with as many digits as the previous long time

  // Of the current split.
  std::string path_;
  bool has_split_time_of_day_ = false;
  bool has_split_timestamp_ = false;  // a time is not written as a date
  std::string split_date_;            // the last time that is written as a date
};

// `part` is of later rows than `total`.
void add_value_summary(ValueSummary& total, const ValueSummary& part);

// Throws kInvalidInput if the job would compare amounts in different currencies, calendar times with numbers,
// numbers in different units, or dates under the strict order.
void check_value_summary(const ValueSummary& summary, uint64_t kept_row_count, const InputSpec& spec);

}  // namespace roundtrip
