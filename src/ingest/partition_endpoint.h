// Whether a KEY=VALUE directory could hold an endpoint, of a table that was partitioned by an account. Pure.
#pragma once

#include <string_view>
#include <vector>

#include "ingest/columns.h"
#include "ingest/partition_path.h"

namespace roundtrip {

// As "sender_info" and "customer" do.
bool starts_with_party_name(std::string_view name);

// The KEY=VALUE directories between the file and the root of its table, which is the first other directory.
std::vector<PartitionValue> list_table_directories(std::string_view path);

// `column_name` is the column that has `role` only by its position. `is_other_usual` tells whether the other
// endpoint has a usual name.
bool could_hold_endpoint(const PartitionValue& directory, ColumnRole role, std::string_view column_name,
                         bool is_other_usual);

}  // namespace roundtrip
