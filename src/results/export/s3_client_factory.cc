#include "results/export/s3_client_factory.h"

#include <arrow/filesystem/s3fs.h>
#include <aws/core/auth/AWSCredentialsProvider.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/http/HttpRequest.h>
#include <aws/core/http/HttpResponse.h>
#include <aws/core/http/URI.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/utils/xml/XmlSerializer.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>
#include <optional>
#include <utility>

#include "base/certificate_paths.h"
#include "base/s3_uri.h"
#include "base/scope_exit.h"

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

// The last temporary credentials that this process has received.
class CredentialsCache {
 public:
  // Returns the stored credentials in place of empty ones, unless they have expired.
  Aws::Auth::AWSCredentials update_credentials(const Aws::Auth::AWSCredentials& credentials) {
    const std::lock_guard lock(mutex_);
    if (credentials.IsEmpty()) return stored_ && !stored_->IsExpired() ? *stored_ : credentials;
    const bool is_temporary = credentials.GetExpiration() != Aws::Auth::AWSCredentials().GetExpiration();
    stored_ = is_temporary ? std::optional(credentials) : std::nullopt;
    return credentials;
  }

  // Whether missing credentials are an outage of their source. Otherwise the access is anonymous.
  bool expects_credentials() const {
    const std::lock_guard lock(mutex_);
    return stored_ || std::ranges::any_of(
                          std::array{"AWS_CONTAINER_CREDENTIALS_FULL_URI",
                                     "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_WEB_IDENTITY_TOKEN_FILE"},
                          [](const char* name) {
                            const char* value = std::getenv(name);
                            return value != nullptr && *value != '\0';
                          });
  }

 private:
  mutable std::mutex mutex_;
  std::optional<Aws::Auth::AWSCredentials> stored_;
};

// Never destroyed, because a detached thread may use it during the exit.
CredentialsCache& get_credentials_cache() {
  static CredentialsCache& cache = *new CredentialsCache;
  return cache;
}

// Each client has its own provider, so that it sees a corrected credentials file. If that provider's endpoint
// is down, the SDK would send its requests unsigned.
class FallbackCredentialsProvider : public Aws::Auth::AWSCredentialsProvider {
 public:
  explicit FallbackCredentialsProvider(std::shared_ptr<AWSCredentialsProvider> provider)
      : provider_(std::move(provider)) {}

  Aws::Auth::AWSCredentials GetAWSCredentials() override {
    return get_credentials_cache().update_credentials(provider_->GetAWSCredentials());
  }

 private:
  const std::shared_ptr<AWSCredentialsProvider> provider_;
};

// The SDK calls a request's continue handler only when bytes move, and so never for a hung server.
class CancellableHttpClient : public Aws::Http::CurlHttpClient {
 public:
  using CurlHttpClient::CurlHttpClient;

  std::shared_ptr<Aws::Http::HttpResponse> MakeRequest(
      const std::shared_ptr<Aws::Http::HttpRequest>& request,
      Aws::Utils::RateLimits::RateLimiterInterface* read_limiter,
      Aws::Utils::RateLimits::RateLimiterInterface* write_limiter) const override {
    current_request = request.get();
    const ScopeExit reset_request([] { current_request = nullptr; });
    return CurlHttpClient::MakeRequest(request, read_limiter, write_limiter);
  }

 protected:
  // The SDK resets the options when it reuses `handle`.
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    if (!current_request->GetContinueRequestHandler()) return;
    curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, &check_progress);
    curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  }

 private:
  // Any result but 0 aborts the transfer.
  static int check_progress(void*, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    if (current_request == nullptr) return 0;
    const auto& should_continue = current_request->GetContinueRequestHandler();
    return should_continue && !should_continue(current_request) ? 1 : 0;
  }

  static inline thread_local const Aws::Http::HttpRequest* current_request = nullptr;
};

// The SDK dereferences the root element of an error document without checking that there is one.
class ErrorCheckingS3Client : public Aws::S3::S3Client {
 public:
  ErrorCheckingS3Client(const std::shared_ptr<Aws::Auth::AWSCredentialsProvider>& credentials_provider,
                        const Aws::S3::S3ClientConfiguration& configuration)
      : S3Client(credentials_provider, nullptr, configuration) {
    // The only setter is the SDK's global factory, whose replacement shuts curl down.
    const_cast<std::shared_ptr<Aws::Http::HttpClient>&>(GetHttpClient()) =
        std::make_shared<CancellableHttpClient>(configuration);
  }

  // The response to HEAD has no error document, so only a GET can show that status 400 is an expired token.
  Aws::S3::Model::HeadObjectOutcome HeadObject(
      const Aws::S3::Model::HeadObjectRequest& request) const override {
    auto outcome = S3Client::HeadObject(request);
    if (outcome.IsSuccess() ||
        outcome.GetError().GetResponseCode() != Aws::Http::HttpResponseCode::BAD_REQUEST)
      return outcome;
    Aws::S3::Model::GetObjectRequest probe;
    probe.WithBucket(request.GetBucket()).WithKey(request.GetKey()).WithRange("bytes=0-0");
    probe.SetContinueRequestHandler(request.GetContinueRequestHandler());
    const auto probe_outcome = GetObject(probe);
    if (!probe_outcome.IsSuccess() && probe_outcome.GetError().ShouldRetry()) return probe_outcome.GetError();
    // The token may have been renewed since the first request.
    return S3Client::HeadObject(request);
  }

 protected:
  Aws::Client::AWSError<Aws::Client::CoreErrors> BuildAWSError(
      const std::shared_ptr<Aws::Http::HttpResponse>& response) const override {
    if (response->GetResponseCode() == Aws::Http::HttpResponseCode::FORBIDDEN &&
        !response->GetOriginatingRequest().HasAuthorization() &&
        get_credentials_cache().expects_credentials()) {
      Aws::Client::AWSError<Aws::Client::CoreErrors> error(
          Aws::Client::CoreErrors::SERVICE_UNAVAILABLE, "CREDENTIALS_UNAVAILABLE",
          "the source of this node's AWS credentials returned none, and S3 refused the unsigned request",
          /*isRetryable=*/true);
      error.SetResponseCode(Aws::Http::HttpResponseCode::SERVICE_UNAVAILABLE);
      return error;
    }
    Aws::IOStream& body = response->GetResponseBody();
    if (response->HasClientError() || body.tellp() < 1) return S3Client::BuildAWSError(response);
    // The stream may be a read's whole output buffer. The parser stops at a NUL, before the stale bytes.
    body.put('\0');
    const auto document = Aws::Utils::Xml::XmlDocument::CreateFromXmlStream(body);
    body.seekg(0);
    if (!document.WasParseSuccessful() || !document.GetRootElement().IsNull()) {
      auto error = S3Client::BuildAWSError(response);
      // Temporary credentials are renewed by their source, and say nothing about the path.
      if (error.GetExceptionName() == "ExpiredToken")
        error.SetRetryableType(Aws::Client::RetryableType::RETRYABLE);
      return error;
    }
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
  return std::make_unique<ErrorCheckingS3Client>(
      std::make_shared<FallbackCredentialsProvider>(options.credentials_provider), configuration);
}

}  // namespace roundtrip
