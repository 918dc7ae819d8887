#include "api/bulk/export_directory.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/random_id.h"
#include "base/s3_uri.h"
#include "results/export.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMarkerPrefix = "_IN_PROGRESS-";
constexpr std::string_view kManifestName = "manifest.json";
constexpr std::string_view kSuccessName = "_SUCCESS";

// A part file, or the temporary file of one.
bool is_data_file(std::string_view name) {
  const std::string_view directory = name.substr(0, name.find('/'));
  return (directory == kCyclesDirectoryName || directory == kComponentsDirectoryName) &&
         name.find("part-") != std::string_view::npos;
}

bool is_export_file(std::string_view name) {
  return is_data_file(name) || name == kManifestName || name == kSuccessName ||
         name.starts_with(kMarkerPrefix);
}

}  // namespace

ExportDirectory::ExportDirectory(std::string location, std::string marker_name)
    : location_(std::move(location)), marker_name_(std::move(marker_name)) {
  if (!location_.starts_with('/') && !is_s3_uri(location_)) {
    throw Error(ErrorCode::kInvalidInput,
                "the export directory '{}' is neither an absolute path nor an s3:// URI", location_);
  }
  while (location_.size() > 1 && location_.ends_with('/')) location_.pop_back();
}

std::string ExportDirectory::locate_file(std::string_view name) const {
  return fmt::format("{}/{}", location_, name);
}

void ExportDirectory::check_claimable(const std::string& location, bool overwrite) {
  const std::map<std::string, uint64_t> files = list_export_files(location);
  for (const auto& [name, size] : files) {
    if (is_export_file(name)) continue;
    throw Error(ErrorCode::kConflict, "the export directory {} is not empty: it holds {}", location, name);
  }
  if (!files.empty() && !overwrite) {
    throw Error(ErrorCode::kConflict, "{} holds an earlier export; --overwrite replaces it", location);
  }
}

ExportDirectory ExportDirectory::claim_directory(std::string location, bool overwrite) {
  ExportDirectory directory(std::move(location),
                            fmt::format("{}{:016x}", kMarkerPrefix, generate_random_id()));
  check_claimable(directory.location_, overwrite);
  if (overwrite) {
    remove_export_file(directory.locate_file(kSuccessName));
    for (const auto& [name, size] : list_export_files(directory.location_)) {
      if (is_export_file(name)) remove_export_file(directory.locate_file(name));
    }
  }
  export_text("", directory.locate_file(directory.marker_name_));
  if (list_export_files(directory.location_).size() != 1) {
    remove_export_file(directory.locate_file(directory.marker_name_));
    throw Error(ErrorCode::kConflict, "another export is writing to {}", directory.location_);
  }
  return directory;
}

ExportDirectory ExportDirectory::adopt_claim(std::string location, std::string marker_name) {
  ExportDirectory directory(std::move(location), std::move(marker_name));
  const std::string& name = directory.marker_name_;
  bool is_visible = false;
  try {
    is_visible = name.starts_with(kMarkerPrefix) && has_export_file(directory.locate_file(name));
  } catch (const Error& error) {
    spdlog::info("export_directory_unreadable directory={:?} error={:?}", directory.location_, error.what());
  }
  if (!is_visible)
    throw Error(ErrorCode::kNotFound, "this node does not see {}", directory.locate_file(name));
  return directory;
}

void ExportDirectory::publish_files(const std::map<std::string, uint64_t>& sizes_by_name,
                                    std::string_view manifest, bool is_complete) const {
  const std::map<std::string, uint64_t> files = list_export_files(location_);
  if (!files.contains(marker_name_)) {
    throw Error(ErrorCode::kConflict, "{} was cleared or claimed by another export meanwhile", location_);
  }
  for (const auto& [name, size] : sizes_by_name) {
    const auto file = files.find(name);
    if (file == files.end() || file->second != size) {
      throw Error(ErrorCode::kUnavailable, "{} was written with {} bytes, but is missing or has another size",
                  locate_file(name), size);
    }
  }
  for (const auto& [name, size] : files) {
    if (is_data_file(name) && !sizes_by_name.contains(name)) remove_export_file(locate_file(name));
  }
  export_text(manifest, locate_file(kManifestName));
  remove_export_file(locate_file(marker_name_));
  if (is_complete) export_text("", locate_file(kSuccessName));
}

void ExportDirectory::discard_files() const noexcept {
  try {
    const std::map<std::string, uint64_t> files = list_export_files(location_);
    if (!files.contains(marker_name_)) return;
    for (const auto& [name, size] : files) {
      if (is_data_file(name) || name == kManifestName) remove_export_file(locate_file(name));
    }
    remove_export_file(locate_file(marker_name_));
  } catch (const std::exception& error) {
    spdlog::warn("export_cleanup_failed directory={:?} error={:?}", location_, error.what());
  }
}

}  // namespace roundtrip
