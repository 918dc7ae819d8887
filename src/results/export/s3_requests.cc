#include "results/export/s3_requests.h"

#include <aws/core/utils/StringUtils.h>
#include <aws/core/utils/xml/XmlSerializer.h>
#include <aws/s3/model/GetBucketVersioningRequest.h>
#include <aws/s3/model/ListObjectVersionsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include <algorithm>

namespace roundtrip {
namespace {

namespace model = Aws::S3::Model;
using Aws::Utils::Xml::XmlNode;
using RootPredicate = bool (*)(const XmlNode&);

// Servers differ in the name of the root element.
bool is_listing(const XmlNode& root) {
  return !root.FirstChild("IsTruncated").IsNull() || !root.FirstChild("Name").IsNull();
}

// A server without versioning may ignore the subresource, and list the bucket.
bool is_versioning_response(const XmlNode& root) {
  return root.GetName().find("Versioning") != std::string::npos || !root.FirstChild("Status").IsNull() ||
         is_listing(root);
}

// The SDK's results do not tell an absent element from an empty one, so this examines the document.
template <class Request>
class ValidatingRequest : public Request {
 public:
  ValidatingRequest(const Request& request, RootPredicate is_expected_root)
      : Request(request), is_expected_root_(is_expected_root) {}

  // The SDK calls it for each response with a successful status.
  bool HasEmbeddedError(Aws::IOStream& body, const Aws::Http::HeaderValueCollection& headers) const override {
    const auto document = Aws::Utils::Xml::XmlDocument::CreateFromXmlStream(body);
    body.seekg(0);
    XmlNode root = document.GetRootElement();
    is_response_valid_ = !root.IsNull() && is_expected_root_(root);
    return Request::HasEmbeddedError(body, headers);
  }
  bool is_response_valid() const { return is_response_valid_; }

 private:
  RootPredicate is_expected_root_;
  mutable bool is_response_valid_ = false;
};

template <class Request>
auto send_until_valid(const Request& request, const auto& send_request, RootPredicate is_expected_root) {
  ValidatingRequest<Request> validating_request(request, is_expected_root);
  return send_until_whole(validating_request, send_request,
                          [&](const auto&, int64_t) { return validating_request.is_response_valid(); });
}

const auto& get_objects(const model::ListObjectsV2Result& page) { return page.GetContents(); }
const auto& get_objects(const model::ListObjectVersionsResult& page) { return page.GetVersions(); }

template <class Page>
bool may_have_altered_name(const Page& page) {
  if constexpr (std::is_same_v<Page, model::ListObjectVersionsResult>) {
    if (may_be_altered_by_xml(page.GetNextKeyMarker())) return true;
  }
  return std::ranges::any_of(get_objects(page),
                             [](const auto& object) { return may_be_altered_by_xml(object.GetKey()); }) ||
         std::ranges::any_of(page.GetCommonPrefixes(), may_be_altered_by_xml,
                             &model::CommonPrefix::GetPrefix);
}

template <class Page>
void decode_names(Page& page) {
  const auto decode = [](const std::string& name) {
    return Aws::Utils::StringUtils::URLDecode(name.c_str());
  };
  auto objects = get_objects(page);
  for (auto& object : objects) object.SetKey(decode(object.GetKey()));
  auto prefixes = page.GetCommonPrefixes();
  for (model::CommonPrefix& prefix : prefixes) prefix.SetPrefix(decode(prefix.GetPrefix()));
  page.SetCommonPrefixes(std::move(prefixes));
  if constexpr (std::is_same_v<Page, model::ListObjectVersionsResult>) {
    page.SetVersions(std::move(objects));
    page.SetNextKeyMarker(decode(page.GetNextKeyMarker()));
  } else {
    page.SetContents(std::move(objects));
  }
}

template <class Request>
auto fetch_exact_page(const Request& request, const auto& send_request) {
  auto outcome = send_until_valid(request, send_request, is_listing);
  if (!outcome.IsSuccess()) return outcome;
  outcome.GetResult().SetEncodingType(model::EncodingType::NOT_SET);
  if (!may_have_altered_name(outcome.GetResult())) return outcome;
  auto encoded_outcome =
      send_until_valid(Request(request).WithEncodingType(model::EncodingType::url), send_request, is_listing);
  if (is_refused(encoded_outcome)) return outcome;
  if (!encoded_outcome.IsSuccess()) return encoded_outcome;
  auto& page = encoded_outcome.GetResult();
  if (page.GetEncodingType() != model::EncodingType::url || may_have_altered_name(page)) return outcome;
  decode_names(page);
  return encoded_outcome;
}

}  // namespace

bool may_be_altered_by_xml(std::string_view text) {
  return text.find("\xEF\xBF\xBD") != std::string_view::npos ||
         text.find_first_of("\n\r") != std::string_view::npos;
}

model::ListObjectsV2Outcome fetch_listing_page(const Aws::S3::S3Client& client,
                                               const model::ListObjectsV2Request& request) {
  return fetch_exact_page(request, [&](const auto& sent) { return client.ListObjectsV2(sent); });
}

model::ListObjectVersionsOutcome fetch_listing_page(const Aws::S3::S3Client& client,
                                                    const model::ListObjectVersionsRequest& request) {
  return fetch_exact_page(request, [&](const auto& sent) { return client.ListObjectVersions(sent); });
}

model::GetBucketVersioningOutcome fetch_bucket_versioning(const Aws::S3::S3Client& client,
                                                          const std::string& bucket) {
  return send_until_valid(
      model::GetBucketVersioningRequest().WithBucket(bucket),
      [&](const auto& sent) { return client.GetBucketVersioning(sent); }, is_versioning_response);
}

}  // namespace roundtrip
