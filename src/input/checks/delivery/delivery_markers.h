// Compares the selected files with the markers that list a writer's files: Parquet's _metadata and
// Databricks' _committed_ID. A marker may list far more files than the input has, so it is streamed.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "input/files/input_file.h"

namespace roundtrip {

// Whether the input lacks a file at this path, although it would select one.
using MissingPathPredicate = std::function<bool(const std::string&)>;

struct SummaryComparison {
  std::set<std::string_view> listed_paths;  // the keys of `files` that the summary lists
  std::optional<std::string> missing_path;  // the least
};

// Absent if `summary` is no valid Parquet file, lists no rows, or does not state relative paths.
std::optional<SummaryComparison> compare_parquet_summary(InputFileSystem& file_system,
                                                         const std::string& directory,
                                                         const ListedFile& summary,
                                                         const std::map<std::string, ListedFile>& files,
                                                         const MissingPathPredicate& is_missing);

// False if `file` is no valid Parquet file.
bool has_parquet_rows(InputFileSystem& file_system, const ListedFile& file);

struct CommitConflict {
  std::string path;
  std::string marker_name;
  bool is_removed = false;  // the marker removes a file of `files`; otherwise it adds a missing one
};

// `markers` are those of `directory`. One that is no valid JSON is ignored. Throws InputMemoryError if the
// hashes of the removed names exceed the reader budget.
std::optional<CommitConflict> find_commit_conflict(InputFileSystem& file_system, const std::string& directory,
                                                   std::span<const ListedFile> markers,
                                                   const std::map<std::string, ListedFile>& files,
                                                   const MissingPathPredicate& is_missing);

}  // namespace roundtrip
