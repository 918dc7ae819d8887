#include "input/checks/values/value_summary.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "input/checks/check_table.h"
#include "input/values/transfer_options.h"

namespace roundtrip {
namespace {

constexpr int64_t kDaySeconds = 86400;
constexpr long double kDayNanoseconds = kDaySeconds * 1e9L;
// Data frames store dates as timestamps at midnight. Fewer rows may be an example whose times are whole days.
constexpr uint64_t kMidnightRowCountMin = 10'000;
constexpr uint32_t kTimeDigitCountMax = 20;  // longer times count as this long

bool is_new_currency(const ValueSummary& summary, std::string_view currency) {
  return summary.currencies().empty() ||
         (summary.currencies_size() == 1 && summary.currencies(0).text() != currency);
}

std::string format_example(const ValueExample& example) {
  return fmt::format("{} in {}", quote_excerpt(example.text()), example.path());
}

void check_one_currency(const ValueSummary& summary, const InputSpec& spec) {
  if (summary.currencies_size() < 2 || !is_check_enabled(spec, InputCheck::kMixedCurrency)) return;
  throw_check_failure(InputCheck::kMixedCurrency,
                      "{} would compare amounts in different currencies, such as {} and {}; pass "
                      "--currency-column and --exchange-rates with a CSV file of currency,rate",
                      has_hop_ratio(spec) ? "a hop ratio" : "--min-amount",
                      format_example(summary.currencies(0)), format_example(summary.currencies(1)));
}

void check_times_of_day(const ValueSummary& summary, uint64_t kept_row_count, const InputSpec& spec) {
  if (spec.time_order().allow_equal_times() || !is_check_enabled(spec, InputCheck::kDatesOnly)) return;
  const bool has_only_midnights =
      summary.has_calendar_time() && !summary.has_time_of_day() && kept_row_count >= kMidnightRowCountMin;
  if (!summary.has_date() && !has_only_midnights) return;
  throw_check_failure(InputCheck::kDatesOnly,
                      "the time column has only {}, such as {}, so the strict order would miss every cycle "
                      "within one day; pass --allow-equal-times, or --time-column with a more precise column",
                      summary.has_date() ? "dates" : "dates at midnight",
                      format_example(summary.has_date() ? summary.date() : summary.calendar_time()));
}

// Seconds and milliseconds differ by three digits. A column in one unit also has the lengths in between.
void check_one_time_unit(const ValueSummary& summary, const InputSpec& spec) {
  const std::map<uint32_t, ValueExample> times(summary.long_times().begin(), summary.long_times().end());
  const auto shorter = std::ranges::adjacent_find(
      times, [](const auto& left, const auto& right) { return right.first - left.first >= 3; });
  if (shorter == times.end() || !is_check_enabled(spec, InputCheck::kMixedTimeUnits)) return;
  throw_check_failure(
      InputCheck::kMixedTimeUnits,
      "the time column seems to mix units such as seconds and milliseconds: it has {} and {}, "
      "and no time with a digit count between theirs; export all times in one unit",
      format_example(shorter->second), format_example(std::next(shorter)->second));
}

}  // namespace

void ValueSummarizer::start_split(const std::string& path) {
  if (!split_date_.empty() && !has_split_timestamp_ && !summary_.has_date())
    *summary_.mutable_date() = make_example(split_date_);
  path_ = path;
  has_split_time_of_day_ = has_split_timestamp_ = false;
  split_date_.clear();
}

void ValueSummarizer::add_currency(std::string_view currency) {
  if (!currency.empty() && is_new_currency(summary_, currency))
    *summary_.add_currencies() = make_example(currency);
}

ValueSummary ValueSummarizer::finish() {
  start_split("");
  return summary_;
}

void ValueSummarizer::add_long_time(double number, std::string_view text) {
  uint32_t digit_count = 9;
  for (long_time_floor_ = kLongTimeMin; number >= 10 * long_time_floor_ && digit_count < kTimeDigitCountMax;
       long_time_floor_ *= 10) {
    ++digit_count;
  }
  if (!summary_.long_times().contains(digit_count))
    (*summary_.mutable_long_times())[digit_count] = make_example(text);
}

void ValueSummarizer::examine_time(const TransferTime& time, std::string_view text,
                                   const TimeParser& parser) {
  is_calendar_time_ = time.is_calendar_time();
  if (!(is_calendar_time_ ? summary_.has_calendar_time() : summary_.has_numeric_time()))
    *(is_calendar_time_ ? summary_.mutable_calendar_time() : summary_.mutable_numeric_time()) =
        make_example(text);
  if (text == split_date_) return;

  bool is_date = time.spelling.precision == IsoSpelling::kDayPrecision;
  if (time.kind != TimeKind::kUsualIsoTime) {
    // A number such as 20260131 is a date too.
    const auto interval = parser.try_parse_interval(text);
    is_date = interval && try_convert_to_calendar(*interval).value_or(*interval).duration == kDayNanoseconds;
  }
  if (is_date) split_date_ = text;
  has_split_timestamp_ |= !is_date;

  const int64_t local_seconds = time.value.units + time.spelling.offset_quarter_hours * (kDaySeconds / 96);
  const bool is_midnight =
      is_calendar_time_ && time.value.fraction_digits == 0 && local_seconds % kDaySeconds == 0;
  if (!is_date && !is_midnight) {
    has_split_time_of_day_ = true;
    summary_.set_has_time_of_day(true);
  }
}

ValueExample ValueSummarizer::make_example(std::string_view text) const {
  ValueExample example;
  example.set_text(text);
  example.set_path(path_);
  return example;
}

void add_value_summary(ValueSummary& total, const ValueSummary& part) {
  for (const ValueExample& currency : part.currencies()) {
    if (is_new_currency(total, currency.text())) *total.add_currencies() = currency;
  }
  if (!total.has_calendar_time() && part.has_calendar_time())
    *total.mutable_calendar_time() = part.calendar_time();
  if (!total.has_numeric_time() && part.has_numeric_time())
    *total.mutable_numeric_time() = part.numeric_time();
  if (!total.has_date() && part.has_date()) *total.mutable_date() = part.date();
  total.mutable_long_times()->insert(part.long_times().begin(), part.long_times().end());
  total.set_has_time_of_day(total.has_time_of_day() || part.has_time_of_day());
}

void check_value_summary(const ValueSummary& summary, uint64_t kept_row_count, const InputSpec& spec) {
  check_one_currency(summary, spec);
  if (summary.has_calendar_time() && summary.has_numeric_time()) {
    throw Error(ErrorCode::kInvalidInput,
                "the time column has calendar times, such as {}, and numbers, such as {}, which cannot be "
                "compared; export all times in one form",
                format_example(summary.calendar_time()), format_example(summary.numeric_time()));
  }
  check_one_time_unit(summary, spec);
  check_times_of_day(summary, kept_row_count, spec);
}

}  // namespace roundtrip
