#include "results/export/export_store_posix.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <regex>
#include <set>
#include <tuple>
#include <utility>

#include "base/catch_error.h"
#include "base/crash_point.h"
#include "base/error.h"
#include "base/protected_paths.h"
#include "base/random_id.h"
#include "base/scope_exit.h"
#include "results/export/export_inventory.h"
#include "results/export/export_watchdog.h"
#include "storage/disk_reserve.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTokenName = "token";
constexpr std::string_view kRevokedTokenName = "revoked-token";
constexpr std::string_view kConsumedName = "consumed";
constexpr std::string_view kRemovedDirectoryName = "removed";
constexpr std::string_view kRevokedSuffix = ".revoked";
constexpr std::string_view kUndoLogName = "undo.json";
constexpr int kUndoLogVersion = 1;
// From this count on, list_files_until_foreign ends at a file that no export wrote.
constexpr size_t kForeignListingFileCountMin = 1000;
constexpr size_t kWriteBufferBytes = 1 << 20;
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
  if (access(directory.c_str(), F_OK) != 0) throw_export_error(directory, ENOTDIR);  // a dangling link
  sync_directory(directory.parent_path());
}

// Gives every user who may write to `root` the same access to `directory`, as far as this process can.
void inherit_access(const fs::path& directory, const fs::path& root,
                    mode_t mode_mask = ACCESSPERMS | S_ISGID) {
  struct stat parent{};
  struct stat created{};
  if (stat(root.c_str(), &parent) != 0 || stat(directory.c_str(), &created) != 0) return;
  std::ignore = chown(directory.c_str(), -1, parent.st_gid);
  // No bit is removed: a reader whom `root` admits by its group or an ACL may be one of the others here.
  std::ignore = chmod(directory.c_str(), (parent.st_mode | created.st_mode) & mode_mask);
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

bool is_table_name(std::string_view name) { return std::ranges::count(kTableDirectoryNames, name) > 0; }

// Empty if there is no such entry.
std::optional<struct stat> find_link_status(const fs::path& path) {
  struct stat status{};
  if (lstat(path.c_str(), &status) == 0) return status;
  if (errno != ENOENT && errno != ENOTDIR) throw_export_error(path);
  return std::nullopt;
}

// The claim whose staging directory can have `name`, before or after its revocation. Empty if there is none.
std::string parse_staging_name(std::string_view name) {
  static const std::regex pattern(
      fmt::format(R"(({}[0-9a-f]{{16}})((\.[0-9a-f]{{16}})?\{})?)", kInProgressPrefix, kRevokedSuffix));
  std::match_results<std::string_view::const_iterator> match;
  return std::regex_match(name.begin(), name.end(), match, pattern) ? match.str(1) : "";
}

// Requires that no writer can use `staging_directory`. With `_SUCCESS` in `root`, the commit has not begun,
// has succeeded, or has been undone. Without a token it has succeeded, even if a user has removed `_SUCCESS`.
bool has_interrupted_commit(const fs::path& root, const fs::path& staging_directory) {
  return find_link_status(staging_directory / kUndoLogName) && !find_link_status(root / kExportSuccessName) &&
         (find_link_status(staging_directory / kTokenName) ||
          find_link_status(staging_directory / kRevokedTokenName));
}

// The undo log goes first, so that no process restores a half-removed export.
void remove_staging_directory(const fs::path& staging_directory) {
  const fs::path log_path = staging_directory / kUndoLogName;
  if (unlink(log_path.c_str()) != 0 && errno != ENOENT && errno != ENOTDIR) throw_export_error(log_path);
  remove_tree(staging_directory);
}

enum class ClaimKind : uint8_t { kNone, kMarkerFile, kStagingDirectory };

// `name` may come from a client, and a user's own entry may have a claim's prefix.
ClaimKind classify_claim(const fs::path& root, std::string_view name) {
  if (!name.starts_with(kInProgressPrefix) ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string::npos)
    return ClaimKind::kNone;
  const std::optional<struct stat> status = find_link_status(root / name);
  if (!status) return ClaimKind::kNone;
  if (S_ISREG(status->st_mode) && status->st_size == 0) return ClaimKind::kMarkerFile;
  return S_ISDIR(status->st_mode) && !parse_staging_name(name).empty() ? ClaimKind::kStagingDirectory
                                                                       : ClaimKind::kNone;
}

// The token becomes `_SUCCESS`. In a sticky directory only an entry's owner can replace it, so an export
// whose files had two owners could never be overwritten.
bool has_foreign_sticky_token(const fs::path& root, const std::string& claim) {
  const std::optional<struct stat> directory = find_link_status(root / ".");
  const std::optional<struct stat> token = find_link_status(root / claim / kTokenName);
  const uid_t user = geteuid();
  return directory && token && (directory->st_mode & S_ISVTX) != 0 && user != 0 &&
         user != directory->st_uid && user != token->st_uid;
}

// Throws kInvalidInput if `root` is in a node's data directory or credentials directory.
void check_unprotected(const fs::path& root) {
  ProtectedPathCheck check;
  check.check_path(root);
  std::error_code ignored_error;
  for (fs::path directory = fs::weakly_canonical(root, ignored_error); directory.has_relative_path();
       directory = directory.parent_path()) {
    // Only in those directories is one of these entries protected.
    for (const char* name : {"blobs", "cluster-secret"}) {
      const std::optional<Error> error = catch_error([&] { check.check_path(directory / name); });
      if (!error) continue;
      throw Error(error->get_code(), "cannot export to {}: {} holds a node's credentials or stored state",
                  root.string(), directory.string());
    }
  }
}

void collect_files(const fs::path& root, const fs::path& directory, bool stops_at_foreign_name,
                   std::vector<VisibleFile>& files) {
  for (const fs::directory_entry& entry : list_entries(directory)) {
    if (stops_at_foreign_name && files.size() >= kForeignListingFileCountMin &&
        is_foreign_name(files.back().name))
      return;
    std::string name = entry.path().lexically_relative(root);
    if (classify_claim(root, name) != ClaimKind::kNone) continue;
    const std::optional<struct stat> status = find_link_status(entry);
    if (!status) continue;
    // An export would remove or replace such a directory even if it is empty.
    const bool is_in_export = is_table_name(directory.lexically_relative(root).native()) ||
                              name == kExportManifestName || name == kExportSuccessName;
    if (S_ISDIR(status->st_mode) && !is_in_export) {
      collect_files(root, entry, stops_at_foreign_name, files);
    } else {
      files.push_back({std::move(name), static_cast<uint64_t>(status->st_size),
                       std::to_string(status->st_ino), S_ISREG(status->st_mode)});
    }
  }
}

std::vector<VisibleFile> list_tree(const fs::path& root, bool stops_at_foreign_name = false) {
  std::vector<VisibleFile> files;
  collect_files(root, root, stops_at_foreign_name, files);
  std::ranges::sort(files, {}, &VisibleFile::name);
  return files;
}

// A new file. Destroying it before finish has returned removes it.
class TemporaryFile {
 public:
  explicit TemporaryFile(fs::path path) : path_(std::move(path)) {}
  TemporaryFile(const TemporaryFile&) = delete;
  ~TemporaryFile() {
    if (descriptor_ >= 0) close(descriptor_);
    if (should_remove_) unlink(path_.c_str());
  }

  void create_file() {
    descriptor_ = open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
    if (descriptor_ < 0) throw_export_error(path_);
    should_remove_ = true;
  }

  void write_buffer() {
    // After a failed probe, which is empty, the client would write the export without this check.
    if (!buffer.empty() && would_use_disk_reserve(descriptor_, buffer.size())) {
      throw Error(ErrorCode::kDiskFull,
                  "cannot export to {}: it is on the node's data disk, which must keep {} bytes free",
                  path_.string(), get_disk_reserve_bytes());
    }
    for (std::string_view bytes = buffer; !bytes.empty();) {
      const ssize_t size = write(descriptor_, bytes.data(), bytes.size());
      if (size < 0 && errno != EINTR) throw_export_error(path_);
      bytes.remove_prefix(std::max<ssize_t>(size, 0));
    }
    buffer.clear();
  }

  // Only the descriptor that wrote the bytes is certain to report a failed write-back, and only once.
  void finish() {
    write_buffer();
    if (fsync(descriptor_) != 0 || close(std::exchange(descriptor_, -1)) != 0) throw_export_error(path_);
    should_remove_ = false;
  }

  std::string buffer;

 private:
  fs::path path_;
  int descriptor_ = -1;
  bool should_remove_ = false;
};

// Has a random name, so that two attempts at one part share no file.
class PosixExportFile : public ExportFile {
 public:
  PosixExportFile(fs::path staging_directory, std::string_view name)
      : staging_directory_(std::move(staging_directory)),
        staged_{.name = std::string(name), .staging_id = fmt::format("{:016x}.tmp", generate_random_id())},
        file_(std::make_shared<TemporaryFile>(staging_directory_ / staged_.staging_id)) {
    run_operation(&TemporaryFile::create_file);
  }
  PosixExportFile(const PosixExportFile&) = delete;
  ~PosixExportFile() override {
    if (!file_) return;
    catch_error([&] { run_with_watchdog(staging_directory_, [file = std::move(file_)] {}); });
  }

  void append(std::string_view bytes) override {
    check_open();
    staged_.size += bytes.size();
    while (!bytes.empty()) {
      if (file_->buffer.size() == kWriteBufferBytes) run_operation(&TemporaryFile::write_buffer);
      const std::string_view chunk = bytes.substr(0, kWriteBufferBytes - file_->buffer.size());
      file_->buffer.reserve(kWriteBufferBytes);
      file_->buffer.append(chunk);
      bytes.remove_prefix(chunk.size());
    }
  }

  StagedFile finish() override {
    run_operation(&TemporaryFile::finish);
    file_.reset();
    return staged_;
  }

 private:
  void check_open() const {
    if (!file_) throw Error(ErrorCode::kUnavailable, "an earlier write of {} has failed", staged_.name);
  }

  // A failure discards the file, so that no later call can succeed without the lost bytes.
  void run_operation(void (TemporaryFile::*operation)()) {
    check_open();
    std::shared_ptr<TemporaryFile> file = std::move(file_);
    run_with_watchdog(staging_directory_, [file, operation] { std::invoke(operation, file); });
    file_ = std::move(file);
  }

  fs::path staging_directory_;
  StagedFile staged_;
  std::shared_ptr<TemporaryFile> file_;  // null after finish or a failure
};

class PosixExportStore : public ExportStore {
 public:
  explicit PosixExportStore(const std::string& directory) : ExportStore(directory), root_(directory) {}

  std::vector<VisibleFile> list_files() override { return list_tree(root_); }
  std::vector<VisibleFile> list_files_until_foreign() override {
    return list_tree(root_, /*stops_at_foreign_name=*/true);
  }

  std::jthread monitor_mount(const std::string& claim) const override {
    if (!get_hang_listener()) return {};
    return start_mount_monitor(get_watched_directory(claim), get_hang_listener());
  }

  std::string read_file(const std::string& name, uint64_t offset, uint64_t size) override {
    const fs::path path = root_ / name;
    const int descriptor = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0 && errno == ENOENT) return {};
    if (descriptor < 0) throw_export_error(path);
    const ScopeExit close_file([&] { close(descriptor); });
    std::string bytes(size, '\0');
    for (size_t filled_size = 0; filled_size < bytes.size();) {
      const ssize_t read_size = pread(descriptor, &bytes[filled_size], bytes.size() - filled_size,
                                      static_cast<off_t>(offset + filled_size));
      if (read_size < 0 && errno != EINTR) throw_export_error(path);
      if (read_size == 0) bytes.resize(filled_size);
      filled_size += std::max<ssize_t>(read_size, 0);
    }
    return bytes;
  }

  std::vector<std::string> list_claims() override {
    return query_root({}, [](const fs::path& root) {
      check_unprotected(root);
      std::vector<std::string> claims;
      for (const fs::directory_entry& entry : list_entries(root)) {
        const std::string name = entry.path().filename();
        // A staging directory may have been renamed since the listing.
        if (classify_claim(root, name) != ClaimKind::kNone ||
            (!parse_staging_name(name).empty() && !find_link_status(entry))) {
          claims.push_back(name);
        }
      }
      return claims;
    });
  }

  std::string create_claim() override {
    check_unprotected(root_);
    create_durable_directories(root_);
    std::string claim = fmt::format("{}{:016x}", kInProgressPrefix, generate_random_id());
    const fs::path staging_directory = root_ / claim;
    if (mkdir(staging_directory.c_str(), 0777) != 0) throw_export_error(root_);
    inherit_access(staging_directory, root_);
    hit_crash_point("export.before_token");
    try {
      stage_text(staging_directory, kTokenName, "");
    } catch (const Error&) {
      rmdir(staging_directory.c_str());
      throw;
    }
    return claim;
  }

  // A client may present an empty marker file, which is exchanged for a staging directory.
  std::string adopt_claim(const std::string& claim) override {
    const ClaimKind kind =
        query_root(claim, [claim](const fs::path& root) { return classify_claim(root, claim); });
    if (kind == ClaimKind::kStagingDirectory &&
        query_root(claim, [claim](const fs::path& root) { return has_foreign_sticky_token(root, claim); })) {
      throw Error(ErrorCode::kInvalidInput,
                  "the directory has the sticky bit, and the claim belongs to another user");
    }
    if (kind != ClaimKind::kMarkerFile) return claim;
    std::string new_claim = create_claim();
    std::error_code error;
    if (!fs::remove(root_ / claim, error)) revoke_claim(new_claim);
    return new_claim;
  }

  // An NFS client sends an exclusive creation to the server, whatever it has cached.
  bool try_consume_claim(const std::string& claim) override {
    return has_claim(claim) && query_root(claim, [claim](const fs::path& root) {
             const fs::path path = root / claim / kConsumedName;
             const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
             if (descriptor < 0 && errno != EEXIST && errno != ENOENT && errno != ESTALE)
               throw_export_error(path);
             if (descriptor >= 0) close(descriptor);
             return descriptor >= 0;
           });
  }

  bool has_claim(const std::string& claim) override {
    return query_root(claim, [claim](const fs::path& root) {
      check_unprotected(root);
      return classify_claim(root, claim) == ClaimKind::kStagingDirectory &&
             find_link_status(root / claim / kTokenName).has_value();
    });
  }

  std::string stage_probe(const std::string& claim) override {
    return stage_part(claim, "probe")->finish().staging_id;
  }

  bool try_remove_probe(const std::string& claim, const std::string& staging_id) override {
    return query_root(claim, [claim, staging_id](const fs::path& root) {
      return unlink((root / claim / staging_id).c_str()) == 0;
    });
  }

  // The rename is atomic for writers that resolve the path. An NFS client may have cached the directory's
  // handle and is stopped only by the removal, so the token goes first: a half-removed export never commits.
  void revoke_claim(const std::string& claim) override {
    run_with_watchdog(get_watched_directory(claim), [root = root_, claim] {
      check_unprotected(root);
      fs::path revoked_path = root / claim;
      if (!claim.ends_with(kRevokedSuffix)) revoked_path += kRevokedSuffix;
      if (classify_claim(root, claim) != ClaimKind::kNone) {
        const fs::path token_path = root / claim / kTokenName;
        const fs::path revoked_token_path = root / claim / kRevokedTokenName;
        if (::rename(token_path.c_str(), revoked_token_path.c_str()) != 0 && errno != ENOENT &&
            errno != ENOTDIR)
          throw_export_error(token_path);
        try_rename_entry(root / claim, revoked_path);
      }
      hit_crash_point("export.during_revocation");
      if (claim.find('/') == std::string::npos &&
          classify_claim(root, revoked_path.filename().native()) != ClaimKind::kNone &&
          !has_interrupted_commit(root, revoked_path))
        remove_staging_directory(revoked_path);
    });
  }

  bool try_undo_commit(const std::string& claim) override {
    const std::string original_claim = parse_staging_name(claim);
    if (original_claim.empty()) return true;
    const std::string name = query_root(claim, [original_claim](const fs::path& root) {
      for (const fs::directory_entry& entry : list_entries(root)) {
        std::string entry_name = entry.path().filename();
        if (entry_name.ends_with(kRevokedSuffix) && parse_staging_name(entry_name) == original_claim)
          return entry_name;
      }
      return std::string();
    });
    if (name.empty()) return true;
    const fs::path directory =
        root_ / fmt::format("{}.{:016x}{}", original_claim, generate_random_id(), kRevokedSuffix);
    if (classify_claim(root_, name) != ClaimKind::kStagingDirectory)
      return find_link_status(root_ / name).has_value();
    if (!try_rename_entry(root_ / name, directory)) return false;
    const std::optional<Error> error = catch_error([&] {
      if (has_interrupted_commit(root_, directory)) apply_undo_log(directory);
    });
    if (!find_link_status(directory)) return false;
    if (error) throw Error(*error);
    remove_staging_directory(directory);
    return true;
  }

  // To move a directory to another parent, a process must be able to write to it.
  void check_removable(const std::string& /*claim*/,
                       std::span<const VisibleFile> /*earlier_files*/) override {
    for (const std::string_view name : kTableDirectoryNames) {
      const fs::path path = root_ / name;
      if (access(path.c_str(), W_OK) != 0 && errno != ENOENT) throw_export_error(path);
    }
  }

  std::unique_ptr<ExportFile> stage_part(const std::string& claim, const std::string& name) override {
    if (!has_claim(claim)) throw_export_error(root_ / claim, ENOENT);
    return std::make_unique<PosixExportFile>(root_ / claim, name);
  }

  void publish_files(const std::string& claim, std::span<const VisibleFile> earlier_files,
                     std::span<const StagedFile> parts, std::string_view manifest,
                     bool is_complete) override {
    const fs::path staging_directory = root_ / claim;
    const std::set<fs::path> table_directories = assemble_tables(staging_directory, parts);
    stage_text(staging_directory, kExportManifestName, manifest);
    for (const fs::path& table_directory : table_directories) sync_directory(table_directory);
    write_undo_log(staging_directory, earlier_files, parts);
    const fs::path log_path = staging_directory / kUndoLogName;
    std::vector<Rename> renames;
    try {
      remove_earlier_files(staging_directory / kRemovedDirectoryName, earlier_files, renames);
      for (const fs::path& table_directory : table_directories) {
        hit_crash_point("export.before_publication");
        publish_entry(table_directory, table_directory.filename(), renames);
      }
      hit_crash_point("export.before_manifest");
      publish_entry(staging_directory / kExportManifestName, kExportManifestName, renames);
      hit_crash_point("export.before_success");
      if (is_complete) publish_entry(staging_directory / kTokenName, kExportSuccessName, renames);
      // For an export without `_SUCCESS`, this is the commit.
      if (unlink(log_path.c_str()) != 0 && !is_complete) throw_export_error(log_path);
    } catch (const Error&) {
      if (!catch_error([&] { undo_renames(claim, renames); })) unlink(log_path.c_str());
      throw;
    }
  }

 private:
  struct Rename {
    fs::path source;
    fs::path target;
  };

  // The watchdog creates files there, so it must be no visible directory, whatever `claim` a client has sent.
  fs::path get_watched_directory(const std::string& claim) const {
    return root_ / (is_generated_claim_name(claim) ? claim : std::string(kInProgressPrefix));
  }

  // Calls `query(root_)` under the watchdog, so `query` must own what it captures.
  template <class Query, class Result = std::invoke_result_t<Query, fs::path>>
  Result query_root(const std::string& claim, Query query) const {
    const auto result = std::make_shared<Result>();
    run_with_watchdog(get_watched_directory(claim), [result, query, root = root_] { *result = query(root); });
    return std::move(*result);
  }

  static void stage_text(const fs::path& staging_directory, std::string_view name, std::string_view text) {
    PosixExportFile file(staging_directory, name);
    file.append(text);
    rename_entry(staging_directory / file.finish().staging_id, staging_directory / name);
  }

  // Moves the accepted attempt at each part into its table's directory, and returns those directories.
  std::set<fs::path> assemble_tables(const fs::path& staging_directory,
                                     std::span<const StagedFile> parts) const {
    std::set<fs::path> table_directories;
    for (const StagedFile& part : parts) {
      const fs::path path = staging_directory / part.name;
      if (table_directories.insert(path.parent_path()).second) {
        if (mkdir(path.parent_path().c_str(), 0777) != 0) throw_export_error(path);
        inherit_access(path.parent_path(), root_, ACCESSPERMS | S_ISGID | S_ISVTX);
      }
      rename_entry(staging_directory / part.staging_id, path);
      std::error_code ignored_error;
      check_part_size(part, fs::file_size(path, ignored_error));
    }
    return table_directories;
  }

  // Requires that the tables and the manifest are staged.
  static void write_undo_log(const fs::path& staging_directory, std::span<const VisibleFile> earlier_files,
                             std::span<const StagedFile> parts) {
    nlohmann::json log = {{"undo_log_version", kUndoLogVersion}, {"new_files", {kExportManifestName}}};
    for (const StagedFile& part : parts) log["new_files"].push_back(part.name);
    log["earlier_files"] = nlohmann::json::object();
    for (const VisibleFile& file : earlier_files) log["earlier_files"][file.name] = file.size;
    stage_text(
        staging_directory, kUndoLogName,
        log.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace));
    // Another user may have to read it, whatever the umask.
    std::ignore = chmod((staging_directory / kUndoLogName).c_str(), 0644);
    sync_directory(staging_directory);
  }

  // Can be interrupted and repeated at any point. An NFS client may still rename through its cached handles
  // of `directory`, so the sources and targets of the commit are gone before `_SUCCESS` returns.
  void apply_undo_log(const fs::path& directory) {
    const fs::path log_path = directory / kUndoLogName;
    const nlohmann::json log =
        nlohmann::json::parse(read_file(log_path.lexically_relative(root_), 0, fs::file_size(log_path)));
    if (log.at("undo_log_version") != kUndoLogVersion)
      throw Error(ErrorCode::kConflict, "{} has an unknown undo_log_version", log_path.string());
    const std::set<std::string> new_files = log.at("new_files");
    std::set<fs::path> new_entries;
    for (const std::string& name : new_files) new_entries.insert(*fs::path(name).begin());
    for (const fs::path& name : new_entries) withdraw_entry(directory, name, new_files);

    const fs::path removed_directory = directory / kRemovedDirectoryName;
    try_rename_entry(removed_directory / kExportSuccessName, directory / kExportSuccessName);
    for (const fs::directory_entry& entry : list_entries(removed_directory)) restore_entry(entry);
    if (rmdir(removed_directory.c_str()) != 0 && errno != ENOENT) throw_export_error(removed_directory);

    // A user may have removed a file that the commit had not yet moved.
    std::map<std::string, uint64_t> missing_files = log.at("earlier_files");
    missing_files.erase(std::string(kExportSuccessName));
    for (const VisibleFile& file : list_tree(root_)) {
      const auto entry = missing_files.find(file.name);
      if (entry != missing_files.end() && entry->second == file.size) missing_files.erase(entry);
    }
    if (missing_files.empty() && find_link_status(directory / kExportSuccessName))
      restore_entry(directory / kExportSuccessName);
  }

  // Moves the new export's table or manifest `name` to where the commit cannot publish it. If it is no longer
  // staged, it has been published.
  void withdraw_entry(const fs::path& directory, const fs::path& name,
                      const std::set<std::string>& new_files) const {
    if (name != kExportManifestName && !is_table_name(name.native())) throw_foreign_file(name.native());
    const fs::path target = directory / (name.string() + ".withdrawn");
    if (find_link_status(target) || try_rename_entry(directory / name, target)) return;
    if (name != kExportManifestName) {
      for (const fs::directory_entry& entry : list_entries(root_ / name)) {
        const std::string file_name = entry.path().lexically_relative(root_);
        if (!new_files.contains(file_name)) throw_foreign_file(file_name);
      }
    }
    check_client();
    if (!try_rename_entry(root_ / name, target) && mkdir(target.c_str(), 0777) != 0)
      throw_export_error(target);
    sync_directory(root_);
  }

  void restore_entry(const fs::path& source) const {
    check_client();
    const fs::path target = root_ / source.filename();
    if (find_link_status(target)) throw_foreign_file(source.filename().native());
    rename_entry(source, target);
    sync_directory(root_);
  }

  // Moves them to `removed_directory`, where they stay until the claim is released.
  void remove_earlier_files(const fs::path& removed_directory, std::span<const VisibleFile> earlier_files,
                            std::vector<Rename>& renames) const {
    if (mkdir(removed_directory.c_str(), 0777) != 0) throw_export_error(removed_directory);
    inherit_access(removed_directory, root_);
    std::vector<std::string_view> names = {kExportSuccessName, kExportManifestName, kCyclesDirectoryName,
                                           kComponentsDirectoryName};
    if (find_link_status(root_ / kTransfersDirectoryName)) names.push_back(kTransfersDirectoryName);
    std::set<std::pair<std::string_view, uint64_t>> expected_files;
    for (const VisibleFile& file : earlier_files) {
      expected_files.emplace(file.name, file.size);
      if (file.name.find('/') == std::string::npos && std::ranges::count(names, file.name) == 0)
        names.push_back(file.name);
    }
    for (const std::string_view name : names) {
      hit_crash_point("export.before_removal");
      try_rename_visible_entry({root_ / name, removed_directory / name}, renames);
    }
    // A user may have added a file since `earlier_files` was listed.
    for (const VisibleFile& file : list_tree(removed_directory)) {
      if (!expected_files.contains({file.name, file.size})) throw_foreign_file(file.name);
    }
  }

  bool try_rename_visible_entry(const Rename& rename, std::vector<Rename>& renames) const {
    check_client();
    if (!try_rename_entry(rename.source, rename.target)) return false;
    renames.push_back(rename);
    sync_directory(root_);
    return true;
  }

  void publish_entry(const fs::path& staged_path, const fs::path& name, std::vector<Rename>& renames) const {
    if (!try_rename_visible_entry({staged_path, root_ / name}, renames))
      throw_export_error(root_ / name, ENOENT);
  }

  // Restores the earlier export, `_SUCCESS` last. While the token exists, no revocation has begun to remove
  // the entries that were restored before.
  void undo_renames(const std::string& claim, std::span<const Rename> renames) {
    for (const Rename& rename : std::views::reverse(renames)) {
      check_claim(claim);
      check_client();
      rename_entry(rename.target, rename.source);
      // The entries must return even if the error that is being handled was that of a sync.
      catch_error([&] { sync_directory(root_); });
    }
  }

  fs::path root_;
};

}  // namespace

std::unique_ptr<ExportStore> open_posix_export_store(const std::string& directory) {
  return std::make_unique<PosixExportStore>(directory);
}

}  // namespace roundtrip
