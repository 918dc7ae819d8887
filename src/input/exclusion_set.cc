#include "input/exclusion_set.h"

#include "input/input_spec.h"

namespace roundtrip {

void load_excluded_accounts(BlobSource& blobs, const BlobRef& blob, InputSpec& spec) {
  if (!spec.MergeFromString(as_text(blobs.read_blob(blob)))) {
    throw Error(ErrorCode::kCorrupt, "blob {} is not a list of accounts", blob.id());
  }
}

ExclusionSet::ExclusionSet(InputSpec spec) : spec_(std::move(spec)), parser_(spec_) {
  for (const std::string& account : spec_.excluded_accounts()) {
    const std::string_view id = trim_spaces(account);
    validate_listed_account(id, spec_, "--exclude-accounts");
    if (!id.empty()) accounts_.insert(parser_.parse_excluded_account(id));
    if (is_missing_value_marker(remove_id_protection(id))) markers_.push_back(id);
  }
}

}  // namespace roundtrip
