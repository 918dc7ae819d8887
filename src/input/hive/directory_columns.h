// A writer moves the columns by which it partitions a table to KEY=VALUE directories. This restores those
// that identify accounts: the banks of the endpoints, and the parts of a composite ID. A column of the file
// takes precedence over a directory with its name.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "input/schema/row_reader.h"

namespace roundtrip {

// The EvidenceColumn::index of a directory.
inline constexpr uint32_t kDirectoryColumnIndex = UINT32_MAX;

// For Parquet or text. The arguments outlive the reader. Sets `*is_parquet` unless it is null.
std::unique_ptr<RowReader> open_split_reader(InputFileSystem& file_system, const InputSpec& spec,
                                             const InputSplit& split, bool* is_parquet = nullptr);

// Equal files hold the same rows only if this is equal for their paths. It has the times, the banks and the
// parts of IDs that the job takes from the directories, and is absent if there are none.
std::optional<std::string> find_directory_values(const InputSpec& spec, std::string_view path);

}  // namespace roundtrip
