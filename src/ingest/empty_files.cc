#include "ingest/empty_files.h"

#include <filesystem>

#include "base/error.h"
#include "ingest/delivery_check.h"
#include "ingest/directory_columns.h"
#include "ingest/field_text.h"
#include "ingest/file_format.h"
#include "ingest/input_stream.h"
#include "ingest/part_names.h"
#include "ingest/row_reader.h"

namespace roundtrip {
namespace {

// A gzip header includes the name of the file.
constexpr uint64_t kEmptyStreamBytesMax = 512;
// A header or a Parquet footer.
constexpr uint64_t kRowlessFileBytesMax = 1 << 20;

// A fault of the file counts as content, since the reader reports it later.
bool evaluate_for_valid_file(const auto& predicate) {
  try {
    return predicate();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return false;
  }
}

bool has_no_content(InputFileSystem& file_system, const ListedFile& file) {
  if (file.size() == 0) return true;
  if (file.size() > kEmptyStreamBytesMax || !is_compressed_text(get_file_format(file.path()))) return false;
  return evaluate_for_valid_file([&] {
    Buffer content;
    return !InputStream(file_system.open_file(file), file.path(), 0, file.size()).try_append(content, 1);
  });
}

bool has_no_rows(InputFileSystem& file_system, const InputSpec& spec, const ListedFile& file) {
  InputSplit split;
  *split.mutable_file() = file;
  split.set_end(file.size());
  return evaluate_for_valid_file([&] {
    const auto reader = open_split_reader(file_system, spec, split);
    while (const RowBatch* batch = reader->read_batch()) {
      if (batch->size > batch->ignored_rows.size() || !batch->malformed_rows.empty()) return false;
    }
    return !reader->get_failure();
  });
}

// The sizes of several entries of the manifest, if a file without rows can have them.
std::set<uint64_t> list_repeated_sizes(const InputSpec& spec) {
  std::set<uint64_t> sizes;
  std::set<uint64_t> repeated_sizes;
  for (const ManifestEntry& entry : spec.manifest()) {
    if (entry.has_size() && entry.size() <= kRowlessFileBytesMax && !sizes.insert(entry.size()).second)
      repeated_sizes.insert(entry.size());
  }
  return repeated_sizes;
}

// The point in "out.csv-00001-of-00003" starts no extension.
std::optional<PartName> try_parse_extensionless_part(std::string_view name) {
  const std::optional<PartName> part = try_parse_part_name(name);
  return part && part->suffix.find('.') == part->suffix.npos ? part : std::nullopt;
}

// Returns "tx.csv" for "tx.csv.20260102" and "tx.csv-00001-of-00003".
std::filesystem::path remove_trailing_number(std::string_view name) {
  if (const auto part = try_parse_extensionless_part(name)) name = part->prefix;
  return name.substr(0, name.find_last_not_of("0123456789._- ") + 1);
}

// Equal for names whose extensions differ only in a date or a serial number. If the extension is only that
// number, the whole name counts.
std::string get_extension_pattern(const std::string& name) {
  const std::filesystem::path base_name = remove_trailing_number(name);
  std::string pattern = base_name.has_extension() ? name.substr(base_name.stem().native().size()) : name;
  std::erase_if(pattern, is_digit);
  return pattern;
}

constexpr std::string_view kExtensions[] = {"", ".csv", ".tsv", ".psv", ".txt", ".tab", ".dat"};

bool contains_text(std::span<const std::string_view> texts, std::string_view text) {
  return std::ranges::any_of(texts, std::bind_front(is_equal_ignoring_case, text));
}

bool is_signal(std::string_view text) {
  constexpr std::string_view kWords[] = {"done",      "ok",       "ready", "success", "complete",
                                         "completed", "finished", "flag",  "trg",     "trigger",
                                         "ctl",       "end",      "lock",  "$folder$"};
  return contains_text(kWords, text.substr(text.find_last_of("._-") + 1));
}

bool has_format_extension(const std::filesystem::path& name) {
  return name.has_extension() && (contains_text(kExtensions, name.extension().native()) ||
                                  get_file_format(name.native()) != FileFormat::kText);
}

// Whether `extension` is a suffix of `split`, has a digit as a date does, or is a major currency. Another
// word may be the type of a file, as ".out" and ".chk" are.
bool is_series_label(std::string_view extension) {
  constexpr std::string_view kCurrencies[] = {".eur", ".usd", ".gbp", ".chf", ".jpy", ".cny", ".cad", ".aud",
                                              ".nzd", ".hkd", ".sgd", ".sek", ".dkk", ".pln", ".czk", ".inr"};
  return extension.size() <= 3 || has_digit(extension) || contains_text(kCurrencies, extension);
}

bool is_region_label(std::string_view extension) {
  constexpr std::string_view kRegions[] = {
      ".emea",    ".apac",   ".apj",  ".amer",   ".americas", ".latam", ".noram", ".mena", ".anz",    ".dach",
      ".nordics", ".europe", ".asia", ".africa", ".north",    ".south", ".east",  ".west", ".central"};
  return contains_text(kRegions, extension);
}

// Equal for the files of a series whose extensions are labels, as in "tx.csv.aa" and "tx.csv.ab". That is the
// extension before the label, or else the stem with the label's form. Absent if the extension is a number, or
// that of a format, a marker, a log or a file of rejected rows.
std::optional<std::string> find_series_key(const std::string& path) {
  constexpr std::string_view kWords[] = {
      "log",     "err",      "error", "errors", "stderr", "stdout",    "bad",    "rej",      "reject",
      "rejects", "rejected", "dsc",   "ack",    "sent",   "processed", "loaded", "uploaded", "rdy",
      "fin",     "eof",      "eot",   "flg",    "lck",    "sem",       "marker", "touch"};
  const std::filesystem::path name = get_file_name(path);
  std::string label = name.extension();
  const std::string word = remove_trailing_number(label).native();
  if (word.empty() || has_format_extension(name) || is_signal(word) || contains_text(kWords, word.substr(1)))
    return std::nullopt;
  if (has_format_extension(name.stem())) return name.stem().extension();
  std::string stem = name.stem();
  std::erase_if(stem, is_digit);
  if (is_region_label(label)) return stem + "/region";
  // The first 26 longer suffixes of `split` start like this, unlike a marker's extension.
  if (!is_series_label(label) && !label.starts_with(".aa")) return std::nullopt;
  for (char& character : label) character = is_digit(character) ? '0' : 'a';
  return stem + '/' + label;
}

// Whether the file at `path` has a name such as "tx.csv.ab", and no "tx.csv" for which it could be a marker.
bool is_label_without_data_file(const std::map<std::string, ListedFile>& files, const std::string& path) {
  const std::string stem_path = path.substr(0, path.rfind('.'));
  if (!has_format_extension(stem_path)) return false;
  for (auto entry = files.lower_bound(stem_path); entry != files.end() && entry->first.starts_with(stem_path);
       ++entry) {
    if (entry->second.size() > 0) return false;
  }
  return true;
}

}  // namespace

std::set<std::string> list_data_extensions(const std::map<std::string, ListedFile>& files) {
  std::set<std::string> data_extensions;
  if (std::ranges::any_of(files, [](const auto& entry) { return entry.second.size() == 0; })) {
    for (const auto& [path, file] : files) {
      if (file.size() == 0) continue;
      data_extensions.insert(std::filesystem::path(path).extension());
      data_extensions.insert(get_extension_pattern(get_file_name(path)));
    }
  }
  return data_extensions;
}

bool is_data_file_name(const std::filesystem::path& name, const std::set<std::string>& data_extensions) {
  const std::optional<PartName> part = try_parse_extensionless_part(name.native());
  const std::string extension = part ? "" : name.extension();
  if (is_signal(name.native()) || (extension == ".txt" && is_signal(name.stem().native()))) return false;
  // The other parts may be on other nodes.
  if ((part && part->count > 1) || data_extensions.contains(get_extension_pattern(name))) return true;
  const std::filesystem::path base_name = remove_trailing_number(name.native());
  if (const std::string base_extension = base_name.extension(); !base_extension.empty()) {
    if (contains_text(kExtensions, base_extension) &&
        (base_extension != ".txt" || !is_signal(base_name.stem().native())))
      return true;
    if ((part && is_signal(base_extension)) || base_extension == ".log" || base_extension == ".err")
      return false;
  }
  return contains_text(kExtensions, extension) || data_extensions.contains(extension) ||
         get_file_format(name.native()) != FileFormat::kText;
}

void reduce_manifest(InputSpec& spec) {
  const std::set<uint64_t> repeated_sizes = list_repeated_sizes(spec);
  std::map<uint64_t, size_t> kept_counts;  // by size
  google::protobuf::RepeatedPtrField<ManifestEntry> entries;
  size_t sizeless_count = 0;
  for (const ManifestEntry& entry : spec.manifest()) {
    if ((entry.has_size() && repeated_sizes.contains(entry.size()) && ++kept_counts[entry.size()] <= 2) ||
        (!entry.has_size() && ++sizeless_count == 1) || find_final_name(entry.name()) ||
        entry.name().starts_with(kDuckdbTemporaryPrefix) || entries.empty())
      *entries.Add() = entry;
  }
  spec.mutable_manifest()->Swap(&entries);
}

void mark_empty_files(InputFileSystem& file_system, const InputSpec& spec, DeliveryCheck& delivery,
                      std::map<std::string, ListedFile>& files) {
  const std::set<uint64_t> repeated_sizes = list_repeated_sizes(spec);
  // The columns of the filters may be directories.
  InputSpec unfiltered_spec = spec;
  unfiltered_spec.clear_since();
  unfiltered_spec.clear_until();
  const std::set<std::string> data_extensions = list_data_extensions(files);
  std::map<std::string, bool> has_series_content;  // by the series keys of the empty files
  for (const auto& [path, file] : files) {
    if (const auto key = file.size() == 0 ? find_series_key(path) : std::nullopt)
      has_series_content[*key] = false;
  }
  for (const auto& [path, file] : files) {
    const auto key = file.size() == 0 || has_series_content.empty() ? std::nullopt : find_series_key(path);
    if (key && has_series_content.contains(*key)) has_series_content[*key] = true;
  }
  const auto is_in_series = [&](const std::string& path) {
    const std::optional<std::string> key = find_series_key(path);
    // The other files of the series may be on other nodes.
    return key &&
           (has_series_content[*key] || (spec.node_local() && is_label_without_data_file(files, path)));
  };
  for (auto& [path, file] : files) {
    if (repeated_sizes.contains(file.size()))
      file.set_has_no_rows(has_no_rows(file_system, unfiltered_spec, file));
    if (!has_no_content(file_system, file) ||
        (!is_data_file_name(get_file_name(path), data_extensions) && !is_in_series(path)))
      continue;
    file.set_is_unconfirmed_empty(!delivery.is_certainly_excluded(files, path) &&
                                  !delivery.has_success_marker(path));
  }
}

std::string find_unconfirmed_empty_file(std::span<const ReadArguments> read_tasks) {
  std::string path;
  for (const ReadArguments& task : read_tasks) {
    for (const FileRange& range : task.ranges()) {
      const FrozenFile& file = range.file();
      if (file.is_unconfirmed_empty() && (path.empty() || file.copies(0).path() < path))
        path = file.copies(0).path();
    }
  }
  return path;
}

void check_no_empty_file_among_headers(const std::string& path, const ColumnChoices& choices) {
  const auto named = std::ranges::find_if(choices.choices(), &ColumnChoice::has_names);
  if (path.empty() || named == choices.choices().end()) return;
  throw Error(
      ErrorCode::kInvalidInput,
      "{}: the file is empty, without the header that {} has, as after a failed export; export it again, or "
      "confirm that it has no rows with a _SUCCESS file beside it or with --manifest",
      path, named->path());
}

}  // namespace roundtrip
