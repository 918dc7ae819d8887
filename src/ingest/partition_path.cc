#include "ingest/partition_path.h"

#include <arrow/util/uri.h>
#include <fmt/format.h>

#include <filesystem>
#include <map>

#include "ingest/column_names.h"
#include "ingest/field_text.h"

namespace roundtrip {
namespace {

constexpr std::string_view kNullValue = "__HIVE_DEFAULT_PARTITION__";

std::map<std::string, std::string> parse_partition_values(std::string_view path) {
  std::map<std::string, std::string> values;
  for (const auto& component : std::filesystem::path(path).parent_path()) {
    const std::string& name = component.native();
    const size_t separator_index = name.find('=');
    if (separator_index == std::string::npos) continue;
    const std::string value = arrow::util::UriUnescape(name.substr(separator_index + 1));
    values[name.substr(0, separator_index)] = value == kNullValue ? "" : value;
  }
  return values;
}

}  // namespace

std::optional<std::string> find_partition_time(const InputSpec& spec, std::string_view path) {
  if (spec.since().empty() && spec.until().empty()) return std::nullopt;
  const std::map<std::string, std::string> values = parse_partition_values(path);
  const std::string& option = spec.time_column();
  std::optional<std::string> time;
  for (const auto& [key, value] : values) {
    const bool is_time_key = option.empty() ? key == "dt" || find_usual_role(key) == kTimeColumn
                                            : is_equal_ignoring_case(key, option);
    if (!is_time_key) continue;
    if (time) return std::nullopt;
    time = value;
  }
  if (!time && option.empty() && values.contains("year") && values.contains("month") &&
      values.contains("day")) {
    return fmt::format("{}-{:0>2}-{:0>2}", values.at("year"), values.at("month"), values.at("day"));
  }
  return time;
}

bool is_time_excluded(const InputSpec& spec, std::string_view time) {
  const auto value = try_parse_time(time);
  const auto since = try_parse_time(spec.since());
  const auto until = try_parse_time(spec.until());
  return value && ((since && since->is_iso_8601 == value->is_iso_8601 && value->value < since->value) ||
                   (until && until->is_iso_8601 == value->is_iso_8601 && value->value >= until->value));
}

}  // namespace roundtrip
