#include "input/files/s3_input_client.h"

#include <arrow/buffer.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListObjectVersionsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include <atomic>
#include <boost/interprocess/streams/bufferstream.hpp>
#include <ratio>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/s3_uri.h"
#include "results/export/s3_client_factory.h"
#include "results/export/s3_listing_cursor.h"
#include "results/export/s3_requests.h"

namespace roundtrip {
namespace {

namespace model = Aws::S3::Model;
using arrow::fs::FileType;
using Aws::Http::HttpResponseCode;

// About 3 s of backoff. The coordinator repeats the work after that, and shows the stall.
constexpr int kRetryCountMax = 7;
constexpr int kPageKeyCountMax = 1000;
// The SDK writes an error document to the stream of the response too, so a smaller buffer may not hold it.
constexpr int64_t kDirectReadBytesMin = 16 << 10;

std::string get_bucket_name(std::string_view path) {
  return std::string(remove_s3_scheme(get_s3_bucket_uri(path)));
}

std::string get_object_key(const std::string& path) {
  return path.substr(std::min(get_s3_bucket_uri(path).size() + 1, path.size()));
}

// In the form of Arrow's S3 errors, by which check_read_status classifies a failure.
arrow::Status convert_outcome(const auto& outcome, std::string_view operation) {
  if (outcome.IsSuccess()) return arrow::Status::OK();
  const Aws::S3::S3Error& error = outcome.GetError();
  const bool is_denied = error.GetErrorType() == Aws::S3::S3Errors::ACCESS_DENIED;
  const int http_status = static_cast<int>(error.GetResponseCode());
  return arrow::Status::IOError(fmt::format(
      "AWS Error {} ({} {}) during {}: {}", is_denied ? "ACCESS_DENIED" : error.GetExceptionName(),
      error.ShouldRetry() ? "transient, status" : "HTTP status", http_status, operation, error.GetMessage()));
}

bool has_failed_with(const auto& outcome, HttpResponseCode status) {
  return !outcome.IsSuccess() && outcome.GetError().GetResponseCode() == status;
}

// AWS continues a listing after any number of delete markers.
bool is_aws_endpoint(Aws::S3::S3Client& client, const std::string& path) {
  const auto endpoint = client.accessEndpointProvider()->ResolveEndpoint(
      model::ListObjectsV2Request().WithBucket(get_bucket_name(path)).GetEndpointContextParams());
  if (!endpoint.IsSuccess()) return false;
  const std::string& host = endpoint.GetResult().GetURI().GetAuthority();
  return host.ends_with(".amazonaws.com") || host.ends_with(".amazonaws.com.cn");
}

// For a key, common prefix or marker of `page`.
bool may_be_altered(const std::string& name, const auto& page) {
  return page.GetEncodingType() != model::EncodingType::url && may_be_altered_by_xml(name);
}

[[noreturn]] void throw_altered_name(const std::string& path) {
  throw Error(ErrorCode::kInvalidInput,
              "{:?}: the S3 server lists this name without URL encoding, and XML may have altered a control "
              "character in it; rename it",
              path);
}

uint64_t hash_entity_tag(std::string entity_tag) {
  std::erase(entity_tag, '"');
  return compute_checksum(as_bytes(entity_tag));
}

ListedFile make_listed_file(const std::string& path, uint64_t size, const Aws::Utils::DateTime& modified_time,
                            std::string entity_tag) {
  ListedFile file;
  file.set_path(path);
  file.set_size(size);
  // A HEAD request has whole seconds only.
  file.set_modified_ns(modified_time.Seconds() * std::nano::den);
  file.set_change_token(hash_entity_tag(std::move(entity_tag)));
  return file;
}

// `prefix` ends with a slash.
PathInfo make_directory_info(const std::string& prefix) {
  PathInfo info{FileType::Directory, {}};
  info.file.set_path(prefix.substr(0, prefix.size() - 1));
  return info;
}

// Each read is one request.
class S3ObjectFile : public arrow::io::RandomAccessFile {
 public:
  // If `change_token` is 0, the first response sets it.
  S3ObjectFile(std::shared_ptr<Aws::S3::S3Client> client, const ListedFile& file, uint64_t change_token)
      : client_(std::move(client)), path_(file.path()), size_(file.size()), change_token_(change_token) {}

  using RandomAccessFile::ReadAt;
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }
  arrow::Result<int64_t> GetSize() override { return size_; }
  arrow::Result<int64_t> Tell() const override { return position_; }
  arrow::Status Seek(int64_t position) override {
    position_ = position;
    return arrow::Status::OK();
  }

  arrow::Result<int64_t> Read(int64_t size, void* output) override {
    ARROW_ASSIGN_OR_RAISE(size, ReadAt(position_, size, /*allow_short_read=*/true, output));
    position_ += size;
    return size;
  }
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t size) override {
    ARROW_ASSIGN_OR_RAISE(auto buffer, ReadAt(position_, size, /*allow_short_read=*/true));
    position_ += buffer->size();
    return buffer;
  }

  arrow::Result<int64_t> ReadAt(int64_t position, int64_t size, bool allow_short_read,
                                void* output) override {
    ARROW_ASSIGN_OR_RAISE(size, limit_read_size(position, size, allow_short_read));
    if (size == 0) return 0;
    model::GetObjectRequest request;
    request.WithBucket(get_bucket_name(path_))
        .WithKey(get_object_key(path_))
        .WithRange(fmt::format("bytes={}-{}", position, position + size - 1));
    char* const bytes = static_cast<char*>(output);
    const bool is_direct = size >= kDirectReadBytesMin;
    if (is_direct) {
      request.SetResponseStreamFactory(
          [=] { return Aws::New<boost::interprocess::bufferstream>("input", bytes, size); });
    }
    const auto outcome = send_until_whole(
        request, [this](const auto& sent) { return client_->GetObject(sent); },
        [size](const auto&, int64_t body_bytes) { return body_bytes == size; });
    ARROW_RETURN_NOT_OK(convert_outcome(outcome, "GetObject"));
    ARROW_RETURN_NOT_OK(check_entity_tag(outcome.GetResult().GetETag()));
    if (!is_direct) outcome.GetResult().GetBody().read(bytes, size);
    return size;
  }
  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(int64_t position, int64_t size,
                                                       bool allow_short_read) override {
    ARROW_ASSIGN_OR_RAISE(size, limit_read_size(position, size, allow_short_read));
    ARROW_ASSIGN_OR_RAISE(auto buffer, arrow::AllocateBuffer(size, arrow::system_memory_pool()));
    ARROW_RETURN_NOT_OK(ReadAt(position, size, allow_short_read, buffer->mutable_data()));
    return buffer;
  }

 private:
  // The checks before and after a read miss a version that is uploaded and deleted between them.
  arrow::Status check_entity_tag(const std::string& entity_tag) {
    if (entity_tag.empty()) return arrow::Status::OK();
    const uint64_t token = hash_entity_tag(entity_tag);
    uint64_t expected_token = 0;
    if (change_token_.compare_exchange_strong(expected_token, token) || expected_token == token)
      return arrow::Status::OK();
    return arrow::Status::IOError(
        "AWS Error OBJECT_CHANGED (transient) during GetObject: the object was replaced "
        "while it was read, by one with the ETag ",
        entity_tag);
  }

  arrow::Result<int64_t> limit_read_size(int64_t position, int64_t size, bool allow_short_read) const {
    if (position < 0 || size < 0 || position > size_ || (!allow_short_read && size > size_ - position))
      return arrow::Status::IOError(size, " bytes at offset ", position, " exceed the size ", size_);
    return std::min(size, size_ - position);
  }

  const std::shared_ptr<Aws::S3::S3Client> client_;
  const std::string path_;
  const int64_t size_;
  std::atomic<uint64_t> change_token_;
  int64_t position_ = 0;
};

}  // namespace

S3InputClient::S3InputClient(const std::string& path)
    : client_(get_read_result(create_s3_client(path, kRetryCountMax), path)) {}

std::optional<ListedFile> S3InputClient::find_object(const std::string& path, bool is_unlistable) const {
  if (get_object_key(path).empty()) return std::nullopt;
  model::HeadObjectRequest request;
  request.WithBucket(get_bucket_name(path)).WithKey(get_object_key(path));
  // A size of 0 and a missing ETag can be true, so such a response counts once the server repeats it.
  std::optional<std::pair<int64_t, std::string>> previous_fields;
  const auto is_whole = [&](const model::HeadObjectResult& result, int64_t) {
    const std::pair<int64_t, std::string> fields(result.GetContentLength(), result.GetETag());
    const bool has_time = result.GetLastModified().Millis() != 0;
    if (has_time && fields.first > 0 && !fields.second.empty()) return true;
    return (has_time || !fields.second.empty()) && std::exchange(previous_fields, fields) == fields;
  };
  const auto outcome =
      send_until_whole(request, [this](const auto& sent) { return client_->HeadObject(sent); }, is_whole);
  if (has_failed_with(outcome, HttpResponseCode::NOT_FOUND) ||
      (is_unlistable && has_failed_with(outcome, HttpResponseCode::FORBIDDEN))) {
    return std::nullopt;
  }
  check_read_status(convert_outcome(outcome, "HeadObject"), path);
  const model::HeadObjectResult& result = outcome.GetResult();
  // A server may answer for a directory, with this type or an empty ETag.
  if (result.GetContentLength() == 0 &&
      (result.GetContentType().starts_with("application/x-directory") || result.GetETag() == R"("")")) {
    return std::nullopt;
  }
  ListedFile file =
      make_listed_file(path, result.GetContentLength(), result.GetLastModified(), result.GetETag());
  last_found_object_ = result.GetETag().empty() ? ListedFile() : file;
  return file;
}

bool S3InputClient::is_listing_denied(const std::string& path) const {
  if (!is_listing_denied_) {
    const auto outcome = client_->ListObjectsV2(model::ListObjectsV2Request()
                                                    .WithBucket(get_bucket_name(path))
                                                    .WithPrefix(get_object_key(path))
                                                    .WithMaxKeys(1));
    if (outcome.IsSuccess() || !outcome.GetError().ShouldRetry())
      is_listing_denied_ = has_failed_with(outcome, HttpResponseCode::FORBIDDEN);
  }
  return is_listing_denied_.value_or(false);
}

std::optional<ListedFile> S3InputClient::find_listed_object(const std::string& path) const {
  std::optional<ListedFile> file;
  list_pages(path, [&](std::vector<PathInfo> entries) {
    for (PathInfo& entry : entries) {
      if (entry.type == FileType::File && entry.file.path() == path) file = std::move(entry.file);
    }
    return !file;
  });
  return file;
}

bool S3InputClient::has_directory(const std::string& directory) const {
  bool has_entry = false;
  list_pages(directory + '/', [&](const std::vector<PathInfo>& entries) {
    has_entry = !entries.empty();
    return !has_entry;
  });
  return has_entry;
}

std::vector<PathInfo> S3InputClient::list_directory(const std::string& directory,
                                                    const EntryPredicate& should_keep,
                                                    const std::function<void()>& on_page) const {
  const std::string prefix = directory + '/';
  std::vector<PathInfo> all_entries;
  list_pages(prefix, [&](std::vector<PathInfo> entries) {
    on_page();
    for (PathInfo& entry : entries) {
      // An object with the key of the prefix marks the directory.
      if (entry.file.path() != (entry.type == FileType::File ? prefix : directory) && should_keep(entry))
        all_entries.push_back(std::move(entry));
    }
    return true;
  });
  for (const PathInfo& entry : all_entries) {
    const std::string& path = entry.file.path();
    if (entry.type == FileType::Directory && unverified_prefixes_.contains(path + '/') &&
        !has_directory(path))
      throw_altered_name(path);
  }
  return all_entries;
}

std::shared_ptr<arrow::io::RandomAccessFile> S3InputClient::open_object(const ListedFile& file) const {
  return std::make_shared<S3ObjectFile>(
      client_, file, last_found_object_.path() == file.path() ? last_found_object_.change_token() : 0);
}

void S3InputClient::list_pages(const std::string& prefix,
                               const std::function<bool(std::vector<PathInfo>)>& visit_page) const {
  const std::string root = std::string(get_s3_bucket_uri(prefix)) + '/';
  model::ListObjectsV2Request request;
  // Delete markers may fill a smaller page, which a server then reports as an empty listing.
  request.WithBucket(get_bucket_name(prefix)).WithDelimiter("/").WithMaxKeys(kPageKeyCountMax);
  if (prefix != root) request.SetPrefix(get_object_key(prefix));
  S3ListingCursor cursor(request);
  std::string last_key;
  while (true) {
    const auto outcome = fetch_listing_page(*client_, request);
    // After any page of the bucket, an empty result would omit a part of the input.
    if (!outcome.IsSuccess() && outcome.GetError().GetErrorType() == Aws::S3::S3Errors::NO_SUCH_BUCKET &&
        !has_listed_page_)
      return;
    if (cursor.is_end_check_refused(outcome)) break;
    check_read_status(convert_outcome(outcome, "ListObjectsV2"), prefix);
    has_listed_page_ = true;
    const model::ListObjectsV2Result& page = outcome.GetResult();
    std::vector<PathInfo> entries;
    for (const model::Object& object : page.GetContents()) {
      if (!cursor.is_new_key(object.GetKey())) continue;
      last_key = std::max(last_key, object.GetKey());
      entries.push_back({FileType::File, make_listed_file(root + object.GetKey(), object.GetSize(),
                                                          object.GetLastModified(), object.GetETag())});
    }
    for (const model::CommonPrefix& common_prefix : page.GetCommonPrefixes()) {
      const std::string& key = common_prefix.GetPrefix();
      if (!cursor.is_new_key(key)) continue;
      last_key = std::max(last_key, key);
      if (may_be_altered(key, page)) unverified_prefixes_.insert(root + key);
      entries.push_back(make_directory_info(root + key));
    }
    if (!visit_page(std::move(entries))) return;
    if (!cursor.advance_request(page)) break;
  }
  list_hidden_pages(prefix, last_key, /*is_recursive=*/false, visit_page);
}

S3InputClient::Versioning S3InputClient::get_versioning(const std::string& path) const {
  if (versioning_) return *versioning_;
  if (is_aws_endpoint(*client_, path)) return versioning_.emplace(Versioning::kIrrelevant);
  const auto outcome = fetch_bucket_versioning(*client_, get_bucket_name(path));
  if (is_refused(outcome)) return versioning_.emplace(Versioning::kUnknown);
  check_read_status(convert_outcome(outcome, "GetBucketVersioning"), path);
  // A bucket whose versioning is suspended keeps its delete markers.
  const bool is_versioned = outcome.GetResult().GetStatus() != model::BucketVersioningStatus::NOT_SET;
  return versioning_.emplace(is_versioned ? Versioning::kEnabled : Versioning::kIrrelevant);
}

void S3InputClient::list_hidden_pages(const std::string& prefix, const std::string& last_key,
                                      bool is_recursive,
                                      const std::function<bool(std::vector<PathInfo>)>& visit_page) const {
  if (are_versions_denied_ || get_versioning(prefix) == Versioning::kIrrelevant) return;
  const std::string root = std::string(get_s3_bucket_uri(prefix)) + '/';
  model::ListObjectVersionsRequest request;
  request.WithBucket(get_bucket_name(prefix)).WithMaxKeys(kPageKeyCountMax);
  if (prefix != root) request.SetPrefix(get_object_key(prefix));
  if (!is_recursive) request.SetDelimiter("/");
  if (!last_key.empty()) request.SetKeyMarker(last_key);
  std::string last_common_prefix = last_key;
  for (bool is_first_page = true;; is_first_page = false) {
    const auto outcome = fetch_listing_page(*client_, request);
    if (is_first_page && is_refused(outcome)) {
      are_versions_denied_ = true;
      return;
    }
    check_read_status(convert_outcome(outcome, "ListObjectVersions"), prefix);
    const model::ListObjectVersionsResult& page = outcome.GetResult();
    std::vector<PathInfo> entries;
    for (const model::ObjectVersion& version : page.GetVersions()) {
      if (!version.GetIsLatest() || version.GetKey() <= last_key) continue;
      entries.push_back({FileType::File, make_listed_file(root + version.GetKey(), version.GetSize(),
                                                          version.GetLastModified(), version.GetETag())});
    }
    for (const model::CommonPrefix& common_prefix : page.GetCommonPrefixes()) {
      const std::string& key = common_prefix.GetPrefix();
      if (key <= last_key || key == std::exchange(last_common_prefix, key)) continue;
      // A prefix of only deleted objects, such as a finished writer's _temporary, is no directory.
      bool has_object = false;
      list_hidden_pages(root + key, "", /*is_recursive=*/true, [&](const std::vector<PathInfo>& objects) {
        has_object = !objects.empty();
        return !has_object;
      });
      if (may_be_altered(key, page)) unverified_prefixes_.insert(root + key);
      if (has_object || may_be_altered(key, page)) entries.push_back(make_directory_info(root + key));
    }
    if (!visit_page(std::move(entries)) || !page.GetIsTruncated()) return;
    if (page.GetNextKeyMarker().empty() || (page.GetNextKeyMarker() == request.GetKeyMarker() &&
                                            page.GetNextVersionIdMarker() == request.GetVersionIdMarker()))
      throw Error(ErrorCode::kUnavailable, "{}: a truncated listing of versions has no new marker", prefix);
    if (may_be_altered(page.GetNextKeyMarker(), page)) throw_altered_name(root + page.GetNextKeyMarker());
    request.SetKeyMarker(page.GetNextKeyMarker());
    if (request.VersionIdMarkerHasBeenSet() || !page.GetNextVersionIdMarker().empty())
      request.SetVersionIdMarker(page.GetNextVersionIdMarker());
  }
}

bool S3InputClient::may_hide_keys(std::span<const PathInfo> entries) const {
  if (!are_versions_denied_) return false;
  // Without the right to read the bucket's versioning, the version ID of an object shows it.
  const auto file = std::ranges::find(entries, FileType::File, &PathInfo::type);
  if (versioning_ == Versioning::kUnknown && file != entries.end()) {
    const std::string& path = file->file.path();
    const auto outcome = client_->HeadObject(
        model::HeadObjectRequest().WithBucket(get_bucket_name(path)).WithKey(get_object_key(path)));
    if (is_refused(outcome)) return false;
    check_read_status(convert_outcome(outcome, "HeadObject"), path);
    const std::string& version_id = outcome.GetResult().GetVersionId();
    versioning_ = version_id.empty() || version_id == "null" ? Versioning::kIrrelevant : Versioning::kEnabled;
  }
  return versioning_ == Versioning::kEnabled;
}

}  // namespace roundtrip
