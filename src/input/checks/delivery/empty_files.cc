#include "input/checks/delivery/empty_files.h"

#include <set>

#include "base/error.h"
#include "input/checks/check_table.h"
#include "input/checks/delivery/delivery_check.h"
#include "input/checks/delivery/marker_names.h"
#include "input/files/file_format.h"
#include "input/files/input_stream.h"
#include "input/hive/directory_columns.h"
#include "input/schema/row_reader.h"

namespace roundtrip {
namespace {

// A gzip header includes the name of the file.
constexpr uint64_t kEmptyStreamBytesMax = 512;
// A header or a Parquet footer.
constexpr uint64_t kRowlessFileBytesMax = 1 << 20;

// A fault of the file counts as content, since the reader reports it later.
bool evaluate_for_valid_file(const auto& predicate) {
  try {
    return predicate();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return false;
  }
}

bool has_no_content(InputFileSystem& file_system, const ListedFile& file) {
  if (file.size() == 0) return true;
  if (file.size() > kEmptyStreamBytesMax || !is_compressed_text(get_file_format(file.path()))) return false;
  return evaluate_for_valid_file([&] {
    Buffer content;
    return !InputStream(file_system.open_file(file), file.path(), 0, file.size()).try_append(content, 1);
  });
}

bool has_no_rows(InputFileSystem& file_system, const InputSpec& spec, const ListedFile& file) {
  InputSplit split;
  *split.mutable_file() = file;
  split.set_end(file.size());
  return evaluate_for_valid_file([&] {
    const auto reader = open_split_reader(file_system, spec, split);
    while (const RowBatch* batch = reader->read_batch()) {
      if (batch->skipped_rows.count > 0) return false;
      if (batch->size > batch->ignored_rows.size() || !batch->malformed_rows.empty()) return false;
    }
    return !reader->get_failure();
  });
}

// The sizes of several entries of the manifest, if a file without rows can have them.
std::set<uint64_t> list_repeated_sizes(const InputSpec& spec) {
  std::set<uint64_t> sizes;
  std::set<uint64_t> repeated_sizes;
  for (const ManifestEntry& entry : spec.manifest()) {
    if (entry.has_size() && entry.size() <= kRowlessFileBytesMax && !sizes.insert(entry.size()).second)
      repeated_sizes.insert(entry.size());
  }
  return repeated_sizes;
}

}  // namespace

void reduce_manifest(InputSpec& spec) {
  if (!spec.manifest().empty()) spec.set_expect_files(spec.manifest_size());
  const std::set<uint64_t> repeated_sizes = list_repeated_sizes(spec);
  std::map<uint64_t, size_t> kept_counts;  // by size
  google::protobuf::RepeatedPtrField<ManifestEntry> entries;
  size_t sizeless_count = 0;
  for (const ManifestEntry& entry : spec.manifest()) {
    if ((entry.has_size() && repeated_sizes.contains(entry.size()) && ++kept_counts[entry.size()] <= 2) ||
        (!entry.has_size() && ++sizeless_count == 1) || find_final_name(entry.name()) ||
        entry.name().starts_with(kDuckdbTemporaryPrefix) || entry.name().ends_with(kQueryMetadataSuffix) ||
        entries.empty())
      *entries.Add() = entry;
  }
  spec.mutable_manifest()->Swap(&entries);
}

void mark_empty_files(InputFileSystem& file_system, const InputSpec& spec, DeliveryCheck& delivery,
                      std::map<std::string, ListedFile>& files) {
  const std::set<uint64_t> repeated_sizes = list_repeated_sizes(spec);
  // The columns of the filters may be directories.
  InputSpec unfiltered_spec = spec;
  unfiltered_spec.clear_since();
  unfiltered_spec.clear_until();
  for (auto& [path, file] : files) {
    if (repeated_sizes.contains(file.size()))
      file.set_has_no_rows(has_no_rows(file_system, unfiltered_spec, file));
    if (!has_no_content(file_system, file) || may_be_empty(get_file_name(path))) continue;
    file.set_is_unconfirmed_empty(!delivery.is_certainly_excluded(files, path) &&
                                  !delivery.has_success_marker(path));
  }
}

std::string find_unconfirmed_empty_file(std::span<const ReadArguments> read_tasks) {
  std::string path;
  for (const ReadArguments& task : read_tasks) {
    for (const FileRange& range : task.ranges()) {
      const FrozenFile& file = range.file();
      if (file.is_unconfirmed_empty() && (path.empty() || file.copies(0).path() < path))
        path = file.copies(0).path();
    }
  }
  return path;
}

void check_no_empty_file(const std::string& path, const ColumnChoices& choices, const InputSpec& spec) {
  if (path.empty() || choices.choices().empty() || !is_check_enabled(spec, InputCheck::kEmptyFile)) return;
  throw_check_failure(InputCheck::kEmptyFile,
                      "{}: the file is empty, unlike {}, as after a failed export; export it again, or "
                      "confirm that it has no rows with a _SUCCESS file beside it or with --manifest",
                      path, choices.choices(0).path());
}

}  // namespace roundtrip
