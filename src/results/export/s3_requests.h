// S3 requests whose responses are validated. The SDK reports any response with status 200 as a success, and
// returns an empty result if it is cut, or is a gateway's HTML page.
#pragma once

#include <aws/s3/S3Client.h>

#include <string_view>

namespace roundtrip {

// Repeats `request` until it fails, or `is_whole` accepts the result and the size of the body.
template <class Request>
auto send_until_whole(Request& request, const auto& send_request, const auto& is_whole) {
  constexpr int kIncompleteResponseCountMax = 4;
  int64_t body_bytes = 0;
  request.SetRequestSignedHandler([&](const Aws::Http::HttpRequest&) { body_bytes = 0; });
  request.SetDataReceivedEventHandler([&](const auto*, auto*, long long size) { body_bytes += size; });
  for (int attempt = 1;; ++attempt) {
    auto outcome = send_request(request);
    if (!outcome.IsSuccess() || is_whole(outcome.GetResult(), body_bytes)) return outcome;
    if (attempt == kIncompleteResponseCountMax) {
      return decltype(outcome)(Aws::S3::S3Error(Aws::Client::AWSError(
          Aws::S3::S3Errors::NETWORK_CONNECTION, "NETWORK_CONNECTION", "the response is incomplete", true)));
    }
  }
}

// Whether the server has answered that it does not permit or does not support the request.
bool is_refused(const auto& outcome) {
  if (outcome.IsSuccess()) return false;
  const Aws::Http::HttpResponseCode status = outcome.GetError().GetResponseCode();
  return status == Aws::Http::HttpResponseCode::NOT_IMPLEMENTED ||
         (!outcome.GetError().ShouldRetry() && static_cast<int>(status) / 100 == 4);
}

// Whether `text` from an XML document may differ from the original. A server replaces a control character
// by U+FFFD, and the SDK turns the literal texts "&#xA;" and "&#xD;" into line breaks.
bool may_be_altered_by_xml(std::string_view text);

// One page of a listing. If a name in it may be altered, it is requested again with URL encoding, and
// returned decoded, with the encoding type `url`. Otherwise, or if the server does not encode names, the
// result's encoding type is not set. Other pages are not encoded, since servers differ in how they treat '+'.
Aws::S3::Model::ListObjectsV2Outcome fetch_listing_page(const Aws::S3::S3Client& client,
                                                        const Aws::S3::Model::ListObjectsV2Request& request);
Aws::S3::Model::ListObjectVersionsOutcome fetch_listing_page(
    const Aws::S3::S3Client& client, const Aws::S3::Model::ListObjectVersionsRequest& request);

Aws::S3::Model::GetBucketVersioningOutcome fetch_bucket_versioning(const Aws::S3::S3Client& client,
                                                                   const std::string& bucket);

}  // namespace roundtrip
