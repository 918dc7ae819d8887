#include "results/export/export_store.h"

#include <xxhash.h>

#include <regex>

#include "base/error.h"
#include "base/s3_uri.h"
#include "results/export/export_store_posix.h"
#include "results/export/export_store_s3.h"

namespace roundtrip {

void ExportStore::check_claim(const std::string& claim) {
  if (has_claim(claim)) return;
  throw Error(ErrorCode::kConflict, "{} was cleared or claimed by another export meanwhile", location_);
}

void ExportStore::check_client() const {
  check_connection();
  if (client_confirmation_) client_confirmation_();
}

void ExportStore::check_connection() const {
  if (client_check_) client_check_();
}

void ExportStore::throw_foreign_file(std::string_view name) const {
  throw Error(ErrorCode::kConflict,
              "the export directory {} is not empty: it holds {}, which no export wrote", location_, name);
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

bool is_generated_claim_name(std::string_view name) {
  static const std::regex pattern(fmt::format("{}[0-9a-f]{{16}}", kInProgressPrefix));
  return std::regex_match(name.begin(), name.end(), pattern);
}

}  // namespace roundtrip
