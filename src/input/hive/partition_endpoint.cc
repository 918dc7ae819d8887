#include "input/hive/partition_endpoint.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/error.h"
#include "input/hive/partition_path.h"
#include "input/values/column_names.h"
#include "input/values/time_filter.h"

namespace roundtrip {
namespace {

// A period, a location, or a unit of the writer's work.
bool is_grouping_directory(const PartitionValue& directory) {
  constexpr std::string_view kKeys[] = {
      "year",    "quarter", "month", "week",      "hour",  "minute", "ds",    "region",  "env", "batch",
      "batchid", "bucket",  "part",  "partition", "shard", "run",    "runid", "version", "v"};
  return is_possible_time_name(directory.key) || has_date_form(directory.value) ||
         std::ranges::count(kKeys, normalize_column_name(directory.key)) > 0;
}

// The number of KEY=VALUE directories between the file and the root of its table, which is the first other
// directory. Hive writes each branch of a UNION ALL to a subdirectory of the partition.
size_t count_table_directories(std::string_view path) {
  std::filesystem::path root = std::filesystem::path(path).parent_path();
  while (root.filename().native().find('=') != std::string::npos ||
         root.filename().native().starts_with("HIVE_UNION_SUBDIR_"))
    root = root.parent_path();
  return parse_partition_values(path.substr(root.native().size())).size();
}

bool has_role(std::string_view name, ColumnRole role) {
  return find_usual_role(name) == role || find_qualified_role(name) == role;
}

// `names` are the columns of both endpoints, or empty without a header.
bool could_hold_endpoint(std::string_view key, bool is_in_table, ColumnRole role,
                         const std::array<std::string_view, 2>& names) {
  if (names[role].empty()) return is_in_table && (has_role(key, role) || is_account_name(key));
  const bool is_named_as_account = is_account_name(names[role]) ||
                                   are_source_and_target_names(names[0], names[1]) ||
                                   are_ordered_names(names[0], names[1]);
  // These two keys may also name the system that the data comes from.
  const bool may_be_system = is_equal_ignoring_case(key, "source") || is_equal_ignoring_case(key, "origin");
  if (has_role(key, role)) return !is_named_as_account || !may_be_system;
  return is_in_table && !is_named_as_account && !may_be_system;
}

}  // namespace

void check_no_partition_endpoint(const InputSpec& spec, const ColumnChoice& choice) {
  if (choice.path().find('=') == std::string::npos) return;
  const std::array<std::string_view, 2> names{choice.source_name(), choice.target_name()};
  const std::vector<PartitionValue> directories = parse_partition_values(choice.path());
  const size_t first_table_index = directories.size() - count_table_directories(choice.path());
  for (const ColumnRole role : {kTargetColumn, kSourceColumn}) {
    if (!(role == kSourceColumn ? spec.source_column() : spec.target_column()).empty() ||
        has_role(names[role], role))
      continue;
    for (size_t index = 0; index < directories.size(); ++index) {
      const std::string& key = directories[index].key;
      if (is_grouping_directory(directories[index]) ||
          !could_hold_endpoint(key, index >= first_table_index, role, names))
        continue;
      throw Error(
          ErrorCode::kInvalidInput,
          "{0}: the {1} could be the column {2} or the directory key {3}; pass --{1}-column if it is the "
          "column, and otherwise write the table without partitioning it by an account",
          choice.path(), kColumnRoleNames[role],
          choice.has_names() ? quote_excerpt(names[role]) : std::to_string(role + 1), quote_excerpt(key));
    }
  }
}

}  // namespace roundtrip
