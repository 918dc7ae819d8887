// Selection of the columns that a job reads, by option or by their usual names. Pure.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

enum ColumnRole : uint8_t {
  kSourceColumn,
  kTargetColumn,
  kAmountColumn,
  kTimeColumn,
  kTransferIdColumn,
  kCurrencyColumn
};
inline constexpr std::array kColumnRoles{kSourceColumn, kTargetColumn,     kAmountColumn,
                                         kTimeColumn,   kTransferIdColumn, kCurrencyColumn};
inline constexpr std::array<std::string_view, kColumnRoles.size()> kColumnRoleNames{
    "source", "target", "amount", "time", "id", "currency"};

// By role; absent if the job does not read that column.
struct ColumnIndices : std::array<std::optional<uint32_t>, kColumnRoles.size()> {
  // By endpoint role: the columns of a composite ID after the first.
  std::array<std::vector<uint32_t>, 2> further_id_parts;
};

// Whether the job reads that column of a file that has it.
bool is_column_read(const InputSpec& spec, ColumnRole role);

// --currency-column, or the default that --exchange-rates has for it. Empty without both options.
const std::string& get_currency_option(const InputSpec& spec);
// Whether a column or a directory called `name` holds the currency.
bool is_currency_column(const InputSpec& spec, std::string_view name);

// Throws kInvalidInput if a position is out of range.
void validate_column_options(const InputSpec& spec);

// Whether --source-column or --target-column is passed.
bool has_endpoint_options(const InputSpec& spec);

// Whether `fields` contains the names of both endpoint columns.
bool has_endpoint_names(const InputSpec& spec, std::span<const std::string> fields);

// Whether `fields` contains the name of an amount, time or ID column that a file without a header would lack.
bool has_required_value_name(const InputSpec& spec, std::span<const std::string> fields);

// Both functions throw kInvalidInput, naming the option that resolves it, if a column is missing or
// ambiguous.
ColumnIndices select_named_columns(const InputSpec& spec, std::span<const std::string> names);
// The endpoints default to the first two columns.
ColumnIndices select_unnamed_columns(const InputSpec& spec, size_t column_count);

}  // namespace roundtrip
