#include "ingest/exclusion_set.h"

namespace roundtrip {

void load_excluded_accounts(BlobSource& blobs, const BlobRef& blob, InputSpec& spec) {
  if (!spec.MergeFromString(as_text(blobs.read_blob(blob)))) {
    throw Error(ErrorCode::kCorrupt, "blob {} is not a list of accounts", blob.id());
  }
}

ExclusionSet::ExclusionSet(InputSpec spec) : spec_(std::move(spec)), parser_(spec_) {
  for (const std::string& account : spec_.excluded_accounts()) {
    const std::string_view id = trim_spaces(account);
    if (!id.empty()) accounts_.insert(parser_.parse_excluded_account(id));
    if (is_missing_value_marker(id)) markers_.push_back(id);
  }
}

}  // namespace roundtrip
