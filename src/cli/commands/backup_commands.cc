// The commands `cluster backup` and `cluster restore`.
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/scope_exit.h"
#include "cli/commands/command.h"
#include "cli/output.h"
#include "cli/termination.h"
#include "metadata/backup/backup_file.h"
#include "net/credential_file.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr size_t kUploadPartBytes = size_t{1} << 20;
constexpr std::chrono::minutes kRestoreTimeout{10};
constexpr std::chrono::milliseconds kRestorePollInterval{200};

void visit_file_parts(const std::string& path, const std::function<void(std::string_view)>& visit) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw_file_error("read", path, errno);
  std::string part(kUploadPartBytes, '\0');
  while (file.read(part.data(), std::ssize(part)).gcount() > 0)
    visit({part.data(), static_cast<size_t>(file.gcount())});
  if (file.bad()) throw_file_error("read", path, errno);
}

// Renaming over a device or a pipe would replace it, and a pipe cannot be read twice.
void check_regular_file(const std::string& path) {
  if (path == "-" || (fs::exists(path) && !fs::is_regular_file(path)))
    throw Error(ErrorCode::kInvalidInput, "FILE must be a regular file, and {} is not", path);
}

// Reinstalled seeds form a new cluster, whose scheduled backup must not replace the file that the restore
// needs.
void check_same_cluster(const std::string& path, uint64_t cluster_id) {
  if (!fs::exists(path)) return;
  BackupReader reader;
  visit_file_parts(path, [&reader, has_read = false](std::string_view part) mutable {
    if (!std::exchange(has_read, true)) catch_error([&] { reader.add_bytes(part); });
  });
  if (reader.get_cluster_id().value_or(cluster_id) == cluster_id) return;
  throw Error(
      ErrorCode::kConflict,
      "{} is a backup of cluster {:016x}, but this is cluster {:016x}; restore that file, move it away, or "
      "pass another FILE",
      path, reader.get_cluster_id().value_or(0), cluster_id);
}

Json describe_backup(const std::string& path, const BackupDescription& backup) {
  return {{"file", fs::absolute(path).string()},
          {"entry_count", backup.entry_count},
          {"unix_time_ms", backup.unix_time_ms}};
}

struct BackupCommand {
  std::string path;

  void add_options(CLI::App& app) {
    app.add_option("FILE", path, "Replaced only by a complete backup of the same cluster")->required();
  }

  ExitCode run(const Invocation& invocation) const {
    check_regular_file(path);
    ApiClient client = connect_client(invocation.connection);
    intercept_termination_signals();
    FileSystem& file_system = get_posix_file_system();
    const fs::path target_path = fs::weakly_canonical(fs::absolute(path));
    const fs::path staging_path = fmt::format("{}.{}.tmp", target_path.string(), getpid());
    write_private_file(staging_path, {});
    const ScopeExit remove_staging_file([&] { unlink(staging_path.c_str()); });
    const std::unique_ptr<File> file = file_system.create_file(staging_path);
    BackupReader reader;
    client.stream_lines(
        {.target = {{"v1", "cluster", "backup"}}}, [](const HttpHeaders&) {},
        [&](std::string_view lines) {
          throw_if_terminated();
          reader.add_bytes(lines);
          file->append(as_bytes(lines));
        });
    const BackupDescription backup = reader.finish();
    file->sync();
    check_same_cluster(path, backup.cluster_id);
    file_system.rename_file(staging_path, target_path);
    file_system.sync_directory(target_path.parent_path());
    print_message("Saved {} of metadata to {}.", format_quantity(backup.entry_count, "record"), path);
    if (invocation.json) write_json(describe_backup(path, backup));
    return ExitCode::kSuccess;
  }
};

struct RestoreCommand {
  std::string path;
  bool should_overwrite = false;

  void add_options(CLI::App& app) {
    app.add_option("FILE", path, "A file of `cluster backup`")->required();
    app.add_flag("--overwrite", should_overwrite,
                 "Restore even if the cluster has jobs, or FILE is of another cluster");
  }

  BackupDescription verify_file() const {
    check_regular_file(path);
    BackupReader reader;
    visit_file_parts(path, [&reader](std::string_view part) { reader.add_bytes(part); });
    return reader.finish();
  }

  // Returns the ID of the upload.
  std::string upload_file(ApiClient& client) const {
    std::string id;
    uint64_t offset = 0;
    const std::string file_bytes = std::to_string(fs::file_size(path));
    visit_file_parts(path, [&](std::string_view part) {
      const RequestTarget target{
          {"v1", "cluster", "uploads"},
          {{"upload", id}, {"offset", std::to_string(offset)}, {"file_bytes", file_bytes}}};
      id = client.fetch_json({.method = "POST", .target = target, .body = std::string(part), .is_bulk = true})
               .at("upload");
      offset += part.size();
    });
    return id;
  }

  static void wait_for_coordinator(ApiClient& client) {
    const auto deadline = std::chrono::steady_clock::now() + kRestoreTimeout;
    while (const auto error = catch_error([&] { client.fetch_json({.target = {{"v1", "cluster"}}}); })) {
      if (error->get_code() != ErrorCode::kUnavailable || std::chrono::steady_clock::now() > deadline) {
        throw Error(error->get_code(),
                    "the restore is recorded and continues, but no coordinator serves yet: {}",
                    error->what());
      }
      std::this_thread::sleep_for(kRestorePollInterval);
    }
  }

  ExitCode run(const Invocation& invocation) const {
    const BackupDescription backup = verify_file();
    ApiClient client = connect_client(invocation.connection);
    const RequestTarget target{
        {"v1", "cluster", "restore"},
        {{"upload", upload_file(client)}, {"overwrite", fmt::to_string(should_overwrite)}}};
    client.fetch_json({.method = "POST", .target = target, .is_bulk = true});
    wait_for_coordinator(client);
    print_message("Restored {} of metadata from {}.", format_quantity(backup.entry_count, "record"), path);
    if (invocation.json) write_json(describe_backup(path, backup));
    return ExitCode::kSuccess;
  }
};

}  // namespace

void add_backup_commands(CLI::App& cluster, Invocation& invocation) {
  add_command<BackupCommand>(cluster, invocation, "backup", "Save the metadata of a running cluster to FILE");
  add_command<RestoreCommand>(cluster, invocation, "restore",
                              "Replace the metadata of a running cluster by FILE");
}

}  // namespace roundtrip
