#include "ingest/listing.h"

#include <arrow/util/utf8.h>
#include <fnmatch.h>
#include <xxhash.h>

#include <set>

#include "base/bytes.h"
#include "base/hash.h"
#include "ingest/input_file.h"

namespace roundtrip {
namespace {

using arrow::fs::FileType;

constexpr unsigned kDirectoryDepthMax = 32;
constexpr uint64_t kSampleBytes = 16 << 10;  // at each end of a file
constexpr uint64_t kHashReadBytes = 1 << 20;
constexpr const char* kGlobCharacters = "*?[";

std::string get_file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

bool is_hidden_name(std::string_view name) { return name.starts_with('.') || name.starts_with('_'); }

[[noreturn]] void throw_dangling_link(const std::string& path) {
  throw Error(ErrorCode::kInvalidInput, "{}: the symbolic link has no target", path);
}

// A glob must not skip `missing_path` if it is missing because a link, such as one to a volume that is not
// mounted, has no target.
void check_no_dangling_link(const std::string& missing_path) {
  if (is_s3_path(missing_path)) return;
  std::error_code ignored;
  for (std::filesystem::path path = missing_path; path.has_relative_path() && !exists(path, ignored);
       path = path.parent_path()) {
    if (is_symlink(path, ignored)) throw_dangling_link(path);
  }
}

// Collects the regular files that paths denote.
class PathExpander {
 public:
  explicit PathExpander(InputFileSystem& file_system) : file_system_(file_system) {}

  // Returns the number of files that `pattern` denotes. A path that exists is never read as a glob.
  size_t add_pattern(const std::string& pattern) {
    const PathInfo info = file_system_.get_info(pattern);
    return info.type != FileType::NotFound ? add_path(info, 0) : add_glob(pattern, 0);
  }

  std::map<std::string, ListedFile>& get_files() { return files_; }

 private:
  // The first `literal_size` bytes of `pattern` are already expanded.
  size_t add_glob(const std::string& pattern, size_t literal_size) {
    const size_t glob_index = pattern.find_first_of(kGlobCharacters, literal_size);
    if (glob_index == std::string::npos) {
      const PathInfo info = file_system_.get_info(pattern);
      if (info.type != FileType::NotFound) return add_path(info, 0);
      check_no_dangling_link(pattern);
      return 0;
    }
    const size_t name_begin = pattern.rfind('/', glob_index) + 1;
    const size_t name_end = std::min(pattern.find('/', glob_index), pattern.size());
    const std::string directory = pattern.substr(0, name_begin);
    const std::string name_pattern = pattern.substr(name_begin, name_end - name_begin);
    if (file_system_.get_info(directory).type != FileType::Directory) {
      check_no_dangling_link(directory);
      return 0;
    }

    size_t file_count = 0;
    for (const PathInfo& entry : file_system_.list_directory(directory)) {
      const std::string name = get_file_name(entry.file.path());
      if (is_hidden_name(name) && !is_hidden_name(name_pattern)) continue;
      if (name != name_pattern && fnmatch(name_pattern.c_str(), name.c_str(), 0) != 0) continue;
      if (name_end == pattern.size()) {
        file_count += add_path(entry, 0);
      } else if (entry.type == FileType::NotFound) {
        throw_dangling_link(entry.file.path());
      } else if (entry.type == FileType::Directory) {
        file_count += add_glob(entry.file.path() + pattern.substr(name_end), entry.file.path().size());
      }
    }
    return file_count;
  }

  size_t add_path(const PathInfo& info, unsigned depth) {
    const std::string& path = info.file.path();
    if (info.type == FileType::File) {
      if (!arrow::util::ValidateUTF8(path)) {
        throw Error(ErrorCode::kInvalidInput, "{:?}: the path is not valid UTF-8", path);
      }
      files_.emplace(path, info.file);
      return 1;
    }
    if (info.type == FileType::NotFound) throw_dangling_link(path);
    if (info.type != FileType::Directory) {
      throw Error(ErrorCode::kInvalidInput, "{}: not a regular file or a directory", path);
    }
    if (depth == kDirectoryDepthMax) {
      throw Error(ErrorCode::kInvalidInput, "{}: directories are nested more than {} deep", path, depth);
    }
    size_t file_count = 0;
    for (const PathInfo& entry : file_system_.list_directory(path)) {
      if (!is_hidden_name(get_file_name(entry.file.path()))) file_count += add_path(entry, depth + 1);
    }
    return file_count;
  }

  InputFileSystem& file_system_;
  std::map<std::string, ListedFile> files_;
};

// Returns the XXH3-128 of the byte ranges, each a pair of begin and end.
XXH128_hash_t hash_ranges(arrow::io::RandomAccessFile& file, const std::string& path,
                          std::initializer_list<std::pair<uint64_t, uint64_t>> ranges) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_128bits_reset(state.get());
  Buffer block;
  for (const auto& [begin, end] : ranges) {
    for (uint64_t offset = begin; offset < end; offset += kHashReadBytes) {
      block.resize(std::min(kHashReadBytes, end - offset));
      const size_t size = get_read_result(file.ReadAt(offset, block.size(), block.data()), path);
      XXH3_128bits_update(state.get(), block.data(), size);
    }
  }
  return XXH3_128bits_digest(state.get());
}

void add_hashes(InputFileSystem& file_system, ListedFile& listed, bool is_content_hash_required) {
  const auto file = file_system.open_file(listed);
  const uint64_t size = listed.size();
  const uint64_t sample_bytes = std::min(size, kSampleBytes);
  listed.set_sample_hash(
      hash_ranges(*file, listed.path(), {{0, sample_bytes}, {size - sample_bytes, size}}).low64);
  if (is_content_hash_required || size <= 2 * kSampleBytes) {
    const XXH128_hash_t hash = hash_ranges(*file, listed.path(), {{0, size}});
    listed.set_content_hash(&hash, sizeof(hash));
  }
}

}  // namespace

InputListing list_input(const ListInputRequest& request, const std::filesystem::path& base_directory) {
  arrow::util::InitializeUTF8();
  const InputSpec& spec = request.spec();
  InputFileSystem file_system;
  PathExpander expander(file_system);
  for (const std::string& path : spec.paths()) {
    std::string pattern = is_s3_path(path) ? path : std::filesystem::absolute(base_directory / path).string();
    while (pattern.size() > 1 && pattern.ends_with('/')) pattern.pop_back();
    if (expander.add_pattern(pattern) == 0 && !spec.node_local()) {
      throw Error(ErrorCode::kInvalidInput, "{}: {}", path,
                  file_system.get_info(pattern).type == FileType::Directory
                      ? "the directory contains no input file"
                      : "no such file or directory");
    }
  }

  const std::set<std::string> hash_paths(request.hash_paths().begin(), request.hash_paths().end());
  std::set<std::filesystem::path> canonical_paths;
  InputListing listing;
  for (auto& [path, file] : expander.get_files()) {
    std::error_code error;
    const auto canonical_path = std::filesystem::canonical(path, error);
    if (!error && !canonical_paths.insert(canonical_path).second) continue;
    if (spec.node_local()) add_hashes(file_system, file, hash_paths.contains(path));
    *listing.add_files() = std::move(file);
  }
  return listing;
}

void check_listed_files(const CheckInputRequest& request) {
  InputFileSystem file_system;
  for (const ListedFile& file : request.files()) {
    PathInfo current{};
    try {
      current = file_system.get_info(file.path());
    } catch (const Error& error) {
      throw Error(ErrorCode::kUnavailable, "{}", error.what());
    }
    if (current.type != FileType::File || (request.node_local() && current.file.size() <= file.size()))
      continue;
    check_same_version(file, current.file);
  }
}

}  // namespace roundtrip
