#include "ingest/partition_endpoint.h"

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <ranges>
#include <set>

#include "base/error.h"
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

bool is_account_or_holder_name(std::string_view name) {
  constexpr std::string_view kHolderWords[] = {"drawer", "drawee", "sndr", "rcvr"};
  const std::string_view last_word = name.substr(name.find_last_of("_- ") + 1);
  return is_account_name(name) || is_party_name(last_word) ||
         std::ranges::count(kHolderWords, normalize_column_name(last_word)) > 0;
}

// A property of a transfer or of its account, whose codes often have digits. A longer key, such as
// "target_entity", could be the endpoint, unless `column_name` is that of an account.
bool is_attribute_key(std::string_view key, std::string_view column_name) {
  constexpr std::string_view kWords[] = {"branch",  "bank",     "system",  "tenant", "entity",
                                         "country", "currency", "site",    "office", "feed",
                                         "channel", "type",     "product", "scheme"};
  const std::string word = normalize_column_name(key);
  const bool is_account = is_account_or_holder_name(column_name);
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

// Whether `name` is that of the counterpart of `other_name`, as "node2" is of "node1", "dstaddr" of
// "srcaddr", and "parent_txn" of "txn".
bool is_counterpart_name(std::string_view name, std::string_view other_name) {
  if (is_account_or_holder_name(name) || are_opposite_endpoint_names(name, other_name)) return true;
  const std::string word = normalize_column_name(name);
  const std::string other_word = normalize_column_name(other_name);
  for (const std::string_view relation : {"other", "parent"}) {
    if (word.starts_with(relation) || other_word.starts_with(relation)) return true;
  }
  return word.substr(0, word.size() - 1) == other_word.substr(0, other_word.size() - 1);
}

bool is_organization_key(std::string_view key) {
  const std::string word = normalize_column_name(key);
  return word.starts_with("bank") || word.starts_with("entity");
}

// Whether the column `name` describes a transfer, as "label" and "payment_purpose" do.
bool is_description_name(std::string_view name) {
  constexpr std::string_view kWords[] = {"label",     "memo",     "purpose", "description",
                                         "narrative", "note",     "type",    "comment",
                                         "category",  "relation", "status",  "currency"};
  return std::ranges::count(kWords, normalize_column_name(name.substr(name.find_last_of("_- ") + 1))) > 0;
}

// Whether the names suggest that `key` is an attribute. A bank or an entity may be the endpoint that a file
// with one usual endpoint name lacks, and so may any key if only `column_name` is that of a description.
bool is_certain_attribute_key(std::string_view key, std::string_view column_name,
                              std::string_view other_name) {
  if (is_description_name(column_name) && !is_description_name(other_name)) return false;
  return is_attribute_key(key, column_name) && (!find_usual_role(other_name) || !is_organization_key(key));
}

// Whether the attribute `directory` could be the other party to the accounts of the column `other_name`.
bool could_be_other_party(const PartitionValue& directory, std::string_view other_name) {
  if (is_organization_key(directory.key)) return is_account_or_holder_name(other_name);
  return has_digit(directory.value) && normalize_column_name(other_name).starts_with("counterparty");
}

// A bit for each of digits, letters and punctuation that `value` has.
unsigned get_character_classes(std::string_view value) {
  unsigned classes = 0;
  for (const char character : value)
    classes |= is_digit(character) ? 1 : std::ispunct(static_cast<unsigned char>(character)) != 0 ? 4 : 2;
  return classes;
}

using ValueSet = std::set<std::string>;

// The distinct endpoints of the first rows, by role. Empty if each row has `key_value` as an endpoint, so
// that its directory only repeats what the file has.
std::array<ValueSet, 2> sample_endpoints(const RowBatch& batch, const std::string& key_value) {
  constexpr size_t kRowCountMax = 4096;
  std::array<ValueSet, 2> samples;
  bool is_key_in_all_rows = true;
  for (uint32_t index = 0; index < std::min(batch.size, kRowCountMax); ++index) {
    if (std::ranges::binary_search(batch.ignored_rows, index)) continue;
    bool is_key_in_row = false;
    for (const ColumnRole role : {kSourceColumn, kTargetColumn}) {
      const ColumnValues& values = batch.columns[role];
      std::string value = values.integers.empty() ? std::string(trim_spaces(values.texts[index]))
                                                  : std::to_string(values.integers[index]);
      is_key_in_row |= value == key_value;
      samples[role].insert(std::move(value));
    }
    is_key_in_all_rows &= is_key_in_row;
  }
  return is_key_in_all_rows ? std::array<ValueSet, 2>() : samples;
}

// As in "from=1000/to=2000".
bool is_range_key(std::span<const PartitionValue> directories, std::string_view key) {
  return (key == "from" || key == "to") &&
         std::ranges::count(directories, key == "to" ? "from" : "to", &PartitionValue::key) > 0;
}

// Whether all `column_values` are codes such as "U17", and `key_value` starts with letters that start no
// account.
bool has_codes_below_unrelated_key(std::string_view key_value, const ValueSet& column_values,
                                   const ValueSet& accounts) {
  const std::string_view prefix = key_value.substr(0, key_value.find_first_of("0123456789"));
  const auto has_prefix = [&](const std::string& account) { return account.starts_with(prefix); };
  const auto is_code = [](const std::string& value) {
    return has_digit(value) && std::ranges::all_of(value, is_ascii_alphanumeric);
  };
  return std::ranges::all_of(column_values, is_code) && !prefix.empty() &&
         std::ranges::none_of(accounts, has_prefix);
}

// Whether `key_value` resembles the `accounts` of one endpoint at least as much as `column_values` do. With
// `is_attribute`, it must have the exact form of an account, and no column value may resemble one.
bool is_competing_value(const std::string& key_value, const ValueSet& column_values, const ValueSet& accounts,
                        bool is_attribute) {
  // Most accounts have fewer counterparties, and one file of the table suffices for a refusal.
  constexpr size_t kDistinctCountMin = 16;
  std::set<std::pair<unsigned, size_t>> account_forms;
  for (const std::string& account : accounts)
    account_forms.emplace(get_character_classes(account), account.size());
  // 1 for the character classes of an account, 2 if the sizes also differ by less than a factor of two, and 3
  // if they are equal.
  const auto compute_similarity = [&](const std::string& value) {
    int similarity = 0;
    for (const auto& [classes, size] : account_forms) {
      if (classes != get_character_classes(value)) continue;
      if (size == value.size()) return 3;
      similarity = std::max(similarity, size < 2 * value.size() && value.size() < 2 * size ? 2 : 1);
    }
    return similarity;
  };
  const int key_similarity = compute_similarity(key_value);
  if (key_similarity == 0) return false;
  const int column_similarity = std::ranges::max(column_values | std::views::transform(compute_similarity));
  const bool has_many_values = std::min(accounts.size(), column_values.size()) >= kDistinctCountMin;
  if (is_attribute) {
    return key_similarity == 3 && column_similarity == 0 &&
           !(has_many_values && has_codes_below_unrelated_key(key_value, column_values, accounts));
  }
  // The first rows of a sorted column have only its shortest IDs, so equal sizes are not required here.
  if ((key_similarity < 2 || column_similarity >= 2) && has_many_values) return false;
  if (key_similarity != column_similarity) return key_similarity > column_similarity;
  const size_t shared_count = std::ranges::count_if(
      column_values, [&](const std::string& value) { return accounts.contains(value); });
  return 3 * shared_count < std::max(accounts.size(), column_values.size());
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

std::string format_endpoint_ambiguity(ColumnRole role, std::string_view column, std::string_view key) {
  return fmt::format(
      "the {0} could be the column {1} or the directory key {2}; pass --{0}-column if it is the "
      "column, and otherwise write the table without partitioning it by an account",
      kColumnRoleNames[role], column, quote_excerpt(key));
}

void check_endpoint_values(const InputSpec& spec, const ColumnChoice& choice, const RowBatch& batch) {
  const std::array<std::string_view, 2> names{choice.source_name(), choice.target_name()};
  for (const ColumnRole role : {kTargetColumn, kSourceColumn}) {
    if (!(role == kSourceColumn ? spec.source_column() : spec.target_column()).empty() ||
        find_usual_role(names[role]) == role)
      continue;
    const std::vector<PartitionValue> directories = list_table_directories(choice.path());
    for (const PartitionValue& directory : directories) {
      const bool has_unpaired_names =
          choice.has_names() && !is_counterpart_name(names[role], names[1 - role]);
      const bool is_candidate =
          could_hold_endpoint(directory, role, names[role], names[1 - role]) ||
          (has_unpaired_names && !is_certain_attribute_key(directory.key, names[role], names[1 - role]));
      const bool is_attribute_candidate =
          !is_candidate && has_unpaired_names && could_be_other_party(directory, names[1 - role]);
      if ((!is_candidate && !is_attribute_candidate) || is_grouping_directory(directory) ||
          is_range_key(directories, directory.key))
        continue;
      const std::array<ValueSet, 2> samples = sample_endpoints(batch, directory.value);
      const bool is_named_endpoint = is_candidate &&
                                     are_opposite_endpoint_names(directory.key, names[1 - role]) &&
                                     !is_counterpart_name(names[role], names[1 - role]);
      if (!is_named_endpoint &&
          !is_competing_value(directory.value, samples[role], samples[1 - role], is_attribute_candidate))
        continue;
      const std::string column = choice.has_names() ? quote_excerpt(names[role]) : std::to_string(role + 1);
      throw Error(ErrorCode::kInvalidInput, "{}: {}", choice.path(),
                  format_endpoint_ambiguity(role, column, directory.key));
    }
  }
}

}  // namespace roundtrip
