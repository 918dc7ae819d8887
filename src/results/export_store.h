// The destination of exports: a directory of a file system, or an S3 prefix.
//
// A writer holds a claim, which is an object in the destination with a unique ID. It stages files where
// readers do not see them. Each operation that changes a visible file is conditional, in the file system or
// the S3 server itself, on something that a successor destroys. So a superseded writer has no effect, at
// whichever instruction it was paused. api/bulk/export_directory.h has the protocol between writers.
//
// Methods throw kDiskFull, kInvalidInput if a retry in this process cannot help, or kUnavailable.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace roundtrip {

inline constexpr std::string_view kCyclesDirectoryName = "cycles";
inline constexpr std::string_view kComponentsDirectoryName = "components";
inline constexpr std::string_view kExportManifestName = "manifest.json";
inline constexpr std::string_view kExportSuccessName = "_SUCCESS";
inline constexpr std::string_view kInProgressPrefix = "_IN_PROGRESS-";

struct StagedFile {
  std::string name;  // relative to the destination, once it is published
  uint64_t size = 0;
  std::string staging_id;  // opaque outside the store
};

// Destroying it before finish has returned discards the bytes.
class ExportFile {
 public:
  virtual ~ExportFile() = default;
  virtual void append(std::string_view bytes) = 0;
  // Makes the bytes durable, but not visible.
  virtual StagedFile finish() = 0;
};

class ExportStore {
 public:
  explicit ExportStore(std::string location) : location_(std::move(location)) {}
  virtual ~ExportStore() = default;

  const std::string& get_location() const { return location_; }

  // The visible files, by relative path.
  virtual std::vector<std::string> list_files() = 0;
  virtual std::vector<std::string> list_claims() = 0;

  // Has no effect on visible files or on other claims.
  virtual std::string create_claim() = 0;
  // Returns the claim under which this process continues for a client that presented `claim`.
  virtual std::string adopt_claim(const std::string& claim) { return claim; }
  virtual bool has_claim(const std::string& claim) = 0;
  // Throws kConflict unless has_claim.
  void check_claim(const std::string& claim);
  // Throws unless this process can stage a file under `claim`.
  void check_writable(const std::string& claim);
  // Afterwards `claim` cannot publish `_SUCCESS`. Idempotent, and removes no visible file.
  virtual void revoke_claim(const std::string& claim) = 0;

  // Removes all that earlier claims have staged or published, `_SUCCESS` first. They must have been revoked.
  virtual void remove_earlier_exports(const std::string& claim) = 0;
  // `name` is "TABLE/part-NNNNN.EXTENSION"; the store may insert an ID before the extension. The file must
  // not outlive the store.
  virtual std::unique_ptr<ExportFile> stage_part(const std::string& claim, const std::string& name) = 0;
  // Publishes `parts`, then the manifest and then, if `is_complete`, `_SUCCESS`.
  virtual void publish_files(const std::string& claim, std::span<const StagedFile> parts,
                             std::string_view manifest, bool is_complete) = 0;

 protected:
  // Throws kUnavailable unless the committing process sees `part` with the size that its writer reported.
  void check_part_size(const StagedFile& part, std::optional<uint64_t> actual_size) const;

 private:
  std::string location_;
};

// Throws kInvalidInput unless `location` is an absolute path or an s3:// URI.
std::unique_ptr<ExportStore> open_export_store(std::string location);

// 16 hexadecimal digits that differ between exports.
std::string compute_export_id(std::string_view claim);

// Whether an export of this or an earlier version may have written the file with the relative path `name`.
bool is_export_file(const std::string& name);

}  // namespace roundtrip
