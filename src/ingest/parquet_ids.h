// The text of account IDs that Parquet stores in another type. See docs/input.md.
#pragma once

#include <arrow/type_fwd.h>

#include <memory_resource>
#include <span>
#include <string_view>

namespace roundtrip {

// Floating-point IDs are refused because different accounts may have been rounded to one value.
bool is_id_type(const arrow::DataType& type);

// `ids` are values of `type` as Arrow casts them to text. Replaces each with the text of its account, which
// may be allocated from `memory`. Different values stay different.
void format_typed_ids(const arrow::DataType& type, bool is_uuid, std::span<std::string_view> ids,
                      std::pmr::memory_resource& memory);

}  // namespace roundtrip
