#include "results/export/s3_client_factory.h"

#include <arrow/filesystem/s3fs.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/http/HttpResponse.h>
#include <aws/core/http/URI.h>
#include <aws/core/utils/xml/XmlSerializer.h>
#include <aws/s3/S3Client.h>

#include <algorithm>
#include <mutex>

#include "base/certificate_paths.h"
#include "base/s3_uri.h"

namespace roundtrip {
namespace {

// The SDK's default of 3 s abandons requests to a server that is merely slow.
constexpr long kRequestTimeoutMs = 120'000;

// The SDK does not retry an error whose name it does not know, such as MinIO's 503 SlowDownWrite.
class ServerErrorRetryStrategy : public Aws::Client::DefaultRetryStrategy {
 public:
  using DefaultRetryStrategy::DefaultRetryStrategy;

  bool ShouldRetry(const Aws::Client::AWSError<Aws::Client::CoreErrors>& error,
                   long retry_count) const override {
    return retry_count < m_maxRetries &&
           (error.ShouldRetry() || Aws::Http::IsRetryableHttpResponseCode(error.GetResponseCode()));
  }
};

// The SDK dereferences the root element of an error document without checking that there is one.
class ErrorCheckingS3Client : public Aws::S3::S3Client {
 public:
  using S3Client::S3Client;

 protected:
  Aws::Client::AWSError<Aws::Client::CoreErrors> BuildAWSError(
      const std::shared_ptr<Aws::Http::HttpResponse>& response) const override {
    Aws::IOStream& body = response->GetResponseBody();
    if (response->HasClientError() || body.tellp() < 1) return S3Client::BuildAWSError(response);
    // The stream may be a read's whole output buffer. The parser stops at a NUL, before the stale bytes.
    body.put('\0');
    const auto document = Aws::Utils::Xml::XmlDocument::CreateFromXmlStream(body);
    body.seekg(0);
    if (!document.WasParseSuccessful() || !document.GetRootElement().IsNull())
      return S3Client::BuildAWSError(response);
    // The SDK does not parse a failed stream, and classifies the error by its HTTP status.
    body.setstate(std::ios::failbit);
    auto error = S3Client::BuildAWSError(response);
    error.SetMessage("the body of the error response has no XML element");
    return error;
  }
};

// Arrow and the SDK would read other characters as a query string, credentials, a port or an ARN.
bool is_valid_bucket_name(std::string_view name) {
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  return !name.empty() && is_alphanumeric(name.front()) && std::ranges::all_of(name, [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '-' || character == '_';
  });
}

}  // namespace

arrow::Result<std::unique_ptr<Aws::S3::S3Client>> create_s3_client(std::string_view location,
                                                                   int retry_count_max) {
  const std::string bucket_uri(get_s3_bucket_uri(location));
  if (!is_valid_bucket_name(remove_s3_scheme(bucket_uri))) {
    return arrow::Status::Invalid(
        "a bucket name must start with a letter or digit, and have only those, '.', '-' and '_'");
  }
  ARROW_RETURN_NOT_OK(arrow::fs::EnsureS3Initialized());
  // By default the SDK requests the key "a/b" in place of "a//b".
  static std::once_flag once;
  std::call_once(once, Aws::Http::SetPreservePathSeparators, true);
  ARROW_ASSIGN_OR_RAISE(const auto options, arrow::fs::S3Options::FromUri(bucket_uri));
  Aws::S3::S3ClientConfiguration configuration(
      Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = true});
  if (!options.region.empty()) configuration.region = options.region;
  configuration.endpointOverride = options.endpoint_override;
  configuration.useVirtualAddressing = options.endpoint_override.empty();
  configuration.requestTimeoutMs = kRequestTimeoutMs;
  configuration.retryStrategy = std::make_shared<ServerErrorRetryStrategy>(retry_count_max);
  const CertificatePaths certificate_paths = find_certificate_paths();
  configuration.caFile = certificate_paths.bundle_path;
  configuration.caPath = certificate_paths.directory;
  // Not every S3 server accepts the SDK's default checksum trailers.
  configuration.checksumConfig.requestChecksumCalculation =
      Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  configuration.checksumConfig.responseChecksumValidation =
      Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
  return std::make_unique<ErrorCheckingS3Client>(options.credentials_provider, nullptr, configuration);
}

}  // namespace roundtrip
