#include "ingest/partition_path.h"

#include <arrow/util/uri.h>
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <filesystem>
#include <numeric>

#include "ingest/column_names.h"
#include "ingest/time_filter.h"

namespace roundtrip {
namespace {

constexpr std::string_view kNullValue = "__HIVE_DEFAULT_PARTITION__";
constexpr long double kSecondNanoseconds = 1e9;
constexpr long double kMinuteNanoseconds = 60e9;
constexpr uint32_t kHourSeconds = 3600;
constexpr uint32_t kDaySeconds = 24 * kHourSeconds;

// One directory, or several that state the parts of one time.
struct DirectoryTime {
  std::vector<std::string> keys;
  std::string text;
  std::optional<TimeInterval> interval;
  bool is_usual;
};

// The index of the first directory from `begin` on with one of `keys` and a numeric value.
std::optional<size_t> find_numeric_value(std::span<const PartitionValue> values, size_t begin,
                                         std::initializer_list<std::string_view> keys) {
  for (size_t index = begin; index < values.size(); ++index) {
    if (std::ranges::count(keys, normalize_column_name(values[index].key)) > 0 &&
        try_parse_unsigned(values[index].value))
      return index;
  }
  return std::nullopt;
}

// Narrows a day to the hour and the minute of the directories from `begin` on.
void add_time_of_day(std::span<const PartitionValue> values, size_t begin, DirectoryTime& time) {
  const auto hour_index = find_numeric_value(values, begin, {"hour", "hr", "hh", "h"});
  if (!hour_index) return;
  const auto minute_index = find_numeric_value(values, *hour_index, {"minute", "min"});
  std::string text = fmt::format("{}T{:0>2}", time.text, values[*hour_index].value);
  if (minute_index) text += fmt::format(":{:0>2}", values[*minute_index].value);
  auto interval = try_parse_time_interval(text);
  if (!interval) return;
  if (minute_index) interval->duration = kMinuteNanoseconds;
  time.keys.push_back(values[*hour_index].key);
  time.text = std::move(text);
  time.interval = interval;
}

// `value` has a time of day.
auto try_parse_local_time(std::string_view value) {
  return try_parse_time(value.substr(0, value.find_first_of("+-Z", value.find(':'))));
}

// Of a directory whose value is a time in whole minutes: the largest period that may start then. That is a
// day or a divisor of an hour. Otherwise 0.
uint32_t find_period_seconds_max(const PartitionValue& directory) {
  const std::string_view value = directory.value;
  if (value.find(':') == value.npos || !try_parse_time(value)) return 0;
  // A day starts at midnight of the value's own offset.
  const auto time = try_parse_local_time(value);
  const auto midnight = try_parse_time(value.substr(0, value.find_first_of(" T")));
  if (!time || !midnight || std::fmod(time->value - midnight->value, kMinuteNanoseconds) != 0) return 0;
  const auto seconds = static_cast<uint32_t>((time->value - midnight->value) / kSecondNanoseconds);
  return seconds == 0 ? kDaySeconds : std::gcd(seconds, kHourSeconds);
}

bool has_time_of_day(const PartitionValue& directory) {
  const auto time =
      directory.value.find(':') == std::string::npos ? std::nullopt : try_parse_time(directory.value);
  return time && time->is_iso_8601;
}

bool is_usual_time_key(std::string_view key) {
  return is_equal_ignoring_case(key, "dt") || find_usual_role(key) == kTimeColumn;
}

// Whether the filter may use `directory`, and its name leaves the period open. `option` is --time-column.
bool has_open_period(const PartitionValue& directory, std::string_view option) {
  return has_time_of_day(directory) &&
         (option.empty() ? is_usual_time_key(directory.key) : is_equal_ignoring_case(directory.key, option));
}

// A writer states the start of a day or an hour if the partition column has the type timestamp.
// `period_seconds` is that of DirectoryPeriods. Without it, only a key such as "date" shows a period.
DirectoryTime parse_directory_time(const PartitionValue& directory, std::optional<uint32_t> period_seconds) {
  DirectoryTime time{{directory.key},
                     directory.value,
                     try_parse_time_interval(directory.value),
                     is_usual_time_key(directory.key)};
  const std::string key = normalize_column_name(directory.key);
  const bool is_date_key = key != "datetime" && (key == "dt" || key.ends_with("date") ||
                                                 key.starts_with("date") || key.ends_with("day"));
  const uint32_t seconds_max = find_period_seconds_max(directory);
  if (seconds_max == 0 || (!period_seconds && !is_date_key)) return time;
  const uint32_t seconds = period_seconds.value_or(0) > 0 ? *period_seconds : seconds_max;
  time.interval->duration = seconds * kSecondNanoseconds;
  const std::string date = time.text.substr(0, time.text.find_first_of(" T"));
  if (seconds == kDaySeconds && try_parse_time(date)->value == time.interval->begin.value) time.text = date;
  return time;
}

// year=2024/month=1/day=31, or a whole month or year.
DirectoryTime combine_date_parts(std::span<const PartitionValue> values, size_t year_index) {
  const auto find_part = [&](std::string_view key) {
    const auto has_key = [&](const PartitionValue& part) { return is_equal_ignoring_case(part.key, key); };
    auto part = std::find_if(values.begin() + year_index, values.end(), has_key);
    if (part == values.end()) part = std::ranges::find_if(values, has_key);
    return part == values.end() ? nullptr : &*part;
  };
  const PartitionValue* month = find_part("month");
  const PartitionValue* day = month != nullptr ? find_part("day") : nullptr;
  DirectoryTime time{
      .keys = {values[year_index].key},
      .text = fmt::format("{}-{:0>2}-{:0>2}", values[year_index].value, month != nullptr ? month->value : "1",
                          day != nullptr ? day->value : "1"),
      .is_usual = day != nullptr};
  time.interval = try_parse_time_interval(time.text);
  if (month != nullptr) time.keys.push_back(month->key);
  if (day != nullptr) {
    time.keys.push_back(day->key);
    add_time_of_day(values, year_index, time);
  } else if (time.interval) {
    using std::chrono::days, std::chrono::months, std::chrono::nanoseconds, std::chrono::sys_days,
        std::chrono::sys_time, std::chrono::year_month_day;
    const sys_days first_day = std::chrono::floor<days>(
        sys_time<nanoseconds>(nanoseconds(static_cast<int64_t>(time.interval->begin.value))));
    const sys_days end_day = year_month_day(first_day) + months(month != nullptr ? 1 : 12);
    time.interval->duration *= (end_day - first_day).count();
  }
  return time;
}

// Whether `outer` is only a coarser directory of `inner`.
bool contains_interval(const DirectoryTime& outer, const DirectoryTime& inner) {
  if (!outer.interval || !inner.interval || !inner.interval->begin.is_iso_8601) return false;
  const long double offset = inner.interval->begin.value - outer.interval->begin.value;
  return inner.interval->duration < outer.interval->duration && offset >= 0 &&
         offset < outer.interval->duration;
}

// The times that the job could mean. The first is named by --time-column or has a usual key.
std::vector<DirectoryTime> list_directory_times(const InputSpec& spec, std::string_view path,
                                                uint32_t period_seconds) {
  if (spec.since().empty() && spec.until().empty()) return {};
  const std::vector<PartitionValue> values = parse_partition_values(path);
  const std::string& option = spec.time_column();
  const TimeFilter filter(spec);
  std::vector<DirectoryTime> times;
  for (size_t index = 0; index < values.size(); ++index) {
    const std::string& key = values[index].key;
    const auto is_open = [&](const PartitionValue& directory) { return has_open_period(directory, option); };
    const bool is_innermost =
        is_open(values[index]) && std::ranges::none_of(std::span(values).subspan(index + 1), is_open);
    DirectoryTime time =
        parse_directory_time(values[index], is_innermost ? std::optional(period_seconds) : std::nullopt);
    const bool is_date = time.interval && time.interval->begin.is_iso_8601;
    if (is_date) add_time_of_day(values, index, time);
    if (time.is_usual || is_date || is_equal_ignoring_case(key, option)) times.push_back(std::move(time));
    if (is_equal_ignoring_case(key, "year")) times.push_back(combine_date_parts(values, index));
  }
  if (!option.empty()) {
    std::erase_if(times, [&](const DirectoryTime& time) { return !contains_name(time.keys, option); });
    // day=31 is a number or a part of a date, whichever the bounds are.
    const auto has_other_form = [&](const DirectoryTime& time) {
      return time.interval && !filter.find_mismatch(time.interval->begin).empty();
    };
    if (!std::ranges::all_of(times, has_other_form)) std::erase_if(times, has_other_form);
    return times;
  }
  std::vector<DirectoryTime> finest_times;
  for (const DirectoryTime& time : times) {
    const auto is_finer = [&](const DirectoryTime& other) {
      return other.is_usual && contains_interval(time, other);
    };
    if ((time.is_usual || time.interval) && std::ranges::none_of(times, is_finer))
      finest_times.push_back(time);
  }
  if (std::ranges::stable_partition(finest_times, &DirectoryTime::is_usual).begin() == finest_times.begin())
    return {};
  return finest_times;
}

}  // namespace

std::vector<PartitionValue> parse_partition_values(std::string_view path) {
  std::vector<PartitionValue> values;
  for (const auto& component : std::filesystem::path(path).parent_path()) {
    const std::string& name = component.native();
    const size_t separator_index = name.find('=');
    if (separator_index == std::string::npos) continue;
    const std::string value = arrow::util::UriUnescape(name.substr(separator_index + 1));
    values.push_back(
        {arrow::util::UriUnescape(name.substr(0, separator_index)), value == kNullValue ? "" : value});
  }
  return values;
}

std::optional<std::pair<std::string, PartitionValue>> DirectoryPeriods::find_timed_directory(
    std::string_view path) const {
  if (spec_.since().empty() && spec_.until().empty()) return std::nullopt;
  for (std::filesystem::path child = path; child.has_relative_path(); child = child.parent_path()) {
    const std::vector<PartitionValue> values =
        parse_partition_values((child.parent_path().filename() / "").native());
    if (values.empty() || !has_open_period(values[0], spec_.time_column())) continue;
    std::filesystem::path root = child.parent_path();
    while (root.filename().native().find('=') != std::string::npos) root = root.parent_path();
    // Each node has its own data directory.
    return std::pair(((spec_.node_local() ? root.filename() : root) / values[0].key).native(), values[0]);
  }
  return std::nullopt;
}

void DirectoryPeriods::add_path(std::string_view path) {
  const auto directory = find_timed_directory(path);
  if (!directory) return;
  TableTimes& times = tables_[directory->first];
  times.aligned_seconds =
      std::gcd(times.aligned_seconds, std::max(find_period_seconds_max(directory->second), 1U));
  if (const auto time = try_parse_local_time(directory->second.value))
    times.start_seconds.insert(std::llround(time->value / kSecondNanoseconds));
}

uint32_t DirectoryPeriods::compute_period_seconds(const TableTimes& times) {
  const std::set<int64_t>& starts = times.start_seconds;
  if (starts.size() < 2 || times.aligned_seconds % (kHourSeconds / 2) != 0) return times.aligned_seconds;
  // The days of another time zone start at one time in UTC, or an hour apart with daylight saving time.
  constexpr int64_t kShortDaySeconds = kDaySeconds - kHourSeconds;
  const bool has_one_start_per_day =
      std::ranges::adjacent_find(
          starts, [](int64_t start, int64_t next) { return next - start < kShortDaySeconds; }) ==
          starts.end() &&
      std::ranges::all_of(starts, [&](int64_t start) {
        const int64_t shift = (start - *starts.begin()) % kDaySeconds;
        return shift == 0 || shift == kHourSeconds || shift == kShortDaySeconds;
      });
  if (has_one_start_per_day) return kDaySeconds;
  return std::accumulate(starts.begin(), starts.end(), int64_t{kDaySeconds},
                         [](int64_t period, int64_t start) { return std::gcd(period, start); });
}

uint32_t DirectoryPeriods::get_period_seconds(std::string_view path) const {
  const auto directory = find_timed_directory(path);
  if (!directory) return 0;
  const TableTimes& times = tables_.at(directory->first);
  if (!times.period_seconds) times.period_seconds = compute_period_seconds(times);
  return *times.period_seconds;
}

std::optional<PartitionSelection> select_partition(const InputSpec& spec, std::string_view path,
                                                   uint32_t period_seconds) {
  const std::vector<DirectoryTime> times = list_directory_times(spec, path, period_seconds);
  if (times.empty()) return std::nullopt;
  const TimeFilter filter(spec);
  const DirectoryTime& time = times[0];
  PartitionSelection selection{.key = time.keys[0], .time = time.text};
  const bool is_comparable = time.interval && filter.find_mismatch(time.interval->begin).empty();
  // Otherwise each row is a bad row.
  const TimeVerdict verdict = is_comparable ? filter.classify_interval(*time.interval) : TimeVerdict::kKept;
  for (const DirectoryTime& other : std::span(times).subspan(1)) {
    if (is_comparable && other.interval && filter.infer_verdict(*other.interval) == verdict) continue;
    selection.ambiguity = fmt::format(
        "the directories state the two times {} and {}, for which the filter differs; {}",
        quote_excerpt(time.text), quote_excerpt(other.text),
        time.keys[0] == other.keys[0]
            ? "rename the directory that does not hold the time of the transfers"
            : fmt::format("pass --time-column {} or --time-column {}", time.keys[0], other.keys[0]));
    return selection;
  }
  if (verdict == TimeVerdict::kUndecided) {
    selection.ambiguity = fmt::format(
        "--since or --until is inside the directory's period {}, so its name does not tell which rows to "
        "keep; "
        "pass bounds at which such a period starts in UTC, or --time-column with the name or the position of "
        "a "
        "time column of the file",
        quote_excerpt(time.text));
  }
  selection.is_excluded = verdict == TimeVerdict::kExcluded;
  return selection;
}

std::optional<std::string> find_partition_time(const InputSpec& spec, std::string_view path) {
  std::optional<std::string> texts;
  for (const DirectoryTime& time : list_directory_times(spec, path, /*period_seconds=*/0))
    texts = texts.value_or("") + time.text + '/';
  return texts;
}

}  // namespace roundtrip
