#include "input/checks/delivery/directory_check.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/error.h"
#include "base/s3_uri.h"
#include "input/checks/check_table.h"

namespace roundtrip {
namespace {

using arrow::fs::FileType;

constexpr const char* kHadoopStagingName = "_temporary";
constexpr std::array kUncommittedPatterns{
    kHadoopStagingName, ".spark-staging-*", ".hive-staging*", "__magic*",
    "*._COPYING_",      "_task_tmp.*",      ".distcp.tmp.*",  ".~tmp~"};
constexpr std::array kIcebergMetadataPatterns{"v[0-9]*.metadata.json*", "[0-9]*-*.metadata.json*",
                                              "snap-*.avro", "version-hint.text"};
// Databricks writes _started_ID before a job's files, and _committed_ID after them.
constexpr std::string_view kStartedPrefix = "_started_";
constexpr std::string_view kCommittedPrefix = "_committed_";
constexpr const char* kIcebergDirectoryName = "metadata";
constexpr std::array kPaimonDirectoryNames{"snapshot", "manifest", "schema"};

struct TableMarker {
  const char* directory_name;
  const char* format_name;
};
constexpr std::array kTableMarkers{TableMarker{"_delta_log", "Delta Lake"}, TableMarker{".hoodie", "Hudi"},
                                   TableMarker{"_spark_metadata", "Spark streaming"}};

bool matches_any(const std::string& name, std::span<const char* const> patterns) {
  return std::ranges::any_of(patterns,
                             [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

[[noreturn]] void throw_uncommitted(const std::string& directory, std::string_view name) {
  throw_check_failure(
      InputCheck::kUncommittedOutput,
      "{0}: {1} shows that a writer, such as Spark, is still running or has failed, so files may be "
      "missing; let it finish",
      directory, name);
}

[[noreturn]] void throw_table(const std::string& directory, const TableMarker& marker) {
  throw_check_failure(
      InputCheck::kTableFormat,
      "{}: {}/ marks a table in {} format, whose files may hold deleted or uncommitted rows; list its "
      "current files with --files-from if it has no row-level deletes, and otherwise write its current rows "
      "as plain Parquet or CSV to a directory outside it",
      directory, marker.directory_name, marker.format_name);
}

}  // namespace

std::string get_parent_path(const std::string& path) {
  return is_s3_uri(path) && path == get_s3_bucket_uri(path) ? "" : path.substr(0, path.rfind('/'));
}

bool is_directory_marker_name(const std::string& name) {
  return matches_any(name, kUncommittedPatterns) || name.starts_with(kStartedPrefix) ||
         name.starts_with(kCommittedPrefix) || name == kIcebergDirectoryName ||
         std::ranges::count(kPaimonDirectoryNames, name) > 0 ||
         std::ranges::count(kTableMarkers, name, &TableMarker::directory_name) > 0;
}

void check_not_staging_name(const std::string& directory, const std::string& name) {
  if (matches_any(name, kUncommittedPatterns)) throw_uncommitted(directory, name);
}

DirectoryCheck::DirectoryCheck(InputFileSystem& file_system, const InputSpec& spec)
    : file_system_(file_system),
      checks_tables_(is_check_enabled(spec, InputCheck::kTableFormat)),
      checks_staging_(is_check_enabled(spec, InputCheck::kUncommittedOutput)),
      checks_versions_(spec.manifest().empty() && spec.expect_files() == 0 &&
                       is_check_enabled(spec, InputCheck::kVersionedBucket)) {}

void DirectoryCheck::check_entries(const std::string& directory, std::span<const PathInfo> entries) {
  if (checks_versions_ && file_system_.may_hide_entries(directory, entries)) {
    throw_check_failure(
        InputCheck::kVersionedBucket,
        "{}: the bucket is versioned and its server is not AWS, so delete markers may hide files, and "
        "listing the versions is denied; allow s3:ListBucketVersions, or state the files with --manifest",
        directory);
  }
  std::set<std::string> names;
  std::set<std::string>& subdirectory_names = subdirectory_names_[directory];
  for (const PathInfo& entry : entries) {
    const std::string& name = *names.insert(get_file_name(entry.file.path())).first;
    if (entry.type == FileType::Directory) subdirectory_names.insert(name);
  }
  if (!checks_staging_) return;
  for (const std::string& name : names) {
    if (matches_any(name, kUncommittedPatterns) ||
        (name.starts_with(kStartedPrefix) &&
         !names.contains(std::string(kCommittedPrefix) + name.substr(kStartedPrefix.size())))) {
      throw_uncommitted(directory, name);
    }
  }
}

void DirectoryCheck::check_ancestors(const std::string& file_path) {
  std::string directory = get_parent_path(file_path);
  if ((!checks_tables_ && !checks_staging_) || !checked_parents_.insert(directory).second) return;
  if (!is_s3_uri(directory)) {
    std::error_code error;
    if (const auto canonical_path = std::filesystem::canonical(directory, error); !error)
      directory = canonical_path;
  }
  // A writer stages its files in the root of its output, which is above the KEY=VALUE directories.
  for (bool is_in_output = true; !directory.empty(); directory = get_parent_path(directory)) {
    if (checks_tables_ && checked_ancestors_.insert(directory).second) check_not_table(directory);
    if (checks_staging_ && is_in_output && has_subdirectory(directory, kHadoopStagingName))
      throw_uncommitted(directory, kHadoopStagingName);
    is_in_output &= get_file_name(directory).find('=') != std::string::npos;
  }
}

bool DirectoryCheck::has_subdirectory(const std::string& directory, const std::string& name) {
  if (const auto entry = subdirectory_names_.find(directory); entry != subdirectory_names_.end()) {
    return entry->second.contains(name);
  }
  try {
    return file_system_.get_info(directory + "/" + name + "/").type == FileType::Directory;
  } catch (const Error& error) {
    // Access may be limited to the input's own prefix.
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return false;
  }
}

void DirectoryCheck::check_not_table(const std::string& directory) {
  for (const TableMarker& marker : kTableMarkers) {
    if (has_subdirectory(directory, marker.directory_name)) throw_table(directory, marker);
  }
  if (std::ranges::all_of(kPaimonDirectoryNames,
                          [&](const char* name) { return has_subdirectory(directory, name); })) {
    throw_table(directory, {"snapshot", "Paimon"});
  }
  if (!has_subdirectory(directory, kIcebergDirectoryName)) return;
  bool is_iceberg_table = false;
  try {
    file_system_.list_directory(directory + '/' + kIcebergDirectoryName, [&](const PathInfo& entry) {
      is_iceberg_table =
          is_iceberg_table || matches_any(get_file_name(entry.file.path()), kIcebergMetadataPatterns);
      return false;
    });
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
  }
  if (is_iceberg_table) throw_table(directory, {kIcebergDirectoryName, "Iceberg"});
}

}  // namespace roundtrip
