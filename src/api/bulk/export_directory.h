// One export's claim on its destination, and the protocol that keeps exports apart.
//
// 1. Create a claim. This destroys nothing, so a late request for it is harmless.
// 2. Take over: list the other claims, check the own one, revoke those listed, and remove the earlier files.
//    Of two exports at least one lists the other, and a revoked one never revokes its successor.
// 3. Workers stage the parts. The claim also tells which nodes see the same directory: a path that exists on
//    two machines need not be shared.
// 4. Publish, and release the claim.
//
// results/export_store.h makes steps 2 to 4 fail without effect once the claim is revoked.
#pragma once

#include <memory>
#include <string>

#include "results/export_store.h"

namespace roundtrip {

class ExportDirectory {
 public:
  // Throws kConflict unless `location` is absent or empty or, with `overwrite`, holds only an export's files.
  static void check_claimable(const std::string& location, bool overwrite);
  // Throws as check_claimable does.
  static ExportDirectory claim_directory(const std::string& location, bool overwrite);
  // Continues under a client's claim. Throws kNotFound unless this process can stage files under it.
  static ExportDirectory adopt_claim(const std::string& location, const std::string& claim);

  ExportStore& get_store() const { return *store_; }
  const std::string& get_location() const { return store_->get_location(); }
  const std::string& get_claim() const { return claim_; }

  // Throws as check_claimable does. Afterwards no earlier export has a claim or a file in the directory.
  void take_ownership(bool overwrite) const;
  // Ends the export, whether or not it has been published, and discards the staged files. Only logs failures.
  void release_claim() const noexcept;

 private:
  ExportDirectory(std::unique_ptr<ExportStore> store, std::string claim)
      : store_(std::move(store)), claim_(std::move(claim)) {}

  std::unique_ptr<ExportStore> store_;
  std::string claim_;
};

}  // namespace roundtrip
