#include "input/checks/delivery/delivery_check.h"

#include <zstd.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <ranges>
#include <regex>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/s3_uri.h"
#include "input/checks/check_table.h"
#include "input/checks/delivery/delivery_markers.h"
#include "input/checks/delivery/directory_check.h"
#include "input/checks/delivery/marker_names.h"
#include "input/checks/delivery/part_checksums.h"
#include "input/checks/delivery/part_names.h"
#include "input/files/file_format.h"
#include "input/files/glob_pattern.h"
#include "input/files/input_stream.h"
#include "input/hive/directory_columns.h"
#include "input/hive/partition_path.h"
#include "input/schema/row_reader.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

using arrow::fs::FileType;

// Browsers, download managers, SFTP clients and cloud tools append these until a file is complete.
constexpr std::string_view kTransitSuffixes[] = {
    ".part",       ".partial",     ".filepart",  ".crdownload",      ".download",
    ".opdownload", ".downloading", ".uploading", ".inprogress",      ".in-progress",
    ".incomplete", ".aria2",       "_.gstmp",    "._copying_",       ".tmp",
    ".temp",       ".!sync",       ".!qb",       ".lftp-pget-status"};

bool is_alphanumeric(char character) {
  return is_digit(character) || ((character | ' ') >= 'a' && (character | ' ') <= 'z');
}

// Removes the eight hexadecimal digits that the AWS command line and rclone append, as in "day.csv.6eF5b5dA".
bool try_remove_random_suffix(std::string& name) {
  constexpr size_t kSuffixBytes = 9;
  const size_t index = name.find_last_not_of("0123456789abcdefABCDEF");
  if (index == name.npos || index + kSuffixBytes != name.size() || name[index] != '.') return false;
  // Without an extension, a suffix in one letter case counts only after a part name of Hive or Hadoop.
  const bool is_part_name =
      name.starts_with("part-") ||
      (index > 0 && name.find_first_not_of("0123456789_") == index && name.find('_') < index);
  if (name.find('.') == index && !is_part_name &&
      (index == 0 || name.find_first_of("abcdef", index) == name.npos ||
       name.find_first_of("ABCDEF", index) == name.npos))
    return false;
  name.erase(index);
  return true;
}

// For the names of AzCopy, Syncthing, ProFTPD, Nextcloud and MinIO's clients, which have more than a suffix.
std::optional<std::string> find_embedded_final_name(const std::string& name) {
  const bool has_affix = name.starts_with(".azDownload-") || name.starts_with(".in.") ||
                         name.find("syncthing") == 1 || name.find(".~") != name.npos ||
                         name.ends_with(".minio");
  if (!has_affix) return std::nullopt;
  static const std::regex pattern(
      R"(\.azDownload-[-0-9a-fA-F]{36}-(.+)|[.~]syncthing[.~](.+)\.tmp|\.in\.(.+)\.|\.(.+)\.~[0-9a-f]+|)"
      R"((.+?)(?:\.[0-9a-f]{32}(?:-\d+)?)?\.part\.minio)");
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  return std::ranges::find_if(match | std::views::drop(1), &std::ssub_match::matched)->str();
}

// As in "day.csv.6ef5b5da". A random suffix is in one letter case by chance, and a hash always.
bool has_hash_suffix(std::string name) {
  const std::string suffix = name.substr(name.rfind('.') + 1);
  return try_remove_random_suffix(name) &&
         (suffix.find_first_of("abcdef") == suffix.npos) != (suffix.find_first_of("ABCDEF") == suffix.npos);
}

// Whether the eight characters after the last point are a date or a serial number, as in "day.csv.20260105"
// and "BANK.SEPA.D2026005". In a name with a lower-case letter, digits after letters must start like a year
// or padding.
bool has_numbered_suffix(std::string_view name) {
  constexpr size_t kLetterCountMax = 4;
  const std::string_view suffix = name.substr(name.rfind('.') + 1);
  const size_t letter_count =
      std::max(suffix.find_first_not_of("abcdef"), suffix.find_first_not_of("ABCDEF"));
  if (letter_count > kLetterCountMax || !try_parse_unsigned(suffix.substr(letter_count))) return false;
  return letter_count == 0 || suffix[letter_count] == '0' || suffix[letter_count] == '2' ||
         std::ranges::none_of(name, [](char character) { return character >= 'a' && character <= 'z'; });
}

// The final name, if the suffix of `name` is a number that could be a serial number as well as random.
std::optional<std::string> find_name_before_number(const std::string& name) {
  std::string final_name = name;
  if (name.starts_with('.') || !try_remove_random_suffix(final_name) || !has_numbered_suffix(name))
    return std::nullopt;
  return final_name;
}

// The extension of `name` without its digits, which may count the files of one series.
std::string get_extension_key(const std::string& name) {
  std::string extension = std::filesystem::path(name).extension();
  std::erase_if(extension, is_digit);
  return extension;
}

// Whether the number at the end of `name` is padded with zeros, or has the form of a date or a time of day.
bool ends_with_date_or_counter(const std::string& name) {
  static const std::regex pattern(fmt::format(
      R"([a-fA-F]*(00\d+|0\d{{3,4}}|{year}({month}({day})?|[0-3]\d\d)?|({day}{month}|{month}{day})({year}|[23]\d)|)"
      R"([23]\d{month}({day}(\d\d?)?)?|[23]\d[0-3]\d\d|{month}{day}{hour}[0-5]\d|{hour}[0-5]\d00))",
      fmt::arg("year", R"((19|20)\d\d)"), fmt::arg("month", "(0[1-9]|1[0-2])"),
      fmt::arg("day", R"((0[1-9]|[12]\d|3[01]))"), fmt::arg("hour", R"(([01]\d|2[0-3]))")));
  return std::regex_match(name.substr(name.rfind('.') + 1), pattern);
}

// The extensions, such as ".csv", of which several files have a hash suffix and none has its final name.
std::set<std::string> list_hashed_extensions(const std::map<std::string, ListedFile>& files) {
  std::map<std::string, size_t> counts;
  for (const auto& [path, file] : files) {
    if (std::string name = get_file_name(path); try_remove_random_suffix(name))
      ++counts[std::filesystem::path(name).extension()];
  }
  if (counts.empty()) return {};
  for (const auto& [path, file] : files) counts.erase(std::filesystem::path(path).extension());
  std::set<std::string> extensions;
  for (const auto& [extension, count] : counts) {
    if (count > 1) extensions.insert(extension);
  }
  return extensions;
}

// Whether the first of `files` that has rows may state their times itself. Absent if none has rows.
std::optional<bool> find_time_column(InputFileSystem& file_system, InputSpec spec, auto files) {
  spec.set_has_partition_time(true);
  for (const auto& [path, file] : files) {
    if (file.size() == 0 || find_final_name(get_file_name(path)) || !select_partition(spec, path)) continue;
    InputSplit split;
    *split.mutable_file() = file;
    split.set_end(file.size());
    try {
      const auto reader = open_split_reader(file_system, spec, split);
      const RowBatch* batch = reader->read_batch();
      if (batch != nullptr && batch->skipped_rows.count > 0) return true;
      if (batch == nullptr || batch->size == 0) continue;
      return batch->columns[kTimeColumn].has_times() ||
             std::ranges::count(batch->evidence_columns, kTimeColumn, &EvidenceColumn::role) > 0;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      return true;
    }
  }
  return std::nullopt;
}

PartSignature compute_part_signature(InputFileSystem& file_system, const ListedFile& file) {
  const uint64_t last_offset =
      file.size() == 0 ? 0 : (file.size() - 1) / kChecksumChunkBytes * kChecksumChunkBytes;
  return {compute_checksum_file_size(file), compute_crc32(read_chunk(file_system, file, 0)),
          compute_crc32(read_chunk(file_system, file, last_offset))};
}

// gzip stores the content size modulo 2^32, so chunk counts are compared modulo this.
constexpr uint64_t kChunkCountModulus = (uint64_t{1} << 32) / kChecksumChunkBytes;

uint64_t get_wrapped_chunk_count(uint64_t checksum_file_size) {
  return (checksum_file_size - kChecksumHeaderBytes) / sizeof(uint32_t) % kChunkCountModulus;
}

// By the content size in the gzip trailer or the zstd header, or kChunkCountModulus if there is none. Several
// streams or padding make it wrong, so it never proves a mismatch.
uint64_t read_wrapped_chunk_count(InputFileSystem& file_system, const ListedFile& file) {
  const bool is_gzip = get_file_format(file.path()) == FileFormat::kGzipText;
  if (file.size() < sizeof(uint32_t)) return kChunkCountModulus;
  const std::string bytes = read_chunk(file_system, file, is_gzip ? file.size() - sizeof(uint32_t) : 0);
  if (bytes.size() < sizeof(uint32_t)) return kChunkCountModulus;
  const uint64_t size = is_gzip ? boost::endian::load_little_u32(as_bytes(bytes).data())
                                : ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size == ZSTD_CONTENTSIZE_UNKNOWN || size == ZSTD_CONTENTSIZE_ERROR) return kChunkCountModulus;
  return get_wrapped_chunk_count(compute_checksum_file_size(size, kChecksumChunkBytes));
}

// Computes the signatures of compressed files. A listing has one thread, so the decompressed bytes are
// limited.
class CompressedSignatureReader {
 public:
  explicit CompressedSignatureReader(InputFileSystem& file_system) : file_system_(file_system) {}

  // `has_expected_chunk_count` is by read_wrapped_chunk_count. The result is absent if a limit is reached, or
  // if `file` cannot be decompressed, which its reader reports.
  std::optional<PartSummary> try_summarize_part(const ListedFile& file, uint64_t checksum_file_size,
                                                bool has_expected_chunk_count,
                                                uint64_t chunk_bytes = kChecksumChunkBytes) {
    const uint64_t expected_bytes = checksum_file_size / sizeof(uint32_t) * chunk_bytes;
    if (has_expected_chunk_count ? matching_size_bytes_ + expected_bytes > kMatchingSizeBytesMax
                                 : other_size_bytes_ >= kOtherSizeBytesMax)
      return std::nullopt;
    uint64_t& total_bytes = has_expected_chunk_count ? matching_size_bytes_ : other_size_bytes_;
    PartSummary summary(chunk_bytes);
    try {
      InputStream stream(file_system_.open_file(file), file.path(), 0, file.size(),
                         &file_system_.get_reader_budget());
      for (bool has_more = true; has_more;) {
        file_system_.report_access(file.path());
        block_.resize(0);
        has_more = stream.try_append(block_, kComparedChunkBytesMax / chunk_bytes * chunk_bytes);
        summary.append_content(as_text(block_));
        total_bytes += block_.size();
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      return std::nullopt;
    }
    return summary;
  }

 private:
  // For the files that state the expected chunk count, and so can be truncated only within the last chunk.
  static constexpr uint64_t kMatchingSizeBytesMax = 64 << 20;
  // For the others. The last file may exceed it, so that a truncated part of any size is detected.
  static constexpr uint64_t kOtherSizeBytesMax = 256 << 20;

  InputFileSystem& file_system_;
  Buffer block_;
  uint64_t matching_size_bytes_ = 0;
  uint64_t other_size_bytes_ = 0;
};

enum class ChecksumVerdict : uint8_t { kAccepted, kMismatch, kDeferred };

// Compares a compressed `part` with the checksum file of `plain_path`.
ChecksumVerdict compare_decompressed_part(InputFileSystem& file_system, CompressedSignatureReader& reader,
                                          const ListedFile& part, const std::string& plain_path,
                                          const ListedFile& checksum_file) {
  const bool has_expected_chunk_count =
      read_wrapped_chunk_count(file_system, part) == get_wrapped_chunk_count(checksum_file.size());
  if (has_expected_chunk_count && is_s3_uri(part.path())) return ChecksumVerdict::kDeferred;
  // If either exists, `checksum_file` is not that of `part`.
  for (const std::string& path : {plain_path, get_checksum_path(part.path())}) {
    if (file_system.get_info(path).type != FileType::NotFound) return ChecksumVerdict::kAccepted;
  }
  const std::optional<uint64_t> chunk_bytes = try_read_chunk_size(file_system, checksum_file);
  if (!chunk_bytes) return ChecksumVerdict::kAccepted;
  const auto summary =
      reader.try_summarize_part(part, checksum_file.size(), has_expected_chunk_count, *chunk_bytes);
  if (!summary) return ChecksumVerdict::kDeferred;
  return summary->matches_compressed_part(file_system, part, checksum_file) ? ChecksumVerdict::kAccepted
                                                                            : ChecksumVerdict::kMismatch;
}

// Whether `files` has the part at `path` after gzip, gunzip or their like.
bool has_recompressed_file(const std::map<std::string, ListedFile>& files, const std::string& path) {
  const auto is_compressed = [](const std::string& other) {
    return is_compressed_text(get_file_format(other));
  };
  const std::string plain_path = is_compressed(path) ? path.substr(0, path.rfind('.')) : path;
  const auto next = files.lower_bound(plain_path + '.');
  return files.contains(plain_path) ||
         (next != files.end() && next->first.starts_with(plain_path + '.') && is_compressed(next->first));
}

std::vector<std::string> split_path(const std::string& path) {
  std::vector<std::string> components;
  boost::split(components, path, [](char character) { return character == '/'; });
  std::erase(components, "");
  return components;
}

// Appends `name` without the characters that hide it.
std::string append_visible_name(const std::string& directory, const std::string& name) {
  return directory + '/' + name.substr(std::min(name.find_first_not_of("._"), name.size()));
}

// A pattern that ends at a directory selects the files below it.
bool matches_components(std::span<const std::string> pattern, std::span<const std::string> path) {
  if (pattern.empty()) return std::ranges::none_of(path, is_hidden_name);
  if (path.empty()) return false;
  const bool is_visible = !is_hidden_name(path[0]) || is_hidden_name(pattern[0]);
  if (pattern[0] == "**")
    return matches_components(pattern.subspan(1), path) ||
           (is_visible && matches_components(pattern, path.subspan(1)));
  return is_visible && (pattern[0] == path[0] || matches_glob(pattern[0], path[0])) &&
         matches_components(pattern.subspan(1), path.subspan(1));
}

// The directory of `path`, and those up to the root of a table that has KEY=VALUE directories.
std::vector<std::string> list_output_directories(const std::string& path) {
  std::vector<std::string> directories;
  for (std::string directory = get_parent_path(path); !directory.empty();
       directory = get_parent_path(directory)) {
    directories.push_back(directory);
    if (get_file_name(directory).find('=') == std::string::npos) break;
  }
  return directories;
}

// Dask names its complete parts 0.part, 1.part and so on. A longer number may be the date of a download.
bool is_dask_name(std::string_view name, std::string_view digits = "0123456789") {
  constexpr size_t kDigitCountMax = 5;
  const size_t digit_count = name.find_first_not_of(digits);
  return digit_count > 0 && digit_count <= kDigitCountMax && name.substr(digit_count) == ".part";
}

// Any other name that starts with a digit may be a finished download of the same series. With
// `is_partial_listing`, part 0 may be on another node, which describe_unfinished_part checks.
bool has_dask_parts(const std::string& directory, const std::map<std::string, PathInfo>& markers,
                    const std::map<std::string, ListedFile>& files, bool is_partial_listing) {
  return (is_partial_listing ||
          std::ranges::any_of(markers, [](const auto& entry) { return is_dask_name(entry.first, "0"); })) &&
         std::all_of(files.lower_bound(directory + "/0"), files.lower_bound(directory + "/:"),
                     [](const auto& entry) { return is_dask_name(get_file_name(entry.first)); });
}

std::string format_file_in_transit(std::string_view path, std::string_view final_name) {
  return format_check_failure(InputCheck::kFileInTransit,
                              fmt::format("{}: the name shows that {} is still being written, or that its "
                                          "transfer has failed; let it finish, "
                                          "or remove it if it is a leftover",
                                          path, final_name));
}

}  // namespace

std::string describe_unfinished_part(const std::map<std::string, InputListing>& listings,
                                     const std::map<std::string, std::string>& data_directories) {
  struct Part {
    std::string_view node;
    const ListedFile* file;
  };
  struct NumberedFiles {
    std::map<size_t, std::vector<Part>> parts_by_index;
    std::set<std::string_view> first_part_nodes;
    bool has_other_name = false;  // such as "1" or "01.csv"
  };
  std::map<std::string_view, NumberedFiles> directories;  // by the path relative to the data directory
  for (const auto& [node, listing] : listings) {
    const std::string prefix = std::filesystem::path(data_directories.at(node)) / "";
    for (const ListedFile& file : listing.files()) {
      std::string_view path = file.path();
      if (path.starts_with(prefix)) path.remove_prefix(prefix.size());
      const std::string_view name = path.substr(path.rfind('/') + 1);
      if (!has_digit(name.substr(0, 1))) continue;
      NumberedFiles& files = directories[path.substr(0, path.size() - name.size())];
      if (is_dask_name(name)) {
        files.parts_by_index[std::stoul(std::string(name))].push_back({node, &file});
        if (is_dask_name(name, "0")) files.first_part_nodes.insert(node);
      } else {
        files.has_other_name |= is_dask_name(fmt::format("{}.part", name.substr(0, name.find('.'))));
      }
    }
  }
  for (const NumberedFiles& files : std::views::values(directories)) {
    size_t expected_index = 0;
    for (const auto& [index, parts] : files.parts_by_index) {
      // A part on a node without part 0 needs every lower index, and no part of its index with another size.
      const bool is_in_sequence =
          index == expected_index && std::ranges::all_of(parts, [&](const Part& part) {
            return part.file->size() == parts.front().file->size();
          });
      ++expected_index;
      for (const auto& [node, file] : parts) {
        if (!files.has_other_name && (is_in_sequence || files.first_part_nodes.contains(node))) continue;
        return format_file_in_transit(fmt::format("{} on node {}", file->path(), node),
                                      std::filesystem::path(file->path()).stem().native());
      }
    }
  }
  return "";
}

// The selected files to which parts may have been renamed or moved. Each stands for at most one part.
class DeliveryCheck::RenamedParts {
 public:
  RenamedParts(const DeliveryCheck& delivery, Files& files)
      : delivery_(delivery), file_system_(delivery.file_system_), files_(files) {}

  bool try_match_part(const PartSignature& signature) {
    while (!signatures_.extract(signature)) {
      const auto entry = get_unread_files().extract(signature.checksum_file_size);
      if (!entry) return false;
      if (!delivery_.has_checksum_file(entry.mapped()->path()))
        signatures_.insert(compute_part_signature(file_system_, *entry.mapped()));
    }
    matched_signatures_.insert(signature);
    return true;
  }

  // For a part that was also compressed. Its size is then unknown, so only its own directory counts.
  // With `is_moved`, `directory` is another one, where a read task would not find the checksum file.
  bool try_match_compressed_part(const std::string& directory, const PartSignature& signature,
                                 bool is_moved = false) {
    CandidateGroup* group = find_group(directory, signature);
    if (group == nullptr || group->unmatched_count == 0 ||
        !may_have_complete_part(*group, signature, is_moved))
      return false;
    --group->unmatched_count;
    matched_signatures_.insert(signature);
    return true;
  }

  // Whether a selected text file of `directory` has no checksum file under its own name.
  bool has_candidate(const std::string& directory) {
    const auto [entry, is_new] = directories_.try_emplace(directory);
    for (auto file = files_.lower_bound(directory + '/');
         is_new && file != files_.end() && file->first.starts_with(directory + '/'); ++file) {
      if (get_parent_path(file->first) == directory && is_candidate(file->second))
        entry->second.ungrouped_files.push_back(&file->second);
    }
    return !entry->second.ungrouped_files.empty() || !entry->second.groups.empty();
  }

  bool has_first_chunk(const std::string& directory, const PartSignature& signature) {
    return find_group(directory, signature) != nullptr;
  }

  // Those in which a candidate has the first chunk of `signature`. Reads the first chunk of every candidate.
  std::vector<std::string> list_directories(const PartSignature& signature) {
    if (!directories_by_checksum_) {
      directories_by_checksum_.emplace();
      for (const std::string& directory : std::views::keys(delivery_.markers_)) {
        find_group(directory, signature);
        for (const uint32_t checksum : std::views::keys(directories_.at(directory).groups))
          (*directories_by_checksum_)[checksum].push_back(directory);
      }
    }
    return (*directories_by_checksum_)[signature.first_checksum];
  }

  // A file of `directory` that has only the start of the part of `checksum_file`, or null. Call it after all
  // matches.
  const ListedFile* find_truncated_part(const std::string& directory, const ListedFile& checksum_file,
                                        const PartSignature& signature) {
    CandidateGroup* group = find_group(directory, signature);
    if (group == nullptr) return nullptr;
    for (const ListedFile* file : std::exchange(group->plain_files, {})) {
      const PartSummary summary(file_system_, *file);
      if (!matched_signatures_.contains(summary.compute_signature())) add_summary(*group, *file, summary);
    }
    std::erase_if(group->summaries,
                  [&](const auto& entry) { return matched_signatures_.contains(entry.first); });
    for (const auto& [file, summary] : std::views::values(group->summaries)) {
      if (summary.is_prefix_of_part(file_system_, checksum_file) &&
          !is_continued_by_next_files(*file, summary, checksum_file))
        return file;
    }
    return nullptr;
  }

 private:
  // The candidates of one directory that have the same first chunk.
  struct CandidateGroup {
    std::vector<const ListedFile*> plain_files;
    std::multimap<uint64_t, ListedFile*> compressed_files;  // without a summary, by read_wrapped_chunk_count
    size_t unmatched_count = 0;                             // of all its compressed files
    bool has_deferred_check = false;
    std::map<PartSignature, std::pair<const ListedFile*, PartSummary>> summaries;
    std::set<PartSignature> complete_signatures;  // in place of their summaries
  };
  struct DirectoryCandidates {
    std::vector<ListedFile*> ungrouped_files;
    std::map<uint32_t, CandidateGroup> groups;  // by the CRC-32 of the first chunk
  };

  static void add_summary(CandidateGroup& group, const ListedFile& file, const PartSummary& summary) {
    group.summaries.try_emplace(summary.compute_signature(), &file, summary);
  }

  std::multimap<uint64_t, const ListedFile*>& get_unread_files() {
    if (!unread_files_) {
      unread_files_.emplace();
      for (const auto& [path, file] : files_) unread_files_->emplace(compute_checksum_file_size(file), &file);
    }
    return *unread_files_;
  }

  // Parts of one table may start alike, so a file with a checksum file of its own is no candidate. A
  // truncated Parquet file lacks its footer.
  bool is_candidate(const ListedFile& file) const {
    const std::string& path = file.path();
    const FileFormat format = get_file_format(path);
    return file.size() > 0 && format != FileFormat::kParquet && !delivery_.has_checksum_file(path) &&
           !(is_compressed_text(format) && delivery_.has_checksum_file(path.substr(0, path.rfind('.'))));
  }

  // After decompression. Empty if `file` is invalid, which its reader reports.
  std::string read_first_chunk(const ListedFile& file, uint64_t size = kChecksumChunkBytes) {
    try {
      if (!is_compressed_text(get_file_format(file.path()))) return read_chunk(file_system_, file, 0, size);
      Buffer chunk;
      InputStream(file_system_.open_file(file), file.path(), 0, file.size()).try_append(chunk, size);
      return std::string(as_text(chunk));
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kInvalidInput) throw;
      return "";
    }
  }

  // The start of the files that follow `file`, in the order in which `split` names its output, each without
  // a leading `header`. With `requires_equal_size`, "chunk-2" and not "chunk-10" follows "chunk-1".
  std::string read_next_files(const ListedFile& file, std::string_view header, bool requires_equal_size) {
    std::string bytes;
    for (auto next = files_.upper_bound(file.path());
         next != files_.end() && bytes.size() < kChecksumChunkBytes; ++next) {
      if (requires_equal_size && next->first.size() != file.path().size()) continue;
      const std::string start = read_first_chunk(next->second, header.size() + kChecksumChunkBytes);
      bytes += start.substr(start.starts_with(header) ? header.size() : 0);
    }
    return bytes;
  }

  // Whether `file`, which has `summary`, is the first of several into which a part was split.
  bool is_continued_by_next_files(const ListedFile& file, const PartSummary& summary,
                                  const ListedFile& checksum_file) {
    const auto is_continued = [&](std::string_view header) {
      return summary.is_continued_by(file_system_, checksum_file, read_next_files(file, header, false)) ||
             summary.is_continued_by(file_system_, checksum_file, read_next_files(file, header, true));
    };
    const std::string start = read_first_chunk(file, kHeaderBytesMax);
    return is_continued("") || is_continued(start.substr(0, start.find('\n') + 1));
  }

  CandidateGroup* find_group(const std::string& directory, const PartSignature& signature) {
    if (!has_candidate(directory)) return nullptr;
    auto& [ungrouped_files, groups] = directories_.at(directory);
    for (ListedFile* file : std::exchange(ungrouped_files, {})) {
      CandidateGroup& group = groups[compute_crc32(read_first_chunk(*file))];
      if (is_compressed_text(get_file_format(file->path()))) {
        group.compressed_files.emplace(read_wrapped_chunk_count(file_system_, *file), file);
        ++group.unmatched_count;
      } else {
        group.plain_files.push_back(file);
      }
    }
    const auto entry = groups.find(signature.first_checksum);
    return entry == groups.end() ? nullptr : &entry->second;
  }

  // False only if all compressed files of `group` are known to have other signatures.
  bool may_have_complete_part(CandidateGroup& group, const PartSignature& signature, bool is_moved) {
    auto& candidates = group.compressed_files;
    while (!group.complete_signatures.contains(signature) && group.summaries.erase(signature) == 0) {
      if (candidates.empty()) return group.has_deferred_check;
      const uint64_t chunk_count = get_wrapped_chunk_count(signature.checksum_file_size);
      const bool has_expected_chunk_count = candidates.contains(chunk_count);
      ListedFile& file =
          *candidates
               .extract(has_expected_chunk_count ? candidates.lower_bound(chunk_count) : candidates.begin())
               .mapped();
      // A new reader has no limit for its first file.
      const auto summary = is_moved
                               ? CompressedSignatureReader(file_system_).try_summarize_part(file, 0, false)
                               : signature_reader_.try_summarize_part(file, signature.checksum_file_size,
                                                                      has_expected_chunk_count);
      if (!summary) {
        defer_checks(group, file, signature);
        return true;
      }
      add_summary(group, file, *summary);
    }
    group.complete_signatures.insert(signature);
    return true;
  }

  // `file` is the likeliest part for `signature`, but any unmatched file of `group` may be a truncated one.
  void defer_checks(CandidateGroup& group, ListedFile& file, const PartSignature& signature) {
    const auto defer_check = [&](const ListedFile& candidate) {
      files_.at(candidate.path())
          .mutable_deferred_check()
          ->set_source(DeferredChecksumCheck::ORPHANED_CHECKSUM_FILES);
    };
    defer_check(file);
    file.mutable_deferred_check()->set_expected_last_checksum(signature.last_checksum);
    if (std::exchange(group.has_deferred_check, true)) return;
    for (const ListedFile* candidate : std::views::values(group.compressed_files)) defer_check(*candidate);
    for (const auto& [candidate, summary] : std::views::values(group.summaries)) defer_check(*candidate);
  }

  const DeliveryCheck& delivery_;
  InputFileSystem& file_system_;
  Files& files_;
  std::optional<std::multimap<uint64_t, const ListedFile*>> unread_files_;  // by checksum file size
  std::multiset<PartSignature> signatures_;  // of the stored bytes of the other files, until they are matched
  std::set<PartSignature> matched_signatures_;
  std::map<std::string, DirectoryCandidates> directories_;
  std::optional<std::map<uint32_t, std::vector<std::string>>> directories_by_checksum_;
  CompressedSignatureReader signature_reader_{file_system_};
};

std::optional<std::string> find_final_name(const std::string& name) {
  if (std::optional<std::string> final_name = find_embedded_final_name(name)) return final_name;
  const std::string lower_name = boost::to_lower_copy(name, std::locale::classic());
  for (const std::string_view suffix : kTransitSuffixes) {
    if (!lower_name.ends_with(suffix) || name.size() == suffix.size()) continue;
    std::string final_name = name.substr(0, name.size() - suffix.size());
    if (suffix == ".partial") try_remove_random_suffix(final_name);
    return final_name.substr(final_name.starts_with('.') ? 1 : 0);
  }
  if (!name.starts_with('.')) {
    // "part.7.6ef5b5da" has no extension in front of its hash.
    std::string final_name = name;
    if (!try_remove_random_suffix(final_name) || has_numbered_suffix(name) ||
        (has_hash_suffix(name) && has_digit(std::filesystem::path(final_name).extension().native())))
      return std::nullopt;
    return final_name;
  }
  if (is_sidecar_name(name) && name.find(".inprogress.") == name.npos) return std::nullopt;
  // Flink writes .NAME.inprogress.UUID.
  if (const size_t index = name.find(".inprogress.", 1); index != name.npos) return name.substr(1, index - 1);
  // rsync writes .NAME.XXXXXX, with six random letters or digits. ".env.sample" is no such file.
  constexpr size_t kRandomSize = 6;
  const size_t point_index = name.rfind('.');
  const std::string_view random = std::string_view(name).substr(point_index + 1);
  if (point_index <= 1 || random.size() != kRandomSize || !std::ranges::all_of(random, is_alphanumeric))
    return std::nullopt;
  const std::string final_name = name.substr(1, point_index - 1);
  const bool is_word = lower_name.ends_with(random) && !has_digit(random);
  return !is_word || final_name.find('.') != name.npos ? std::optional(final_name) : std::nullopt;
}

void DeliveryCheck::add_pattern(const std::string& pattern, size_t literal_size) {
  literal_paths_.insert(pattern.substr(0, pattern.find_last_not_of('/') + 1));
  if (pattern.find_first_of(kGlobCharacters, literal_size) != std::string::npos)
    glob_patterns_.push_back(
        split_path(escape_glob(pattern.substr(0, literal_size)) + pattern.substr(literal_size)));
}

bool DeliveryCheck::is_marker(const std::string& directory, const std::string& name) const {
  if (is_directory_marker_name(name) || name == "_SUCCESS" || name == "_metadata") return true;
  const auto is_selected_name = [&](const std::optional<std::string>& other_name) {
    return other_name && is_selected(directory + '/' + *other_name);
  };
  const std::optional<std::string> final_name = find_final_name(name);
  return is_selected_name(find_checksummed_name(name)) || is_hidden_form_of_selected_name(directory, name) ||
         (final_name && (is_selected_name(final_name) || is_selected_name(name)));
}

// NiFi and many scripts write .NAME, and then rename it.
bool DeliveryCheck::is_hidden_form_of_selected_name(const std::string& directory,
                                                    const std::string& name) const {
  return name.starts_with('.') && could_be_hidden_input(name, /*is_directory=*/false) &&
         is_selected(directory + '/' + name.substr(1));
}

bool DeliveryCheck::examine_name(const std::string& directory, const std::string& name) {
  if (is_marker(directory, name)) return true;
  if (const auto final_name = find_name_before_number(name)) {
    std::set<std::string>& paths = numbered_paths_[get_extension_key(*final_name)];
    if (paths.size() < 2) paths.insert(directory + '/' + name);
  }
  if (const auto part_name = find_checksummed_name(name); part_name && !is_hidden_name(*part_name))
    unselected_checksum_directories_.insert(directory);
  return false;
}

void DeliveryCheck::add_entries(const std::string& directory, std::span<const PathInfo> entries) {
  std::map<std::string, PathInfo>& markers = markers_[directory];
  for (const PathInfo& entry : entries) {
    const std::string name = get_file_name(entry.file.path());
    if (!examine_name(directory, name)) continue;
    if (find_checksummed_name(name)) checksummed_directories_.insert(directory);
    if (is_hidden_form_of_selected_name(directory, name)) add_skipped_entry(entry);
    markers.emplace(name, entry);
  }
  if (!checksummed_directories_.contains(directory)) return;
  for (const PathInfo& entry : entries) {
    const auto marker = markers.find(fmt::format(".{}.crc", get_file_name(entry.file.path())));
    if (marker == markers.end() || marker->second.file.size() != compute_checksum_file_size(entry.file))
      continue;
    checksummed_path_hashes_.insert(compute_checksum(as_bytes(entry.file.path())));
    markers.erase(marker);
  }
}

const std::map<std::string, PathInfo>& DeliveryCheck::list_markers(const std::string& directory) {
  if (markers_.contains(directory)) return markers_.at(directory);
  std::vector<PathInfo> entries;
  try {
    if (is_s3_uri(directory)) {
      entries = file_system_.list_directory(directory, [&](const PathInfo& entry) {
        return examine_name(directory, get_file_name(entry.file.path()));
      });
    } else {
      // The other entries are no input, and may be inaccessible or hung mounts.
      file_system_.visit_local_names(directory, [&](const std::string& name) {
        if (!examine_name(directory, name)) return;
        try {
          entries.push_back(file_system_.get_info(directory + '/' + name));
        } catch (const Error& error) {
          if (error.get_code() != ErrorCode::kInvalidInput) throw;
        }
      });
    }
  } catch (const Error& error) {
    // Access may be limited to the input's own files.
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
  }
  add_entries(directory, entries);
  return markers_.at(directory);
}

bool DeliveryCheck::is_selected(const std::string& path) const {
  for (std::string prefix = path; !prefix.empty(); prefix = get_parent_path(prefix)) {
    if (literal_paths_.contains(prefix)) return true;
    if (is_hidden_name(get_file_name(prefix))) break;
  }
  const std::vector<std::string> components = split_path(path);
  return std::ranges::any_of(glob_patterns_,
                             [&](const auto& pattern) { return matches_components(pattern, components); });
}

bool DeliveryCheck::is_in_excluded_partition(const Files& files, const std::string& path) const {
  const auto partition = select_partition(spec_, path, periods_.get_period_seconds(path));
  if (!partition || !partition->is_excluded) return false;
  if (!spec_.time_column().empty()) return true;
  const auto [entry, is_new] = lacks_time_column_.try_emplace(get_parent_path(path));
  if (is_new) {
    // The columns may change from day to day, so the nearest files on both sides decide.
    const auto next = files.lower_bound(entry->first + '/');
    const auto after = find_time_column(file_system_, spec_, std::ranges::subrange(next, files.end()));
    const auto before = find_time_column(file_system_, spec_,
                                         std::ranges::subrange(std::reverse_iterator(next), files.rend()));
    entry->second = (after || before) && !after.value_or(false) && !before.value_or(false);
  }
  return entry->second;
}

bool DeliveryCheck::is_certainly_excluded(const Files& files, const std::string& path) const {
  return (!spec_.node_local() || !spec_.time_column().empty()) && is_in_excluded_partition(files, path);
}

bool DeliveryCheck::is_missing(const Files& files, const std::string& path) const {
  return !has_stated_files() && !files.contains(path) && is_selected(path) &&
         is_check_enabled(spec_, InputCheck::kMissingPart) && !is_in_excluded_partition(files, path);
}

void DeliveryCheck::check_not_missing(const Files& files, const std::string& path,
                                      const std::string& evidence) const {
  if (!is_missing(files, path)) return;
  throw_check_failure(
      InputCheck::kMissingPart,
      "{}: the file is missing, although {}; complete the delivery, or state its files with --manifest", path,
      evidence);
}

// A writer that runs again with another part count leaves its earlier parts.
void DeliveryCheck::check_not_mixed(const Files& files, const std::string& first_path,
                                    const std::string& path, std::string_view difference) const {
  if (has_stated_files() || !is_check_enabled(spec_, InputCheck::kSupersededFile) ||
      is_in_excluded_partition(files, path))
    return;
  throw_check_failure(InputCheck::kSupersededFile,
                      "{}: the name states {} {}, so one of them may be left from an earlier "
                      "delivery; remove the earlier parts, or state the files with --manifest",
                      path, difference, first_path);
}

void DeliveryCheck::check_files(Files& files) {
  const bool checks_staging = is_check_enabled(spec_, InputCheck::kUncommittedOutput);
  for (const auto& [path, file] : files) {
    periods_.add_path(path);
    for (const std::string& directory : list_output_directories(path)) {
      for (const auto& [name, entry] : list_markers(directory)) {
        if (checks_staging && entry.type == FileType::Directory) check_not_staging_name(directory, name);
      }
    }
    // A wildcard also matches an empty component of an S3 key, which is_selected ignores.
    if (const std::string name = get_file_name(path); find_final_name(name))
      markers_[get_parent_path(path)].try_emplace(name, PathInfo{FileType::File, file});
  }
  if (is_check_enabled(spec_, InputCheck::kFileInTransit)) {
    const std::set<std::string> hashed_extensions = list_hashed_extensions(files);
    for (const auto& [directory, markers] : markers_)
      check_files_in_transit(directory, hashed_extensions, files);
    check_duckdb_temporary_files(files);
    check_single_numbered_file(files);
  }
  for (const auto& [directory, markers] : markers_) {
    check_commit_markers(directory, files);
    check_parquet_summary(directory, files);
  }
  check_part_counts(files);
  check_hidden_entries(files);
  if (!spec_.manifest().empty() && std::ranges::all_of(spec_.manifest(), &ManifestEntry::has_size)) return;
  add_unselected_checksum_files(files);
  RenamedParts renamed_parts(*this, files);
  check_checksum_files(files, renamed_parts);
  const bool compares_checksums = is_check_enabled(spec_, InputCheck::kPartChecksum);
  if (compares_checksums) {
    check_part_checksums(files, renamed_parts);
    check_renamed_parts(files, renamed_parts);
  }
  for (auto& [path, file] : files) {
    if (file.has_deferred_check() && (!compares_checksums || is_certainly_excluded(files, path)))
      file.clear_deferred_check();
  }
}

bool DeliveryCheck::has_success_marker(const std::string& path) {
  for (const std::string& directory : list_output_directories(path)) list_markers(directory);
  for (std::string directory = get_parent_path(path); markers_.contains(directory);
       directory = get_parent_path(directory)) {
    if (markers_.at(directory).contains("_SUCCESS")) return true;
  }
  return false;
}

void DeliveryCheck::check_files_in_transit(const std::string& directory,
                                           const std::set<std::string>& hashed_extensions, Files& files) {
  const bool is_dask_output =
      has_dask_parts(directory, markers_.at(directory), files, /*is_partial_listing=*/false);
  const bool may_be_dask_output =
      spec_.node_local() && spec_.manifest().empty() &&
      has_dask_parts(directory, markers_.at(directory), files, /*is_partial_listing=*/true);
  for (const auto& [name, entry] : markers_.at(directory)) {
    if (is_dask_output && is_dask_name(name)) continue;
    const std::optional<std::string> final_name = find_final_name(name);
    if (!final_name || entry.type != FileType::File ||
        std::ranges::count(spec_.manifest(), name, &ManifestEntry::name) > 0)
      continue;
    const std::string path = directory + '/' + name;
    // The coordinator sees only the selected files.
    if (may_be_dask_output && is_dask_name(name) && files.contains(path) &&
        !is_in_excluded_partition(files, path))
      continue;
    // A script may pass a temporary file of its own.
    if (literal_paths_.contains(path) && (name.ends_with(".tmp") || name.ends_with(".temp"))) continue;
    const bool may_be_hash = has_hash_suffix(name);
    if (may_be_hash && (literal_paths_.contains(path) ||
                        hashed_extensions.contains(std::filesystem::path(*final_name).extension())))
      continue;
    const std::string final_path = directory + '/' + *final_name;
    if (!files.contains(path) && !is_selected(final_path)) continue;
    // The stated files reveal a missing one, but not an outdated one. Another node may have an outdated copy
    // of a node-local file, which only its size reveals.
    const bool is_absence_revealed =
        !spec_.manifest().empty() &&
        (!spec_.node_local() || std::ranges::all_of(spec_.manifest(), &ManifestEntry::has_size));
    if (files.contains(final_path) ? is_certainly_excluded(files, path)
                                   : is_absence_revealed || is_in_excluded_partition(files, path)) {
      files.erase(path);
      continue;
    }
    throw_file_in_transit(path, *final_name, may_be_hash ? "hash" : "");
  }
}

// DuckDB writes tmp_NAME only if NAME exists, so the prefix alone is no evidence.
void DeliveryCheck::check_duckdb_temporary_files(Files& files) const {
  std::vector<std::string> excluded_paths;
  for (const std::string& path : std::views::keys(files)) {
    const std::string name = get_file_name(path);
    if (!name.starts_with(kDuckdbTemporaryPrefix)) continue;
    const std::string final_name = name.substr(kDuckdbTemporaryPrefix.size());
    if (!files.contains(get_parent_path(path) + '/' + final_name) || literal_paths_.contains(path) ||
        std::ranges::count(spec_.manifest(), name, &ManifestEntry::name) > 0)
      continue;
    if (!is_certainly_excluded(files, path)) throw_file_in_transit(path, final_name, "");
    excluded_paths.push_back(path);
  }
  for (const std::string& path : excluded_paths) files.erase(path);
}

void DeliveryCheck::add_skipped_entry(const PathInfo& entry) {
  const std::string& path = entry.file.path();
  const std::string name = get_file_name(path);
  const bool is_directory = entry.type == FileType::Directory;
  if ((!is_directory && entry.file.size() == 0) || !could_be_hidden_input(name, is_directory)) return;
  // check_files_in_transit examines such a file.
  if (const auto final_name = find_final_name(name);
      !is_directory && final_name && is_selected(get_parent_path(path) + '/' + *final_name))
    return;
  hidden_entries_.emplace(path, entry.type);
}

// The entries count as if their names started with `hiding_character` too.
bool DeliveryCheck::has_hidden_input(const std::string& directory, const std::string& visible_path,
                                     char hiding_character, unsigned depth) const {
  if (depth == kDirectoryDepthMax) return true;
  bool has_input = false;
  const auto is_selected_name = [&](const std::string& name) {
    return is_selected(append_visible_name(visible_path, name));
  };
  const auto examine_entry = [&](const PathInfo& entry) {
    const std::string name = get_file_name(entry.file.path());
    const bool is_directory = entry.type == FileType::Directory;
    if (has_input ||
        !could_be_hidden_input(is_hidden_name(name) ? name : hiding_character + name, is_directory))
      return false;
    has_input = !is_directory && entry.file.size() > 0 &&
                (is_selected_name(name) || is_selected_name(find_final_name(name).value_or(name)));
    return is_directory;
  };
  std::vector<PathInfo> subdirectories;
  try {
    subdirectories = file_system_.list_directory(directory, examine_entry);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return true;
  }
  return has_input || std::ranges::any_of(subdirectories, [&](const PathInfo& entry) {
           const std::string& path = entry.file.path();
           return has_hidden_input(path, append_visible_name(visible_path, get_file_name(path)),
                                   hiding_character, depth + 1);
         });
}

void DeliveryCheck::check_hidden_entries(const Files& files) const {
  if (!spec_.manifest().empty() || !is_check_enabled(spec_, InputCheck::kHiddenFile)) return;
  for (const auto& [path, type] : hidden_entries_) {
    const std::string name = get_file_name(path);
    const auto inner_file = files.lower_bound(path + '/');
    if (files.contains(path) || (inner_file != files.end() && inner_file->first.starts_with(path + '/')) ||
        is_in_excluded_partition(files, path) ||
        (type == FileType::Directory &&
         !has_hidden_input(path, append_visible_name(get_parent_path(path), name), name[0], 0)))
      continue;
    // Most names with a point are temporary, so a job that states its files waits.
    const bool has_point = name.starts_with('.');
    throw Error(
        has_point && has_stated_files() ? ErrorCode::kUnavailable : ErrorCode::kInvalidInput, "{}",
        format_check_failure(
            InputCheck::kHiddenFile,
            fmt::format("{}: a name that starts with {} is not read, but this one is no known marker; let "
                        "its writer finish, or rename it or pass its path too if it holds transfers",
                        path, has_point ? "a point" : "an underscore")));
  }
}

// Serial numbers come in series, so a single one among files with final names may be a random suffix.
void DeliveryCheck::check_single_numbered_file(const Files& files) const {
  if (!spec_.manifest().empty()) return;
  for (const std::set<std::string>& paths : std::views::values(numbered_paths_)) {
    if (paths.size() != 1) continue;
    const std::string& path = *paths.begin();
    const std::filesystem::path final_path = path.substr(0, path.rfind('.'));
    const std::string extension = final_path.extension();
    if (literal_paths_.contains(path) || extension.empty() || ends_with_date_or_counter(path) ||
        (!files.contains(path) && !is_selected(final_path)) || is_certainly_excluded(files, path) ||
        std::ranges::none_of(std::views::keys(files),
                             [&](const std::string& other) { return other.ends_with(extension); }))
      continue;
    throw_file_in_transit(path, final_path.filename(), "serial number");
  }
}

void DeliveryCheck::throw_file_in_transit(const std::string& path, const std::string& final_name,
                                          std::string_view suffix_kind) const {
  // A job that states its files waits. Neither a count nor a size tells an outdated file from its
  // replacement.
  throw Error(
      has_stated_files() ? ErrorCode::kUnavailable : ErrorCode::kInvalidInput, "{}{}",
      format_file_in_transit(path, final_name),
      suffix_kind.empty()
          ? ""
          : fmt::format("; if the suffix is a {}, pass the file's own path, or state it with --manifest",
                        suffix_kind));
}

// Each _committed_ID of Databricks lists the files that a job added and removed. The removed ones stay until
// a vacuum.
void DeliveryCheck::check_commit_markers(const std::string& directory, const Files& files) {
  std::vector<ListedFile> commit_markers;
  for (const auto& [name, entry] : markers_.at(directory)) {
    if (name.starts_with("_committed_") && entry.type == FileType::File && entry.file.size() > 0)
      commit_markers.push_back(entry.file);
  }
  // No removed file is in an empty list.
  const Files no_files;
  const auto conflict =
      find_commit_conflict(file_system_, directory, commit_markers,
                           is_check_enabled(spec_, InputCheck::kSupersededFile) ? files : no_files,
                           [&](const std::string& path) { return is_missing(files, path); });
  if (!conflict) return;
  if (conflict->is_removed) {
    throw_check_failure(
        InputCheck::kSupersededFile,
        "{}: {} lists the file as removed, so its rows are superseded; run VACUUM, or remove the "
        "files that the marker lists as removed",
        conflict->path, conflict->marker_name);
  }
  check_not_missing(files, conflict->path, conflict->marker_name + " lists it");
}

// _metadata has the footers of all parts that have rows.
void DeliveryCheck::check_parquet_summary(const std::string& directory, const Files& files) {
  const auto marker = markers_.at(directory).find("_metadata");
  if (marker == markers_.at(directory).end() || marker->second.type != FileType::File) return;
  const std::string prefix = directory + '/';
  const auto summary =
      compare_parquet_summary(file_system_, directory, marker->second.file, files,
                              [&](const std::string& path) { return is_missing(files, path); });
  if (!summary) return;
  for (auto entry = files.lower_bound(prefix); entry != files.end() && entry->first.starts_with(prefix);
       ++entry) {
    const auto& [path, file] = *entry;
    if (summary->listed_paths.contains(path) || !is_check_enabled(spec_, InputCheck::kSupersededFile) ||
        std::ranges::count(list_output_directories(path), directory) == 0 ||
        !is_parquet_file(file_system_, file) || !has_parquet_rows(file_system_, file))
      continue;
    throw_check_failure(
        InputCheck::kSupersededFile,
        "{}: {}_metadata does not list the file, which may be left from an earlier version of the "
        "table; remove the file",
        path, prefix);
  }
  if (summary->missing_path) check_not_missing(files, *summary->missing_path, prefix + "_metadata lists it");
}

// The patterns need not select the name that a part had before it was renamed or compressed.
void DeliveryCheck::add_unselected_checksum_files(Files& files) {
  for (const std::string& directory : unselected_checksum_directories_) {
    RenamedParts renamed_parts(*this, files);
    if (!renamed_parts.has_candidate(directory)) continue;
    visit_orphaned_checksum_files(file_system_, directory, [&](const ListedFile& file) {
      const std::string name = get_file_name(file.path());
      if (markers_[directory].contains(name)) return;
      if (!has_recompressed_file(files, directory + '/' + *find_checksummed_name(name))) {
        const std::optional<PartSignature> signature = try_read_part_signature(file_system_, file);
        if (!signature || !renamed_parts.has_first_chunk(directory, *signature)) return;
      }
      markers_[directory].emplace(name, PathInfo{FileType::File, file});
    });
  }
}

void DeliveryCheck::check_checksum_files(const Files& files, RenamedParts& renamed_parts) {
  for (const auto& [directory, markers] : markers_) {
    for (const auto& [name, entry] : markers) {
      const std::optional<std::string> part_name = find_checksummed_name(name);
      if (!part_name || entry.type != FileType::File) continue;
      const std::string path = directory + '/' + *part_name;
      if (!is_missing(files, path) || has_recompressed_file(files, path) ||
          file_system_.get_info(path).type == FileType::Directory)
        continue;
      const std::optional<PartSignature> signature = try_read_part_signature(file_system_, entry.file);
      // Another tool may name it after the stem, as in ".day.crc".
      const auto next = files.lower_bound(path + '.');
      if (!signature && next != files.end() && next->first.starts_with(path + '.')) continue;
      // The part of a finished writer had no bytes.
      if (signature && signature->checksum_file_size == kChecksumHeaderBytes && markers.contains("_SUCCESS"))
        continue;
      if (signature && (renamed_parts.try_match_part(*signature) ||
                        renamed_parts.try_match_compressed_part(directory, *signature)))
        continue;
      throw_check_failure(
          InputCheck::kMissingPart,
          "{}: the file is missing, although its checksum file {} exists; complete the delivery, remove "
          "the checksum file if the part was removed on purpose, or state the files with --manifest",
          path, name);
    }
  }
}

std::optional<ListedFile> DeliveryCheck::find_checksum_file(const std::string& part_path) const {
  const std::string directory = get_parent_path(part_path);
  const std::string name = fmt::format(".{}.crc", get_file_name(part_path));
  const auto markers = markers_.find(directory);
  const bool is_listed = markers != markers_.end() && markers->second.contains(name);
  if (!is_listed && is_s3_uri(part_path)) return std::nullopt;
  const PathInfo entry = is_listed ? markers->second.at(name) : file_system_.get_info(directory + '/' + name);
  return entry.type == FileType::File ? std::optional(entry.file) : std::nullopt;
}

bool DeliveryCheck::has_checksum_file(const std::string& part_path) const {
  const auto markers = markers_.find(get_parent_path(part_path));
  return checksummed_path_hashes_.contains(compute_checksum(as_bytes(part_path))) ||
         (markers != markers_.end() && markers->second.contains(get_file_name(get_checksum_path(part_path))));
}

void DeliveryCheck::throw_checksum_mismatch(const ListedFile& part, const ListedFile& checksum_file) const {
  throw Error(has_stated_files() ? ErrorCode::kUnavailable : ErrorCode::kInvalidInput, "{}",
              format_checksum_mismatch(part, checksum_file.path()));
}

// A copy takes .NAME.crc and _SUCCESS before the parts, so an interrupted one leaves a short part beside
// both.
void DeliveryCheck::check_part_checksums(Files& files, RenamedParts& renamed_parts) {
  CompressedSignatureReader signature_reader(file_system_);
  for (auto& [path, file] : files) {
    std::optional<ListedFile> checksum_file;
    const auto defer_check = [&](DeferredChecksumCheck::Source source) {
      file.mutable_deferred_check()->set_source(source);
    };
    const auto has_decompressed_mismatch = [&](const std::string& plain_path) {
      checksum_file = find_checksum_file(plain_path);
      if (!checksum_file) return false;
      const ChecksumVerdict verdict =
          compare_decompressed_part(file_system_, signature_reader, file, plain_path, *checksum_file);
      if (verdict == ChecksumVerdict::kAccepted) return false;
      // `file` may be unrelated to a part that was renamed. A deferred verdict is that of an intact part too,
      // so it does not justify a search in other directories.
      const std::string directory = get_parent_path(plain_path);
      const auto signature = verdict == ChecksumVerdict::kMismatch || renamed_parts.has_candidate(directory)
                                 ? try_read_part_signature(file_system_, *checksum_file)
                                 : std::nullopt;
      if (signature && renamed_parts.try_match_part(*signature)) return false;
      if (signature && renamed_parts.try_match_compressed_part(directory, *signature)) {
        // That match may rest on the first chunk alone.
        defer_check(DeferredChecksumCheck::ORPHANED_CHECKSUM_FILES);
        return false;
      }
      defer_check(DeferredChecksumCheck::PLAIN_NAME_CHECKSUM_FILE);
      return verdict == ChecksumVerdict::kMismatch;
    };
    const auto has_mismatch = [&](const std::string& part_path) {
      try {
        if (part_path != path || checksummed_directories_.contains(get_parent_path(path))) {
          checksum_file = find_checksum_file(part_path);
          if (checksum_file &&
              (!is_s3_uri(path) || checksum_file->size() != compute_checksum_file_size(file)))
            return has_checksum_mismatch(file_system_, file, *checksum_file);
          // On S3 each read is a request. A truncated Parquet file lacks its footer.
          if (is_s3_uri(path) && has_checksum_file(path)) {
            if (get_file_format(path) != FileFormat::kParquet)
              defer_check(DeferredChecksumCheck::OWN_CHECKSUM_FILE);
            return false;
          }
        }
        return is_compressed_text(get_file_format(path)) &&
               get_file_format(part_path) == get_file_format(path) &&
               has_decompressed_mismatch(part_path.substr(0, part_path.rfind('.')));
      } catch (const Error& error) {
        // Access may be limited to the parts, and the reader reports an unreadable one.
        if (error.get_code() != ErrorCode::kInvalidInput) throw;
        return false;
      }
    };
    if (std::ranges::any_of(list_link_chain(file_system_, path), has_mismatch) && checksum_file &&
        !is_certainly_excluded(files, path))
      throw_checksum_mismatch(file, *checksum_file);
  }
}

// A part that the job does not require may be absent, but no selected file may be only its start.
void DeliveryCheck::check_renamed_parts(const Files& files, RenamedParts& renamed_parts) {
  // With each directory that may have the part.
  std::vector<std::tuple<std::string, const ListedFile*, PartSignature>> unmatched_files;
  for (const auto& [directory, markers] : markers_) {
    for (const auto& [name, entry] : markers) {
      const std::optional<std::string> part_name = find_checksummed_name(name);
      if (!part_name || entry.type != FileType::File) continue;
      const std::string path = directory + '/' + *part_name;
      if (files.contains(path)) continue;
      const bool is_recompressed = has_recompressed_file(files, path);
      // The first kind has checksums of bytes that no longer exist, and the second is already matched.
      if (is_recompressed ? is_compressed_text(get_file_format(path)) : is_missing(files, path)) continue;
      const bool may_be_moved =
          !is_recompressed && is_selected(path) && !is_in_excluded_partition(files, path);
      if (!may_be_moved && !renamed_parts.has_candidate(directory)) continue;
      const std::optional<PartSignature> signature = try_read_part_signature(file_system_, entry.file);
      if (!signature || (!may_be_moved && !renamed_parts.has_first_chunk(directory, *signature)) ||
          renamed_parts.try_match_part(*signature) ||
          renamed_parts.try_match_compressed_part(directory, *signature))
        continue;
      const std::vector<std::string> directories =
          may_be_moved ? renamed_parts.list_directories(*signature) : std::vector{directory};
      if (std::ranges::any_of(directories, [&](const std::string& other) {
            return renamed_parts.try_match_compressed_part(other, *signature, /*is_moved=*/true);
          }))
        continue;
      for (const std::string& other : directories)
        unmatched_files.emplace_back(other, &entry.file, *signature);
    }
  }
  for (const auto& [directory, checksum_file, signature] : unmatched_files) {
    const ListedFile* part = renamed_parts.find_truncated_part(directory, *checksum_file, signature);
    if (part != nullptr && !is_certainly_excluded(files, part->path()))
      throw_checksum_mismatch(*part, *checksum_file);
  }
}

// Beam and others name a part PREFIX-00002-of-00004SUFFIX, and count from 0 or from 1.
void DeliveryCheck::check_part_counts(const Files& files) const {
  struct PartSet {
    size_t width = SIZE_MAX;
    std::string suffix;  // of the first part, after its number
    bool is_from_writer = false;
    std::set<uint64_t> numbers;
  };
  // The text before the number, a hash that several parts share, and the text after it. Such a hash names a
  // delivery, as a date does. Any other is that of one part's content.
  using DeliveryKey = std::tuple<std::string_view, std::string_view, std::string_view>;
  using SetKey = std::pair<DeliveryKey, uint64_t>;  // with the count
  std::map<SetKey, PartSet> part_sets;
  std::map<std::pair<std::string_view, std::string_view>, size_t> hash_counts;  // by prefix and hash
  for (const auto& [path, file] : files) {
    if (const auto part = try_parse_part_name(path); part && !part->hash.empty())
      ++hash_counts[{part->prefix, part->hash}];
  }
  // The count of each delivery, and the paths of its parts by number.
  std::map<DeliveryKey, std::pair<uint64_t, std::map<uint64_t, const std::string*>>> deliveries;
  for (const auto& [path, file] : files) {
    const std::optional<PartName> part = try_parse_part_name(path);
    if (!part || (file.size() == 0 && may_be_empty(get_file_name(path)))) continue;
    const bool is_hash_shared = !part->hash.empty() && hash_counts.at({part->prefix, part->hash}) > 1;
    const DeliveryKey delivery(part->prefix, is_hash_shared ? part->hash : std::string_view(), part->suffix);
    auto& [count, paths] = deliveries[delivery];
    if (paths.empty()) count = part->count;
    if (count != part->count) check_not_mixed(files, *paths.begin()->second, path, "another part count than");
    if (const auto [first, is_new] = paths.emplace(part->number, &path); !is_new)
      check_not_mixed(files, *first->second, path, "the same part as");
    PartSet& parts =
        part_sets
            .try_emplace({delivery, part->count},
                         PartSet{.suffix = path.substr(part->prefix.size() + part->number_width)})
            .first->second;
    parts.width = std::min(parts.width, part->number_width);
    parts.is_from_writer |= part->is_from_writer;
    parts.numbers.insert(part->number);
  }
  const auto is_complete = [](const auto& entry) {
    return entry.second.numbers.size() >= entry.first.second;
  };
  if (std::ranges::all_of(part_sets, is_complete)) return;
  // Names may have each part's own time or origin, so incomplete sets of one date may complete each other.
  using GroupKey = std::pair<std::string, uint64_t>;  // the name with the dates, and the count
  const auto make_group_key = [](const SetKey& key, const std::string& name) {
    const auto& [prefix, hash, suffix] = key.first;
    return GroupKey(name + '/' + find_path_dates(prefix) + find_path_dates(suffix), key.second);
  };
  const auto get_group_key = [&](const SetKey& key, const PartSet& parts) {
    return make_group_key(
        key, parts.is_from_writer ? remove_time_digits(std::string(std::get<0>(key.first))) : "");
  };
  // Without the directory, since each writer may have its own.
  const auto get_name_key = [&](const SetKey& key) {
    return make_group_key(key, get_file_name(std::string(std::get<0>(key.first))));
  };
  std::map<GroupKey, std::multiset<uint64_t>> numbers_by_name;
  for (const auto& [key, parts] : part_sets)
    numbers_by_name[get_name_key(key)].insert(parts.numbers.begin(), parts.numbers.end());
  std::erase_if(part_sets, is_complete);
  // By group and number, how many parts the incomplete sets have.
  std::map<GroupKey, std::map<uint64_t, size_t>> group_part_counts;
  for (const auto& [key, parts] : part_sets) {
    auto& part_counts = group_part_counts[get_group_key(key, parts)];
    for (const uint64_t number : parts.numbers) ++part_counts[number];
  }
  std::erase_if(group_part_counts, [](const auto& entry) {
    const auto counts = std::views::values(entry.second);
    return counts.size() != entry.first.second || std::ranges::min(counts) != std::ranges::max(counts);
  });
  for (const auto& [key, parts] : part_sets) {
    const std::string_view prefix = std::get<0>(key.first);
    const uint64_t count = key.second;
    if (group_part_counts.contains(get_group_key(key, parts))) continue;
    const std::multiset<uint64_t>& all_numbers = numbers_by_name.at(get_name_key(key));
    if (all_numbers.size() == count && std::ranges::adjacent_find(all_numbers) == all_numbers.end()) continue;
    // Padded names usually count from 0, and others from 1.
    const uint64_t first_number =
        parts.numbers.contains(count) || (parts.width == 1 && !parts.numbers.contains(0)) ? 1 : 0;
    const auto format_path = [&](uint64_t number) {
      return fmt::format("{}{:0{}}{}", prefix, number, parts.width, parts.suffix);
    };
    // An empty part that is named like a marker is not in `parts`.
    uint64_t number = first_number;
    while (parts.numbers.contains(number) || files.contains(format_path(number))) ++number;
    if (number - first_number >= count) continue;
    check_not_missing(files, format_path(number),
                      fmt::format("the names of the other parts state that there are {}", count));
  }
}

}  // namespace roundtrip
