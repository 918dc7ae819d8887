// Selection of the columns that a job reads, by option or by their usual names. Pure.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

enum ColumnRole : uint8_t { kSourceColumn, kTargetColumn, kAmountColumn, kTimeColumn };
inline constexpr std::array kColumnRoles{kSourceColumn, kTargetColumn, kAmountColumn, kTimeColumn};
inline constexpr std::array<std::string_view, kColumnRoles.size()> kColumnRoleNames{"source", "target",
                                                                                    "amount", "time"};

// By role; absent if the job does not read that column.
struct ColumnIndices : std::array<std::optional<uint32_t>, kColumnRoles.size()> {
  // By endpoint role: the columns of a composite ID after the first.
  std::array<std::vector<uint32_t>, 2> further_id_parts;
};

// Throws kInvalidInput if a position is out of range.
void validate_column_options(const InputSpec& spec);

// Whether --source-column or --target-column is passed.
bool has_endpoint_options(const InputSpec& spec);

// Whether `fields` contains the names of both endpoint columns.
bool has_endpoint_names(const InputSpec& spec, std::span<const std::string> fields);

// Both functions throw kInvalidInput, naming the option that resolves it, if a column is missing or
// ambiguous.
ColumnIndices select_named_columns(const InputSpec& spec, std::span<const std::string> names);
// The endpoints default to the first two columns.
ColumnIndices select_unnamed_columns(const InputSpec& spec, size_t column_count);

}  // namespace roundtrip
