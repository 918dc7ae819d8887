#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <span>
#include <vector>

#include "input/account_parser.h"
#include "storage/blob_access.h"

namespace roundtrip {

// Adds the list in `blob`, an InputSpec with only `excluded_accounts`, to `spec`.
void load_excluded_accounts(BlobSource& blobs, const BlobRef& blob, InputSpec& spec);

// The accounts of --exclude-accounts. Several threads may share it.
class ExclusionSet {
 public:
  explicit ExclusionSet(InputSpec spec);

  bool empty() const { return accounts_.empty(); }
  size_t size() const { return accounts_.size(); }
  bool contains(AccountView account) const { return !accounts_.empty() && accounts_.contains(account); }
  auto begin() const { return accounts_.begin(); }
  auto end() const { return accounts_.end(); }
  // The listed IDs that mark a missing value.
  std::span<const std::string_view> get_markers() const { return markers_; }

 private:
  struct AccountHash {
    size_t operator()(AccountView account) const { return account.compute_hash(); }
  };

  InputSpec spec_;
  AccountParser parser_;
  boost::unordered_flat_set<AccountView, AccountHash> accounts_;
  std::vector<std::string_view> markers_;
};

}  // namespace roundtrip
