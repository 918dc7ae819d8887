#include "results/export_store.h"

#include <xxhash.h>

#include <regex>

#include "base/error.h"
#include "base/s3_uri.h"
#include "results/export_store_posix.h"
#include "results/export_store_s3.h"

namespace roundtrip {

void ExportStore::check_claim(const std::string& claim) {
  if (has_claim(claim)) return;
  throw Error(ErrorCode::kConflict, "{} was cleared or claimed by another export meanwhile", location_);
}

void ExportStore::check_writable(const std::string& claim) {
  check_claim(claim);
  stage_part(claim, fmt::format("{}/part-00000.probe", kCyclesDirectoryName));
}

void ExportStore::check_part_size(const StagedFile& part, std::optional<uint64_t> actual_size) const {
  if (actual_size == part.size) return;
  throw Error(ErrorCode::kUnavailable, "{}/{} was written with {} bytes, but is missing or has another size",
              location_, part.name, part.size);
}

std::unique_ptr<ExportStore> open_export_store(std::string location) {
  while (location.size() > 1 && location.ends_with('/')) location.pop_back();
  if (is_s3_uri(location)) return open_s3_export_store(location);
  if (location.starts_with('/')) return open_posix_export_store(location);
  throw Error(ErrorCode::kInvalidInput,
              "the export directory '{}' is neither an absolute path nor an s3:// URI", location);
}

std::string compute_export_id(std::string_view claim) {
  return fmt::format("{:016x}", XXH3_64bits(claim.data(), claim.size()));
}

bool is_export_file(const std::string& name) {
  // A killed export of an earlier version leaves temporary files of the form ".NAME.RANDOM.tmp".
  static const std::regex temporary_name_pattern(R"((^|/)\.([^/]+)\.[0-9a-f]+\.tmp$)");
  static const std::regex export_name_pattern(
      R"((cycles|components)/part-[0-9]+\.[^/]+|manifest\.json|_SUCCESS|_IN_PROGRESS-[^/]*)");
  return std::regex_match(std::regex_replace(name, temporary_name_pattern, "$1$2"), export_name_pattern);
}

}  // namespace roundtrip
