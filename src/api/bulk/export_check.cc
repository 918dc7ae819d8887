#include "api/bulk/export_check.h"

#include <future>
#include <map>

#include "api/bulk/sha256.h"
#include "base/catch_error.h"
#include "results/export/export_store.h"

namespace roundtrip {
namespace {

constexpr uint64_t kReadBytes = uint64_t{8} << 20;

Json read_manifest(ExportStore& store, const std::map<std::string, uint64_t>& size_by_name) {
  const auto entry = size_by_name.find(std::string(kExportManifestName));
  if (entry == size_by_name.end())
    throw Error(ErrorCode::kInvalidInput, "{} has no {}, so it is no finished export", store.get_location(),
                kExportManifestName);
  // These lists may have millions of elements.
  const auto is_kept = [](int depth, Json::parse_event_t event, const Json& value) {
    return depth != 1 || event != Json::parse_event_t::key ||
           (value != "input_files" && value != "specification");
  };
  Json manifest = Json::parse(store.read_file(entry->first, 0, entry->second), is_kept);
  if (!manifest.contains("program_version")) {
    throw Error(ErrorCode::kInvalidInput,
                "the manifest of {} has no hashes; an earlier version wrote it, or the export is unfinished",
                store.get_location());
  }
  return manifest;
}

void check_file_names(const Json& manifest, std::map<std::string, uint64_t> size_by_name,
                      const std::string& location) {
  const auto throw_mismatch = [&](std::string_view name, std::string_view fault) {
    throw Error(ErrorCode::kCorrupt, "{}/{} {}", location, name, fault);
  };
  for (const Json& file : manifest.at("files")) {
    const std::string name = file.at("path");
    const auto entry = size_by_name.extract(name);
    if (!entry) throw_mismatch(name, "is missing");
    if (entry.mapped() != file.at("size"))
      throw_mismatch(
          name, fmt::format("has {} bytes; the manifest records {}", entry.mapped(), file.at("size").dump()));
  }
  const bool is_partial = manifest.at("partial");
  if (size_by_name.contains(std::string(kExportSuccessName)) == is_partial)
    throw_mismatch(kExportSuccessName,
                   is_partial ? "exists, but the manifest says that the export is partial" : "is missing");
  // A reader of a table would take a further file for a part. Readers skip hidden files, such as .DS_Store.
  for (const auto& [name, size] : size_by_name) {
    const std::filesystem::path path(name);
    if (std::ranges::count(kTableDirectoryNames, path.begin()->string()) > 0 &&
        !path.filename().string().starts_with('.'))
      throw_mismatch(name, "is not in the manifest");
  }
}

void check_file_hash(ExportStore& store, const Json& file) {
  const std::string name = file.at("path");
  const uint64_t size = file.at("size");
  Sha256 hash;
  for (uint64_t offset = 0; offset < size; offset += kReadBytes)
    hash.append(store.read_file(name, offset, std::min(kReadBytes, size - offset)));
  if (const std::string digest = hash.finish(); digest != file.at("sha256").get<std::string>()) {
    throw Error(ErrorCode::kCorrupt, "{}/{} has the SHA-256 {}; the manifest records {}",
                store.get_location(), name, digest, file.at("sha256").get<std::string>());
  }
}

Json check_export(const std::string& location, unsigned thread_count) {
  const std::unique_ptr<ExportStore> store = open_export_store(location);
  std::map<std::string, uint64_t> size_by_name;
  for (const VisibleFile& file : store->list_files()) size_by_name[file.name] = file.size;
  const Json manifest = read_manifest(*store, size_by_name);
  check_file_names(manifest, std::move(size_by_name), location);

  const Json& files = manifest.at("files");
  for (const Json& file : files) std::ignore = file.at("sha256").get<std::string>();
  std::atomic<size_t> next_index = 0;
  const auto check_files = [&] {
    const std::unique_ptr<ExportStore> own_store = open_export_store(location);
    for (size_t index = next_index++; index < files.size(); index = next_index++)
      check_file_hash(*own_store, files[index]);
  };
  std::vector<std::future<std::optional<Error>>> checks;
  while (checks.size() < std::min<size_t>(thread_count, files.size()))
    checks.push_back(std::async(std::launch::async, [&] { return catch_error(check_files); }));
  for (std::future<std::optional<Error>>& check : checks) {
    const std::optional<Error> error = check.get();
    if (!error) continue;
    next_index = files.size();
    throw Error(*error);
  }
  Json report = {{"verified", true}, {"file_count", files.size()}};
  for (const char* key : {"job", "job_id", "program_version", "partial", "finished_ranges"})
    report[key] = manifest.at(key);
  return report;
}

}  // namespace

Json verify_export(const std::string& location, unsigned thread_count) {
  try {
    return check_export(location, thread_count);
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kCorrupt, "{}/{} is malformed: {}", location, kExportManifestName, error.what());
  }
}

}  // namespace roundtrip
