// Whether a KEY=VALUE directory could hold an endpoint, of a table that was partitioned by an account. Pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ingest/columns.h"
#include "ingest/row_reader.h"

namespace roundtrip {

// As "sender_info" and "customer" do.
bool starts_with_party_name(std::string_view name);

// The key of a directory of `path` that could hold the endpoint `role`. `column_name` is the column that has
// `role` only by its position, and `other_name` is the column of the other endpoint.
std::optional<std::string> find_endpoint_key(std::string_view path, ColumnRole role,
                                             std::string_view column_name, std::string_view other_name);

// `column` is a quoted name or a position.
std::string format_endpoint_ambiguity(ColumnRole role, std::string_view column, std::string_view key);

// Throws kInvalidInput if a column is an endpoint only by its position, and the value of a directory
// resembles the other endpoint's accounts at least as much as that column does. `batch` has the first rows of
// the file.
void check_endpoint_values(const InputSpec& spec, const ColumnChoice& choice, const RowBatch& batch);

}  // namespace roundtrip
