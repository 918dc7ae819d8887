#include "ingest/partition_endpoint.h"

#include <algorithm>
#include <filesystem>

#include "ingest/column_names.h"
#include "ingest/partition_path.h"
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

std::string_view get_first_word(std::string_view name) { return name.substr(0, name.find_first_of("_- ")); }

// A period, a location, or a unit of the writer's work.
bool is_grouping_directory(const PartitionValue& directory) {
  constexpr std::string_view kKeys[] = {
      "year",    "quarter", "month", "week",      "hour",  "minute", "ds",    "region",  "env", "batch",
      "batchid", "bucket",  "part",  "partition", "shard", "run",    "runid", "version", "v"};
  return is_possible_time_name(directory.key) || has_date_form(directory.value) ||
         std::ranges::count(kKeys, normalize_column_name(directory.key)) > 0;
}

// Whether `name` identifies the row, as "txn_id" does. "txn_id" and "parent_txn_id" are two endpoints.
bool is_row_id_name(std::string_view name, std::string_view other_name) {
  constexpr std::string_view kStems[] = {"tx",   "txn", "trx", "transaction", "transfer", "payment",
                                         "edge", "row", "ref", "reference",   "referenz"};
  constexpr std::string_view kSuffixes[] = {"",    "id",        "no",   "nr",  "number",
                                            "ref", "reference", "hash", "uuid"};
  const std::string word = normalize_column_name(name);
  return std::ranges::any_of(kStems, [&](std::string_view stem) {
    return word.starts_with(stem) && std::ranges::count(kSuffixes, word.substr(stem.size())) > 0 &&
           normalize_column_name(other_name).find(stem) == std::string::npos;
  });
}

// The KEY=VALUE directories between the file and the root of its table, which is the first other directory.
// Hive writes each branch of a UNION ALL to a subdirectory of the partition.
std::vector<PartitionValue> list_table_directories(std::string_view path) {
  std::filesystem::path root = std::filesystem::path(path).parent_path();
  while (root.filename().native().find('=') != std::string::npos ||
         root.filename().native().starts_with("HIVE_UNION_SUBDIR_"))
    root = root.parent_path();
  return parse_partition_values(path.substr(root.native().size()));
}

bool is_account_name(std::string_view name) {
  return find_usual_role(name).value_or(kTimeColumn) <= kTargetColumn || is_party_name(name) ||
         is_competing_account_name("", name);
}

// A property of a transfer or of its account, whose codes often have digits. A longer key, such as
// "target_entity", could be the endpoint, unless `column_name` is that of an account.
bool is_attribute_key(std::string_view key, std::string_view column_name) {
  constexpr std::string_view kWords[] = {"branch",  "bank",     "system",  "tenant", "entity",
                                         "country", "currency", "site",    "office", "feed",
                                         "channel", "type",     "product", "scheme"};
  constexpr std::string_view kHolderWords[] = {"drawer", "drawee", "sndr", "rcvr"};
  const std::string word = normalize_column_name(key);
  const std::string_view last_word = column_name.substr(column_name.find_last_of("_- ") + 1);
  const bool is_account = is_account_name(column_name) || is_party_name(last_word) ||
                          std::ranges::count(kHolderWords, normalize_column_name(last_word)) > 0;
  return std::ranges::any_of(kWords, [&](std::string_view entry) {
    return word == entry || (word.ends_with(entry) && is_account) || word == std::string(entry) + "id" ||
           word == std::string(entry) + "code";
  });
}

// Whether `key` names the system that the data comes from. It does above two accounts, or above a pair of
// columns such as "node1" and "node2", or "u" and "v".
bool is_data_source_key(std::string_view key, std::string_view column_name, std::string_view other_name) {
  const auto remove_last_character = [](std::string_view name) { return name.substr(0, name.size() - 1); };
  return (is_equal_ignoring_case(key, "source") || is_equal_ignoring_case(key, "origin")) &&
         (remove_last_character(column_name) == remove_last_character(other_name) ||
          (is_account_name(column_name) && is_account_name(other_name)));
}

bool could_hold_endpoint(const PartitionValue& directory, ColumnRole role, std::string_view column_name,
                         std::string_view other_name) {
  const bool is_other_usual = find_usual_role(other_name).has_value();
  if (is_data_source_key(directory.key, column_name, other_name)) return false;
  if (find_usual_role(directory.key) == role) return true;
  if (is_other_usual && is_party_name(column_name)) return false;
  if (are_opposite_endpoint_names(directory.key, other_name) &&
      !are_opposite_endpoint_names(column_name, other_name) && !is_account_name(column_name))
    return true;
  if (is_competing_account_name(kColumnRoleNames[role], directory.key)) return true;
  if (is_party_name(directory.key) && is_party_name(other_name) && !is_party_name(column_name)) return true;
  // A table with a row ID, or with one usual endpoint name, has the other endpoint under any name.
  if (is_row_id_name(column_name, other_name)) return !is_grouping_directory(directory);
  if (!is_other_usual || is_attribute_key(directory.key, column_name)) return false;
  if (is_party_name(directory.key) || find_usual_role(get_first_word(directory.key)) == role) return true;
  // A key with a usual name of the other endpoint, which is a column, is not that of `role`.
  return has_digit(directory.value) && !is_grouping_directory(directory) && !is_account_name(column_name) &&
         find_usual_role(get_first_word(directory.key)) != find_usual_role(other_name);
}

}  // namespace

bool starts_with_party_name(std::string_view name) {
  const std::string_view word = get_first_word(name);
  return is_party_name(word) || find_usual_role(word).value_or(kTimeColumn) <= kTargetColumn;
}

std::optional<std::string> find_endpoint_key(std::string_view path, ColumnRole role,
                                             std::string_view column_name, std::string_view other_name) {
  for (const PartitionValue& directory : list_table_directories(path)) {
    if (could_hold_endpoint(directory, role, column_name, other_name)) return directory.key;
  }
  // Above a plain directory, only a usual name counts. "source=kafka/edges/" is a table of one data source.
  for (const PartitionValue& directory : parse_partition_values(path)) {
    if (find_usual_role(directory.key) == role &&
        !is_data_source_key(directory.key, column_name, other_name) &&
        (find_usual_role(other_name) || has_digit(directory.value)))
      return directory.key;
  }
  return std::nullopt;
}

}  // namespace roundtrip
