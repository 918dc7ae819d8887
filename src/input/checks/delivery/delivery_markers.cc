#include "input/checks/delivery/delivery_markers.h"

#include <algorithm>
#include <deque>
#include <filesystem>
#include <istream>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/chunked_stream_buffer.h"
#include "base/hash.h"
#include "input/parquet/parquet_footer.h"

namespace roundtrip {
namespace {

// Calls `visit` for each name under the keys "added" and "removed". Returns false, possibly after some calls,
// if `marker` is no JSON object.
bool try_scan_commit_marker(InputFileSystem& file_system, const std::string& directory,
                            const ListedFile& marker,
                            const std::function<void(const std::string& path, bool is_removed)>& visit) {
  using nlohmann::json;
  const std::string prefix = directory + '/';
  std::string key;  // of the top-level object
  const auto should_keep = [&](int depth, json::parse_event_t event, const json& value) {
    if (depth == 1 && event == json::parse_event_t::key) key = value;
    if (depth == 0) return true;
    if (key != "added" && key != "removed") return false;
    if (event != json::parse_event_t::value) return depth == 1;
    if (depth <= 2 && value.is_string())
      visit(prefix + value.get_ref<const std::string&>(), key == "removed");
    return false;
  };
  const auto input = file_system.open_file(marker);
  ChunkedStreamBuffer buffer(marker.size(), [&](uint64_t offset, uint64_t size) {
    file_system.report_access(marker.path());
    std::string chunk(size, '\0');
    chunk.resize(get_read_result(input->ReadAt(offset, size, chunk.data()), marker.path()));
    return chunk;
  });
  std::istream stream(&buffer);
  return json::parse(stream, should_keep, /*allow_exceptions=*/false).is_object();
}

}  // namespace

std::optional<SummaryComparison> compare_parquet_summary(InputFileSystem& file_system,
                                                         const std::string& directory,
                                                         const ListedFile& summary,
                                                         const std::map<std::string, ListedFile>& files,
                                                         const MissingPathPredicate& is_missing) {
  const std::string prefix = directory + '/';
  SummaryComparison comparison;
  std::optional<std::string> previous_name;
  bool has_relative_paths = true;
  const bool is_valid = try_scan_row_groups(file_system, summary, [&](const RowGroupEntry& group) {
    if (!group.file_path || group.row_count == 0 || group.file_path == previous_name) return;
    previous_name = group.file_path;
    const std::filesystem::path name = *group.file_path;
    // Such a summary does not say where the parts are now.
    if (name.empty() || name.is_absolute() || name.native().find("://") != std::string::npos)
      has_relative_paths = false;
    if (!has_relative_paths) return;
    const std::string path = prefix + name.lexically_normal().native();
    if (const auto entry = files.find(path); entry != files.end()) {
      comparison.listed_paths.insert(entry->first);
    } else if ((!comparison.missing_path || path < *comparison.missing_path) && is_missing(path)) {
      comparison.missing_path = path;
    }
  });
  if (!is_valid || !previous_name || !has_relative_paths) return std::nullopt;
  return comparison;
}

bool has_parquet_rows(InputFileSystem& file_system, const ListedFile& file) {
  bool has_rows = false;
  const auto visit = [&](const RowGroupEntry& group) { has_rows |= group.row_count != 0; };
  return try_scan_row_groups(file_system, file, visit) && has_rows;
}

std::optional<CommitConflict> find_commit_conflict(InputFileSystem& file_system, const std::string& directory,
                                                   std::span<const ListedFile> markers,
                                                   const std::map<std::string, ListedFile>& files,
                                                   const MissingPathPredicate& is_missing) {
  std::deque<uint64_t> removed_hashes;
  ReaderBudget::Reservation reservation(file_system.get_reader_budget());
  std::vector<const ListedFile*> incomplete_markers;  // that add a missing file, which another may remove
  for (const ListedFile& marker : markers) {
    const size_t previous_hash_count = removed_hashes.size();
    std::optional<std::string> superseded_path;
    bool is_incomplete = false;
    const bool is_valid =
        try_scan_commit_marker(file_system, directory, marker, [&](const std::string& path, bool is_removed) {
          if (!is_removed) {
            is_incomplete = is_incomplete || is_missing(path);
            return;
          }
          if (!superseded_path && files.contains(path)) superseded_path = path;
          removed_hashes.push_back(compute_checksum(as_bytes(path)));
          const uint64_t bytes = removed_hashes.size() * sizeof(uint64_t);
          if (!reservation.can_resize(bytes)) {
            reservation.throw_shortage(bytes, bytes, marker.path(), "the commit markers",
                                       "run VACUUM, or raise --node-memory");
          }
          reservation.set_size(bytes);
        });
    if (!is_valid) {
      removed_hashes.resize(previous_hash_count);
      continue;
    }
    if (superseded_path) return CommitConflict{*superseded_path, get_file_name(marker.path()), true};
    if (is_incomplete) incomplete_markers.push_back(&marker);
  }
  std::ranges::sort(removed_hashes);
  for (const ListedFile* marker : incomplete_markers) {
    std::optional<CommitConflict> conflict;
    try_scan_commit_marker(file_system, directory, *marker, [&](const std::string& path, bool is_removed) {
      if (!conflict && !is_removed &&
          !std::ranges::binary_search(removed_hashes, compute_checksum(as_bytes(path))) && is_missing(path))
        conflict = CommitConflict{path, get_file_name(marker->path())};
    });
    if (conflict) return conflict;
  }
  return std::nullopt;
}

}  // namespace roundtrip
