#include "input/listing/path_expansion.h"

#include <arrow/util/utf8.h>

#include <algorithm>
#include <set>
#include <utility>
#include <variant>

#include "base/error.h"
#include "base/s3_uri.h"
#include "input/checks/delivery/delivery_check.h"
#include "input/checks/delivery/directory_check.h"
#include "input/checks/delivery/empty_files.h"
#include "input/files/glob_pattern.h"
#include "input/listing/input_limits.h"

namespace roundtrip {
namespace {

using arrow::fs::FileType;

std::string remove_trailing_slashes(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

void check_depth(const std::string& path, unsigned depth) {
  if (depth == kDirectoryDepthMax) {
    throw Error(ErrorCode::kInvalidInput, "{}: directories are nested more than {} deep", path, depth);
  }
}

[[noreturn]] void throw_dangling_link(const std::string& path) {
  if (std::error_code ignored; !std::filesystem::is_symlink(path, ignored))
    throw Error(ErrorCode::kUnavailable, "{}: the file was removed while the input was listed", path);
  throw Error(ErrorCode::kInvalidInput, "{}: the symbolic link has no target", path);
}

// A glob must not skip `missing_path` if it is missing because a link, such as one to a volume that is not
// mounted, has no target.
void check_no_dangling_link(const std::string& missing_path) {
  if (is_s3_uri(missing_path)) return;
  std::error_code ignored;
  for (std::filesystem::path path = missing_path; path.has_relative_path() && !exists(path, ignored);
       path = path.parent_path()) {
    if (is_symlink(path, ignored)) throw_dangling_link(path);
  }
}

std::string_view get_query_result_path(std::string_view metadata_path) {
  return metadata_path.substr(0, metadata_path.rfind('.'));
}

// Keeps `named_paths`, and the files that the manifest names.
void remove_query_metadata(const InputSpec& spec, const std::set<std::string>& named_paths,
                           std::map<std::string, ListedFile>& files) {
  std::set<std::string> stated_names;
  for (const ManifestEntry& entry : spec.manifest()) stated_names.insert(entry.name());
  std::erase_if(files, [&](const auto& entry) {
    const std::string& path = entry.first;
    return path.ends_with(kQueryMetadataSuffix) && !named_paths.contains(path) &&
           !stated_names.contains(get_file_name(path));
  });
}

struct SplitPattern {
  std::string pattern;
  size_t literal_size;  // of the prefix in which no character is special
};

// Unescapes the components of `pattern` that follow its first `literal_size` bytes and precede its first
// wildcard, so that their parent directories need not be listed.
SplitPattern unescape_prefix(const std::string& pattern, size_t literal_size) {
  std::string prefix = pattern.substr(0, literal_size);
  size_t begin = prefix.size();
  while (begin < pattern.size()) {
    const size_t end = std::min(pattern.find('/', begin), pattern.size());
    const std::optional<std::string> name = try_unescape_glob(pattern.substr(begin, end - begin));
    if (!name) break;
    prefix += *name + pattern.substr(end, 1);
    begin = std::min(end + 1, pattern.size());
  }
  return {prefix + pattern.substr(begin), prefix.size()};
}

// An existing path, or a glob.
using ResolvedPattern = std::variant<PathInfo, SplitPattern>;

// Collects the regular files that paths denote.
class PathExpander {
 public:
  PathExpander(InputFileSystem& file_system, const InputSpec& spec, DeliveryCheck& delivery_check,
               bool checks_directories, uint64_t coordinator_memory_bytes)
      : file_system_(file_system),
        delivery_check_(delivery_check),
        checks_directories_(checks_directories),
        directory_check_(file_system, spec),
        limit_check_(coordinator_memory_bytes) {}

  // A path that exists is never read as a glob, and neither are the first `literal_size` bytes.
  ResolvedPattern add_pattern(const std::string& pattern, size_t literal_size) {
    if (std::optional<PathInfo> info = try_add_literal_path(pattern)) return *std::move(info);
    SplitPattern unescaped = unescape_prefix(pattern, literal_size);
    if (unescaped.pattern != pattern) {
      if (std::optional<PathInfo> info = try_add_literal_path(unescaped.pattern)) return *std::move(info);
    }
    // As in a shell, a glob that ends with a slash matches only directories.
    if (unescaped.pattern.ends_with('/') && unescaped.literal_size < unescaped.pattern.size())
      unescaped.pattern += '*';
    delivery_check_.add_pattern(unescaped.pattern, unescaped.literal_size);
    return unescaped;
  }

  // For a path of --files-from, which is no glob and no directory. The result's type is NotFound if it is
  // absent.
  PathInfo add_listed_file(const std::string& path) {
    std::optional<PathInfo> info = try_add_literal_path(path);
    if (info && info->type == FileType::Directory)
      throw Error(ErrorCode::kInvalidInput, "{}: --files-from must list files, but this is a directory",
                  path);
    return info.value_or(PathInfo{FileType::NotFound, {}});
  }

  // Returns the number of files that `pattern` denotes. All patterns must have been added, since they decide
  // which entries of a directory are markers.
  size_t expand_pattern(const ResolvedPattern& pattern) {
    size_t file_count = 0;
    if (const auto* glob = std::get_if<SplitPattern>(&pattern)) {
      file_count = add_glob(remove_trailing_slashes(glob->pattern), glob->literal_size, 0);
    } else if (const auto& info = std::get<PathInfo>(pattern); info.type != FileType::NotFound) {
      file_count = add_path(info, 0);
    }
    add_named_metadata_paths(std::exchange(pattern_paths_, {}));
    return file_count;
  }

  // Each NAME.csv.metadata that a pattern selects without NAME.csv.
  const std::set<std::string>& get_named_metadata_paths() const { return named_metadata_paths_; }

  std::map<std::string, ListedFile> take_files() {
    limit_check_.check_memory();
    return std::move(files_);
  }

 private:
  void add_named_metadata_paths(std::vector<std::string_view> paths) {
    std::ranges::sort(paths);
    for (const std::string_view path : paths) {
      if (path.ends_with(kQueryMetadataSuffix) &&
          !std::ranges::binary_search(paths, get_query_result_path(path)))
        named_metadata_paths_.emplace(path);
    }
  }

  std::optional<PathInfo> try_add_literal_path(const std::string& pattern) {
    const std::string path = remove_trailing_slashes(pattern);
    PathInfo info = file_system_.get_info(is_s3_uri(path) && path != pattern ? path + "/" : path);
    info.file.set_path(path);
    if (info.type == FileType::NotFound) return std::nullopt;
    delivery_check_.add_pattern(path, path.size());
    return info;
  }

  // Checks the markers of `directory`, and returns them with the entries that satisfy `is_candidate`.
  std::vector<PathInfo> list_checked_entries(const std::string& directory,
                                             const EntryPredicate& is_candidate) {
    std::vector<PathInfo> entries = file_system_.list_directory(directory, [&](const PathInfo& entry) {
      return is_candidate(entry) || delivery_check_.examine_name(directory, get_file_name(entry.file.path()));
    });
    if (checks_directories_) directory_check_.check_entries(directory, entries);
    delivery_check_.add_entries(directory, entries);
    return entries;
  }

  // The first `literal_size` bytes of `pattern` are already expanded.
  size_t add_glob(const std::string& pattern, size_t literal_size, unsigned depth) {
    const size_t glob_index = pattern.find_first_of(kGlobCharacters, literal_size);
    if (glob_index == std::string::npos) {
      const PathInfo info = file_system_.get_info(pattern);
      if (info.type != FileType::NotFound) return add_path(info, 0);
      check_no_dangling_link(pattern);
      if (depth > 0) delivery_check_.add_directory(get_parent_path(pattern));
      return 0;
    }
    const size_t name_begin = pattern.rfind('/', glob_index) + 1;
    const size_t name_end = std::min(pattern.find('/', glob_index), pattern.size());
    const std::string directory = pattern.substr(0, name_begin);
    const std::string name_pattern = pattern.substr(name_begin, name_end - name_begin);
    if (!is_s3_uri(directory) && file_system_.get_info(directory).type != FileType::Directory) {
      check_no_dangling_link(directory);
      return 0;
    }

    const bool is_recursive = name_pattern == "**";
    if (!is_recursive && name_pattern.find("**") != std::string::npos) {
      throw Error(ErrorCode::kInvalidInput, "{}: ** must be a whole path component, as in DIRECTORY/**/*.csv",
                  pattern);
    }
    check_depth(directory, depth);
    const std::string directory_path = directory == "/" ? directory : pattern.substr(0, name_begin - 1);
    const std::vector<PathInfo> entries = list_checked_entries(directory_path, [&](const PathInfo& entry) {
      const std::string name = get_file_name(entry.file.path());
      // A temporary name that starts with a point may have any text around the final name.
      if ((name_end == pattern.size() || entry.type == FileType::Directory) && is_hidden_name(name) &&
          !is_hidden_name(name_pattern) &&
          matches_glob(name.starts_with('.') ? '*' + name_pattern + '*' : name_pattern, name))
        delivery_check_.add_skipped_entry(entry);
      return name == name_pattern ||
             ((name_end == pattern.size() || entry.type != FileType::File) &&
              (!is_hidden_name(name) || is_hidden_name(name_pattern)) && matches_glob(name_pattern, name));
    });
    size_t file_count = 0;
    if (is_recursive && name_end < pattern.size()) {
      file_count += add_glob(directory + pattern.substr(name_end + 1), directory.size(), depth);
    }
    const std::string remaining_pattern = pattern.substr(is_recursive ? name_begin - 1 : name_end);
    // A name that exists is never read as a glob.
    const bool is_literal = std::ranges::any_of(
        entries, [&](const PathInfo& entry) { return get_file_name(entry.file.path()) == name_pattern; });
    for (const PathInfo& entry : entries) {
      const std::string name = get_file_name(entry.file.path());
      if (is_hidden_name(name) && !is_hidden_name(name_pattern)) continue;
      if (is_literal && name_pattern.find('*') == std::string::npos
              ? name != name_pattern
              : !matches_glob(name_pattern, name) && name != name_pattern)
        continue;
      if (name_end == pattern.size()) {
        file_count += add_path(entry, 0);
      } else if (entry.type == FileType::NotFound) {
        throw_dangling_link(entry.file.path());
      } else if (entry.type == FileType::Directory) {
        file_count += add_glob(entry.file.path() + remaining_pattern, entry.file.path().size(), depth + 1);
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
      if (checks_directories_) directory_check_.check_ancestors(path);
      auto entry = files_.find(path);
      if (entry == files_.end()) {
        limit_check_.add_path(path);
        if (!limit_check_.fits_memory()) return 1;
        entry = files_.emplace(path, info.file).first;
      }
      if (path.ends_with(".csv") || path.ends_with(kQueryMetadataSuffix))
        pattern_paths_.push_back(entry->first);
      return 1;
    }
    if (info.type == FileType::NotFound) throw_dangling_link(path);
    if (info.type != FileType::Directory) {
      throw Error(ErrorCode::kInvalidInput, "{}: not a regular file or a directory", path);
    }
    check_depth(path, depth);
    if (!is_s3_uri(path)) protected_path_check_.check_path(path);
    const auto is_visible = [](const PathInfo& entry) {
      return !is_hidden_name(get_file_name(entry.file.path()));
    };
    size_t file_count = 0;
    const auto examine_entry = [&](const PathInfo& entry) {
      if (!is_visible(entry)) delivery_check_.add_skipped_entry(entry);
      return is_visible(entry);
    };
    for (const PathInfo& entry : list_checked_entries(path, examine_entry)) {
      if (is_visible(entry)) file_count += add_path(entry, depth + 1);
    }
    return file_count;
  }

  InputFileSystem& file_system_;
  DeliveryCheck& delivery_check_;
  bool checks_directories_;
  DirectoryCheck directory_check_;
  InputLimitCheck limit_check_;
  ProtectedPathCheck protected_path_check_;
  std::map<std::string, ListedFile> files_;
  // The keys of `files_` that the current pattern selects and that may be a query's result or metadata.
  std::vector<std::string_view> pattern_paths_;
  std::set<std::string> named_metadata_paths_;
};

}  // namespace

std::map<std::string, ListedFile> expand_input_paths(InputFileSystem& file_system, const InputSpec& spec,
                                                     const std::filesystem::path& base_directory,
                                                     bool accepts_unfinished_delivery,
                                                     uint64_t coordinator_memory_bytes) {
  arrow::util::InitializeUTF8();
  DeliveryCheck delivery_check(file_system, spec);
  PathExpander expander(file_system, spec, delivery_check, !accepts_unfinished_delivery,
                        coordinator_memory_bytes);
  const auto get_pattern = [&](const std::string& path) {
    return is_s3_uri(path) ? path : std::filesystem::absolute(base_directory / path).string();
  };
  std::vector<ResolvedPattern> patterns;
  for (const std::string& path : spec.paths()) {
    const std::string pattern = get_pattern(path);
    patterns.push_back(spec.files_from() ? expander.add_listed_file(pattern)
                                         : expander.add_pattern(pattern, pattern.size() - path.size()));
  }
  std::string problem;
  for (int index = 0; index < spec.paths_size(); ++index) {
    const std::string& path = spec.paths(index);
    if (expander.expand_pattern(patterns[index]) == 0 && !spec.node_local() && problem.empty()) {
      problem = fmt::format("{}: {}", path,
                            file_system.get_info(get_pattern(path)).type == FileType::Directory
                                ? "the directory contains no input file"
                                : "no such file or directory");
    }
  }
  std::map<std::string, ListedFile> files = expander.take_files();
  remove_query_metadata(spec, expander.get_named_metadata_paths(), files);
  if (!problem.empty())
    throw Error(files.empty() ? ErrorCode::kNotFound : ErrorCode::kInvalidInput, "{}", problem);
  // It also removes the files in transit that the frozen input lacks.
  try {
    delivery_check.check_files(files);
  } catch (const Error&) {
    if (!accepts_unfinished_delivery) throw;
  }
  mark_empty_files(file_system, spec, delivery_check, files);
  return files;
}

}  // namespace roundtrip
