#include "results/export/s3_listing_cursor.h"

#include <algorithm>

#include "base/error.h"
#include "results/export/s3_requests.h"

namespace roundtrip {

namespace model = Aws::S3::Model;

bool S3ListingCursor::is_end_check_refused(const model::ListObjectsV2Outcome& outcome) const {
  if (outcome.IsSuccess() || !request_.StartAfterHasBeenSet() || request_.ContinuationTokenHasBeenSet())
    return false;
  const std::string& name = outcome.GetError().GetExceptionName();
  return name == "NotImplemented" || name == "InvalidRequest" || name == "InvalidArgument";
}

bool S3ListingCursor::is_new_key(const std::string& key) const {
  const std::string& start_key = request_.GetStartAfter();
  const bool is_common_prefix =
      request_.DelimiterHasBeenSet() && start_key.ends_with('/') && start_key != request_.GetPrefix();
  return key > start_key && !(is_common_prefix && key.starts_with(start_key));
}

bool S3ListingCursor::advance_request(const model::ListObjectsV2Result& page) {
  for (const model::Object& object : page.GetContents()) last_key_ = std::max(last_key_, object.GetKey());
  for (const model::CommonPrefix& prefix : page.GetCommonPrefixes())
    last_key_ = std::max(last_key_, prefix.GetPrefix());
  const std::string& token = page.GetNextContinuationToken();
  // SeaweedFS uses a key as the token, and does not encode it. The exact `last_key_` then replaces it.
  const bool is_token_replaced = page.GetEncodingType() == model::EncodingType::url &&
                                 may_be_altered_by_xml(token) && is_new_key(last_key_);
  if (page.GetIsTruncated() && !is_token_replaced) {
    if (token.empty() || token == request_.GetContinuationToken()) {
      throw Error(ErrorCode::kUnavailable, "s3://{}/{}: a truncated listing has no new continuation token",
                  request_.GetBucket(), request_.GetPrefix());
    }
    request_.SetContinuationToken(token);
    return true;
  }
  if (!is_new_key(last_key_)) return false;
  request_ = first_request_;
  request_.SetStartAfter(last_key_);
  return true;
}

}  // namespace roundtrip
