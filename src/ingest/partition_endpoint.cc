#include "ingest/partition_endpoint.h"

#include <algorithm>
#include <filesystem>

#include "ingest/column_names.h"
#include "ingest/time_filter.h"

namespace roundtrip {
namespace {

bool is_party_name(std::string_view name) {
  constexpr std::string_view kStems[] = {"counterparty", "party",  "partner", "peer",    "merchant",
                                         "customer",     "client", "vendor",  "supplier"};
  constexpr std::string_view kSuffixes[] = {"", "id", "no", "number", "name", "account", "accountid", "iban"};
  const std::string word = normalize_column_name(name);
  return std::ranges::any_of(kStems, [&](std::string_view stem) {
    return word.starts_with(stem) && std::ranges::count(kSuffixes, word.substr(stem.size())) > 0;
  });
}

// A period, a location, or a unit of the writer's work.
bool is_grouping_directory(const PartitionValue& directory) {
  constexpr std::string_view kKeys[] = {
      "year",    "quarter", "month", "week",      "hour",  "minute", "ds",    "region",  "env", "batch",
      "batchid", "bucket",  "part",  "partition", "shard", "run",    "runid", "version", "v"};
  return is_possible_time_name(directory.key) || has_date_form(directory.value) ||
         std::ranges::count(kKeys, normalize_column_name(directory.key)) > 0;
}

}  // namespace

bool starts_with_party_name(std::string_view name) {
  const std::string_view word = name.substr(0, name.find_first_of("_- "));
  return is_party_name(word) || find_usual_role(word).value_or(kTimeColumn) <= kTargetColumn;
}

std::vector<PartitionValue> list_table_directories(std::string_view path) {
  std::filesystem::path root = std::filesystem::path(path).parent_path();
  while (root.filename().native().find('=') != std::string::npos) root = root.parent_path();
  return parse_partition_values(path.substr(root.native().size()));
}

bool could_hold_endpoint(const PartitionValue& directory, ColumnRole role, std::string_view column_name,
                         bool is_other_usual) {
  if (find_usual_role(directory.key) == role) return true;
  if (is_other_usual && is_party_name(column_name)) return false;
  if (is_competing_account_name(kColumnRoleNames[role], directory.key)) return true;
  // A table with one usual endpoint name has the other endpoint under any name.
  return is_other_usual &&
         (is_party_name(directory.key) || (has_digit(directory.value) && !is_grouping_directory(directory)));
}

}  // namespace roundtrip
