#include "results/export_store_posix.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <set>
#include <tuple>
#include <utility>

#include "base/compute_pool.h"
#include "base/crash_point.h"
#include "base/error.h"
#include "base/random_id.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTokenName = "token";
constexpr std::string_view kRevokedSuffix = ".revoked";
// The removal of a directory fails if another process adds or removes an entry at the same time.
constexpr int kRemovalAttemptCountMax = 10;

[[noreturn]] void throw_export_error(const fs::path& path, int error_number = errno) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (std::set{ENOSPC, EDQUOT, EFBIG}.contains(error_number)) code = ErrorCode::kDiskFull;
  if (std::set{EACCES, EPERM, EROFS, ENOTDIR, EISDIR, EEXIST, ENAMETOOLONG}.contains(error_number)) {
    code = ErrorCode::kInvalidInput;
  }
  throw Error(code, "cannot export to {}: {}", path.string(), std::generic_category().message(error_number));
}

void sync_directory(const fs::path& directory) {
  try {
    get_posix_file_system().sync_directory(directory);
  } catch (const Error& error) {
    // To a client, kNotFound means that the node has not started the export.
    if (error.get_code() == ErrorCode::kNotFound) throw_export_error(directory, ENOENT);
    throw;
  }
}

void create_durable_directories(const fs::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) return;
  create_durable_directories(directory.parent_path());
  if (mkdir(directory.c_str(), 0777) != 0 && errno != EEXIST) throw_export_error(directory);
  sync_directory(directory.parent_path());
}

// Gives every user who may write to the parent of `directory` the same access, as far as this process can.
void inherit_access(const fs::path& directory) {
  struct stat parent{};
  if (stat(directory.parent_path().c_str(), &parent) != 0) return;
  std::ignore = chown(directory.c_str(), -1, parent.st_gid);
  std::ignore = chmod(directory.c_str(), parent.st_mode & (ACCESSPERMS | S_ISGID));
  std::ignore = chown(directory.c_str(), parent.st_uid, -1);
}

// Returns false if `source` or the parent of `target` does not exist.
bool try_rename_entry(const fs::path& source, const fs::path& target) {
  if (std::rename(source.c_str(), target.c_str()) == 0) return true;
  if (errno != ENOENT) throw_export_error(target);
  return false;
}

void rename_entry(const fs::path& source, const fs::path& target) {
  if (!try_rename_entry(source, target)) throw_export_error(target, ENOENT);
}

void remove_tree(const fs::path& path) {
  std::error_code error;
  for (int attempt = 0; attempt < kRemovalAttemptCountMax; ++attempt) {
    fs::remove_all(path, error);
    if (!error) return;
  }
  throw_export_error(path, error.value());
}

// Empty if `directory` does not exist.
std::vector<fs::directory_entry> list_entries(const fs::path& directory) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    entries.push_back(*entry);
  }
  if (error && error.value() != ENOENT) throw_export_error(directory, error.value());
  return entries;
}

bool is_claim_name(std::string_view name) {
  return name.starts_with(kInProgressPrefix) && name.find('/') == std::string_view::npos;
}

// Has a random name, so that two attempts at one part share no file.
class PosixExportFile : public ExportFile {
 public:
  PosixExportFile(const fs::path& staging_directory, std::string_view name)
      : staged_{.name = std::string(name), .staging_id = fmt::format("{:016x}.tmp", generate_random_id())},
        path_(staging_directory / staged_.staging_id) {
    const ComputePool::BlockingScope blocking;
    stream_ = std::fopen(path_.c_str(), "wxe");
    if (stream_ == nullptr) throw_export_error(path_);
  }
  PosixExportFile(const PosixExportFile&) = delete;
  ~PosixExportFile() override {
    if (stream_ == nullptr) return;
    std::ignore = std::fclose(stream_);
    unlink(path_.c_str());
  }

  void append(std::string_view bytes) override {
    if (bytes.empty()) return;
    if (std::fwrite(bytes.data(), bytes.size(), 1, stream_) != 1) throw_export_error(path_);
    staged_.size += bytes.size();
  }

  StagedFile finish() override {
    const ComputePool::BlockingScope blocking;
    if (std::fflush(stream_) != 0 || fsync(fileno(stream_)) != 0 ||
        std::fclose(std::exchange(stream_, nullptr)) != 0) {
      throw_export_error(path_);
    }
    return staged_;
  }

 private:
  StagedFile staged_;
  fs::path path_;
  std::FILE* stream_ = nullptr;
};

class PosixExportStore : public ExportStore {
 public:
  explicit PosixExportStore(const std::string& directory) : ExportStore(directory), root_(directory) {}

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    collect_files(root_, names);
    return names;
  }

  std::vector<std::string> list_claims() override {
    std::vector<std::string> claims;
    for (const fs::directory_entry& entry : list_entries(root_)) {
      if (is_claim_name(entry.path().filename().native())) claims.push_back(entry.path().filename());
    }
    return claims;
  }

  std::string create_claim() override {
    create_durable_directories(root_);
    std::string claim = fmt::format("{}{:016x}", kInProgressPrefix, generate_random_id());
    const fs::path staging_directory = root_ / claim;
    if (mkdir(staging_directory.c_str(), 0777) != 0) throw_export_error(root_);
    inherit_access(staging_directory);
    hit_crash_point("export.before_token");
    stage_text(staging_directory, kTokenName, "");
    return claim;
  }

  // A client may present an empty marker file, which is exchanged for a staging directory.
  std::string adopt_claim(const std::string& claim) override {
    std::error_code error;
    if (!is_claim_name(claim) || !fs::is_regular_file(root_ / claim, error)) return claim;
    std::string new_claim = create_claim();
    if (!fs::remove(root_ / claim, error)) revoke_claim(new_claim);
    return new_claim;
  }

  bool has_claim(const std::string& claim) override {
    if (!is_claim_name(claim)) return false;
    std::error_code error;
    const bool has_token = fs::exists(root_ / claim / kTokenName, error);
    if (error) throw_export_error(root_ / claim, error.value());
    return has_token;
  }

  // The rename is atomic for writers that resolve the path. An NFS client may have cached the directory's
  // handle and is stopped only by the removal, so the token goes first: a half-removed export never commits.
  void revoke_claim(const std::string& claim) override {
    const fs::path token_path = root_ / claim / kTokenName;
    if (unlink(token_path.c_str()) != 0 && errno != ENOENT && errno != ENOTDIR)
      throw_export_error(token_path);
    fs::path revoked_path = root_ / claim;
    if (!claim.ends_with(kRevokedSuffix)) revoked_path += kRevokedSuffix;
    try_rename_entry(root_ / claim, revoked_path);
    hit_crash_point("export.during_revocation");
    remove_tree(revoked_path);
  }

  void remove_earlier_exports(const std::string& claim) override {
    const fs::path removed_path = root_ / claim / "removed";
    for (const std::string_view name : {kExportSuccessName, kExportManifestName}) {
      remove_entry(name, removed_path);
    }
    for (const fs::directory_entry& entry : list_entries(root_)) {
      const std::string name = entry.path().filename();
      const bool is_table = name == kCyclesDirectoryName || name == kComponentsDirectoryName;
      if (is_table || (is_export_file(name) && !is_claim_name(name))) remove_entry(name, removed_path);
    }
  }

  std::unique_ptr<ExportFile> stage_part(const std::string& claim, const std::string& name) override {
    return std::make_unique<PosixExportFile>(root_ / claim, name);
  }

  void publish_files(const std::string& claim, std::span<const StagedFile> parts, std::string_view manifest,
                     bool is_complete) override {
    const fs::path staging_directory = root_ / claim;
    const std::set<fs::path> table_directories = assemble_tables(staging_directory, parts);
    stage_text(staging_directory, kExportManifestName, manifest);
    for (const fs::path& table_directory : table_directories) {
      sync_directory(table_directory);
      hit_crash_point("export.before_publication");
      publish_entry(table_directory, table_directory.filename());
    }
    hit_crash_point("export.before_manifest");
    publish_entry(staging_directory / kExportManifestName, kExportManifestName);
    hit_crash_point("export.before_success");
    if (is_complete) publish_entry(staging_directory / kTokenName, kExportSuccessName);
  }

 private:
  static void stage_text(const fs::path& staging_directory, std::string_view name, std::string_view text) {
    PosixExportFile file(staging_directory, name);
    file.append(text);
    rename_entry(staging_directory / file.finish().staging_id, staging_directory / name);
  }

  void collect_files(const fs::path& directory, std::vector<std::string>& names) const {
    for (const fs::directory_entry& entry : list_entries(directory)) {
      std::string name = entry.path().lexically_relative(root_);
      std::error_code ignored_error;
      if (is_claim_name(name)) continue;
      if (is_directory(entry.symlink_status(ignored_error))) {
        collect_files(entry, names);
      } else {
        names.push_back(std::move(name));
      }
    }
  }

  // Moves the accepted attempt at each part into its table's directory, and returns those directories.
  std::set<fs::path> assemble_tables(const fs::path& staging_directory,
                                     std::span<const StagedFile> parts) const {
    std::set<fs::path> table_directories;
    for (const StagedFile& part : parts) {
      const fs::path path = staging_directory / part.name;
      if (table_directories.insert(path.parent_path()).second &&
          mkdir(path.parent_path().c_str(), 0777) != 0) {
        throw_export_error(path);
      }
      rename_entry(staging_directory / part.staging_id, path);
      std::error_code ignored_error;
      check_part_size(part, fs::file_size(path, ignored_error));
    }
    return table_directories;
  }

  void remove_entry(std::string_view name, const fs::path& removed_path) const {
    hit_crash_point("export.before_removal");
    if (!try_rename_entry(root_ / name, removed_path)) return;
    sync_directory(root_);
    remove_tree(removed_path);
  }

  void publish_entry(const fs::path& staged_path, const fs::path& name) const {
    rename_entry(staged_path, root_ / name);
    sync_directory(root_);
  }

  fs::path root_;
};

}  // namespace

std::unique_ptr<ExportStore> open_posix_export_store(const std::string& directory) {
  return std::make_unique<PosixExportStore>(directory);
}

}  // namespace roundtrip
