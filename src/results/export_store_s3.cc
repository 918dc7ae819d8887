#include "results/export_store_s3.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <future>
#include <iterator>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/compute_pool.h"
#include "base/crash_point.h"
#include "base/error.h"
#include "results/export_s3_client.h"

namespace roundtrip {
namespace {

// S3 requires 5 MiB for all parts of an upload but the last, and allows 10,000 parts.
constexpr size_t kUploadPartBytes = 10 << 20;
// A large export has thousands of objects, and a request for one takes 0.1 s or more.
constexpr size_t kParallelRequestCount = 16;

// One entry of the commit record, and a StagedFile's `staging_id`.
std::string encode_upload(const S3Upload& upload) {
  return fmt::format("{} {} {}", upload.name, upload.id, fmt::join(upload.part_etags, " "));
}

S3Upload decode_upload(const std::string& entry) {
  S3Upload upload;
  std::istringstream fields(entry);
  fields >> upload.name >> upload.id;
  upload.part_etags.assign(std::istream_iterator<std::string>(fields), {});
  return upload;
}

// Takes the place of the manifest during an export. It lists the uploads that the writer is about to
// complete, because not every server can list uploads by prefix.
std::string encode_commit_record(std::span<const StagedFile> parts) {
  nlohmann::json uploads = nlohmann::json::array();
  for (const StagedFile& part : parts) uploads.push_back(part.staging_id);
  return nlohmann::json{{"commit_record_version", 1}, {"uploads", uploads}}.dump();
}

// Empty for a manifest.
std::vector<S3Upload> decode_commit_record(const std::string& text) {
  const nlohmann::json record = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  std::vector<S3Upload> uploads;
  if (!record.contains("commit_record_version")) return uploads;
  for (const nlohmann::json& entry : record.at("uploads")) uploads.push_back(decode_upload(entry));
  return uploads;
}

template <class Item>
void visit_in_parallel(std::span<const Item> items, const auto& visit) {
  std::vector<std::future<void>> futures;
  for (size_t first_index = 0; first_index < std::min(items.size(), kParallelRequestCount); ++first_index) {
    futures.push_back(std::async(std::launch::async, [&, first_index] {
      for (size_t index = first_index; index < items.size(); index += kParallelRequestCount)
        visit(items[index]);
    }));
  }
  for (std::future<void>& future : futures) future.get();
}

class S3ExportFile : public ExportFile {
 public:
  S3ExportFile(const ExportS3Client& client, std::string_view name)
      : client_(client), upload_(client.create_upload(name)) {}
  S3ExportFile(const S3ExportFile&) = delete;
  ~S3ExportFile() override {
    try {
      if (!is_finished_) client_.abort_upload(upload_);
    } catch (const std::exception& error) {
      spdlog::warn("export_cleanup_failed error={:?}", error.what());
    }
  }

  void append(std::string_view bytes) override {
    buffer_.reserve(kUploadPartBytes);
    size_ += bytes.size();
    while (!bytes.empty()) {
      if (buffer_.size() == kUploadPartBytes) upload_buffer();
      const std::string_view chunk = bytes.substr(0, kUploadPartBytes - buffer_.size());
      buffer_.append(chunk);
      bytes.remove_prefix(chunk.size());
    }
  }

  StagedFile finish() override {
    upload_buffer();
    is_finished_ = true;
    return {upload_.name, size_, encode_upload(upload_)};
  }

 private:
  void upload_buffer() {
    const ComputePool::BlockingScope blocking;
    client_.upload_part(upload_, buffer_);
    buffer_.clear();
  }

  const ExportS3Client& client_;
  S3Upload upload_;
  std::string buffer_;
  uint64_t size_ = 0;
  bool is_finished_ = false;
};

class S3ExportStore : public ExportStore {
 public:
  explicit S3ExportStore(const std::string& uri) : ExportStore(uri), client_(uri) {}

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    for (const auto& [name, object] : client_.list_objects()) names.push_back(name);
    return names;
  }

  std::vector<std::string> list_claims() override {
    std::vector<std::string> claims;
    for (const S3Upload& upload : client_.list_uploads(kExportSuccessName)) {
      if (upload.name == kExportSuccessName) claims.push_back(upload.id);
    }
    return claims;
  }

  std::string create_claim() override { return client_.create_upload(kExportSuccessName).id; }

  bool has_claim(const std::string& claim) override { return std::ranges::count(list_claims(), claim) != 0; }

  void revoke_claim(const std::string& claim) override {
    if (has_claim(claim)) client_.abort_upload(make_claim_upload(claim));
    hit_crash_point("export.during_revocation");
    for (const S3Upload& upload : client_.list_uploads("")) {
      if (upload.name.find(compute_export_id(claim)) != std::string::npos) client_.abort_upload(upload);
    }
  }

  // Whatever was listed before a successful check of `claim` belongs to no successor.
  void remove_earlier_exports(const std::string& claim) override {
    abort_uploads(claim, client_.list_uploads(kExportManifestName));
    abort_uploads(claim, decode_commit_record(client_.read_object(kExportManifestName).value_or("")));
    abort_uploads(claim, client_.list_uploads(""));
    std::map<std::string, S3Object> objects = client_.list_objects();
    std::erase_if(objects, [](const auto& entry) { return !is_export_file(entry.first); });
    const auto delete_object = [&](const std::pair<std::string, S3Object>& entry) {
      hit_crash_point("export.before_removal");
      client_.delete_object(entry.first, entry.second.etag);
    };
    check_claim(claim);
    if (const auto success = objects.extract(std::string(kExportSuccessName))) {
      delete_object({success.key(), success.mapped()});
    }
    // On a server that ignores If-Match, a late delete would leave a successor's `_SUCCESS` without a
    // manifest.
    if (objects.erase(std::string(kExportManifestName)) != 0) {
      replace_manifest(claim, encode_commit_record({}), [] { hit_crash_point("export.before_removal"); });
    }
    const std::vector<std::pair<std::string, S3Object>> other_objects(objects.begin(), objects.end());
    visit_in_parallel(std::span(other_objects), delete_object);
  }

  std::unique_ptr<ExportFile> stage_part(const std::string& claim, const std::string& name) override {
    const ComputePool::BlockingScope blocking;
    const std::string unique_name = std::string(name).insert(name.rfind('.'), '.' + compute_export_id(claim));
    auto file = std::make_unique<S3ExportFile>(client_, unique_name);
    if (!has_claim(claim)) {
      throw Error(ErrorCode::kUnavailable, "this node does not see the export's claim in {}", get_location());
    }
    return file;
  }

  void publish_files(const std::string& claim, std::span<const StagedFile> parts, std::string_view manifest,
                     bool is_complete) override {
    replace_manifest(claim, encode_commit_record(parts),
                     [] { hit_crash_point("export.before_commit_record"); });
    publish_parts(claim, parts);
    replace_manifest(claim, manifest, [] { hit_crash_point("export.before_manifest"); });
    if (is_complete) publish_success(claim);
  }

 private:
  static S3Upload make_claim_upload(const std::string& claim) {
    return {.name = std::string(kExportSuccessName), .id = claim};
  }

  void abort_uploads(const std::string& claim, std::span<const S3Upload> uploads) {
    check_claim(claim);
    visit_in_parallel(uploads, [&](const S3Upload& upload) {
      if (is_export_file(upload.name) && upload.name != kExportSuccessName) client_.abort_upload(upload);
    });
  }

  // While `claim` exists nobody aborts its uploads, so a missing one has been completed.
  void complete_upload(const std::string& claim, const S3Upload& upload) {
    if (!client_.try_complete_upload(upload)) check_claim(claim);
  }

  void replace_manifest(const std::string& claim, std::string_view text,
                        const std::function<void()>& before_completion) {
    S3Upload upload = client_.create_upload(kExportManifestName);
    try {
      client_.upload_part(upload, text);
      check_claim(claim);
      before_completion();
      complete_upload(claim, upload);
    } catch (const Error&) {
      client_.abort_upload(upload);
      throw;
    }
  }

  void publish_parts(const std::string& claim, std::span<const StagedFile> parts) {
    visit_in_parallel(parts, [&](const StagedFile& part) {
      hit_crash_point("export.before_publication");
      complete_upload(claim, decode_upload(part.staging_id));
    });
    const std::map<std::string, S3Object> objects = client_.list_objects();
    for (const StagedFile& part : parts) {
      const auto object = objects.find(part.name);
      check_part_size(part, object == objects.end() ? std::nullopt : std::optional(object->second.size));
    }
  }

  void publish_success(const std::string& claim) {
    S3Upload upload = make_claim_upload(claim);
    const std::string content = compute_export_id(claim) + '\n';
    client_.upload_part(upload, content);
    hit_crash_point("export.before_success");
    if (client_.try_complete_upload(upload) || client_.read_object(kExportSuccessName) == content) return;
    throw Error(ErrorCode::kUnavailable, "the upload of {}/{} was aborted", get_location(),
                kExportSuccessName);
  }

  ExportS3Client client_;
};

}  // namespace

std::unique_ptr<ExportStore> open_s3_export_store(const std::string& uri) {
  const ComputePool::BlockingScope blocking;
  return std::make_unique<S3ExportStore>(uri);
}

}  // namespace roundtrip
