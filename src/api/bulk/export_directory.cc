#include "api/bulk/export_directory.h"

#include <spdlog/spdlog.h>

#include "base/crash_point.h"
#include "base/error.h"
#include "base/s3_uri.h"

namespace roundtrip {
namespace {

// Returns the claims other than `own_claim`. They are listed before the files, so that an export that
// finishes meanwhile is in one of the two lists.
std::vector<std::string> check_replaceable(ExportStore& store, const std::string& own_claim, bool overwrite) {
  std::vector<std::string> claims = store.list_claims();
  std::erase(claims, own_claim);
  const std::vector<std::string> names = store.list_files();
  for (const std::string& name : names) {
    if (is_export_file(name)) continue;
    throw Error(ErrorCode::kConflict, "the export directory {} is not empty: it holds {}",
                store.get_location(), name);
  }
  if (!overwrite && (!names.empty() || !claims.empty())) {
    throw Error(ErrorCode::kConflict, "{} holds an {} export; --overwrite replaces it", store.get_location(),
                claims.empty() ? "earlier" : "unfinished");
  }
  return claims;
}

}  // namespace

void ExportDirectory::check_claimable(const std::string& location, bool overwrite) {
  check_replaceable(*open_export_store(location), {}, overwrite);
}

ExportDirectory ExportDirectory::claim_directory(const std::string& location, bool overwrite) {
  std::unique_ptr<ExportStore> store = open_export_store(location);
  check_replaceable(*store, {}, overwrite);
  hit_crash_point("export.before_claim");
  std::string claim = store->create_claim();
  hit_crash_point("export.after_claim");
  return {std::move(store), std::move(claim)};
}

ExportDirectory ExportDirectory::adopt_claim(const std::string& location, const std::string& claim) {
  std::unique_ptr<ExportStore> store = open_export_store(location);
  hit_crash_point("export.before_adoption");
  try {
    std::string adopted_claim = store->adopt_claim(claim);
    store->check_writable(adopted_claim);
    return {std::move(store), std::move(adopted_claim)};
  } catch (const Error& error) {
    // Every process sees the same S3 prefix, so the client could do no better.
    if (is_s3_uri(location)) throw;
    throw Error(ErrorCode::kNotFound, "this node cannot write to {}/{}: {}", location, claim, error.what());
  }
}

void ExportDirectory::take_ownership(bool overwrite) const {
  hit_crash_point("export.before_takeover");
  const std::vector<std::string> earlier_claims = check_replaceable(*store_, claim_, overwrite);
  store_->check_claim(claim_);
  hit_crash_point("export.before_revocation");
  for (const std::string& claim : earlier_claims) store_->revoke_claim(claim);
  store_->remove_earlier_exports(claim_);
}

void ExportDirectory::release_claim() const noexcept {
  try {
    hit_crash_point("export.before_release");
    store_->revoke_claim(claim_);
  } catch (const std::exception& error) {
    spdlog::warn("export_cleanup_failed directory={:?} error={:?}", get_location(), error.what());
  }
}

}  // namespace roundtrip
