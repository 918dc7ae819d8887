#include "input/checks/delivery/part_checksums.h"

#include <arrow/buffer.h>

#include <array>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <deque>
#include <filesystem>
#include <mutex>

#include "base/bytes.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/s3_uri.h"
#include "input/checks/check_table.h"
#include "input/checks/delivery/directory_check.h"
#include "input/files/file_format.h"

namespace roundtrip {
namespace {

using arrow::fs::FileType;

// 0 if `bytes` ends before the field does.
uint32_t decode_checksum_field(std::string_view bytes, size_t offset) {
  if (offset + sizeof(uint32_t) > bytes.size()) return 0;
  return boost::endian::load_big_u32(as_bytes(bytes).data() + offset);
}

uint32_t read_chunk_checksum(InputFileSystem& file_system, const ListedFile& checksum_file,
                             uint64_t chunk_index) {
  const uint64_t offset = kChecksumHeaderBytes + chunk_index * sizeof(uint32_t);
  return decode_checksum_field(read_chunk(file_system, checksum_file, offset, sizeof(uint32_t)), 0);
}

// Access may be limited to the parts.
std::optional<ListedFile> find_readable_file(InputFileSystem& file_system, const std::string& path) {
  try {
    if (!is_s3_uri(path) && file_system.get_info(path).type != FileType::File) return std::nullopt;
    return file_system.find_version(path);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return std::nullopt;
  }
}

// As read_chunk, but empty if access is denied, which HEAD does not show for an archived object.
std::string read_checksum_file_start(InputFileSystem& file_system, const ListedFile& file) {
  try {
    return read_chunk(file_system, file, 0);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return "";
  }
}

// The names of the checksum files that the read tasks of this process have found, so that one search of a
// directory serves all its parts. An entry may be stale, so the caller reads the file again. Thread-safe.
class ChecksumNameCache {
 public:
  std::optional<std::string> find_name(const PartSignature& signature) {
    const std::scoped_lock lock(mutex_);
    const auto entry = names_.find(signature);
    return entry == names_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Evicts all earlier entries if they exceed kEntryCountMax.
  void add_names(std::map<PartSignature, std::string> names) {
    const std::scoped_lock lock(mutex_);
    if (names_.size() <= kEntryCountMax) names.merge(names_);
    names_ = std::move(names);
  }

 private:
  static constexpr size_t kEntryCountMax = 1 << 15;

  std::mutex mutex_;
  std::map<PartSignature, std::string> names_;
};

// Two listings cost fewer requests than one for each part.
void visit_orphaned_checksum_objects(InputFileSystem& file_system, const std::string& directory,
                                     const std::function<void(const ListedFile&)>& visit) {
  std::deque<uint64_t> name_hashes;
  file_system.list_directory(directory, [&](const PathInfo& entry) {
    if (const std::string name = get_file_name(entry.file.path()); !find_checksummed_name(name))
      name_hashes.push_back(compute_checksum(as_bytes(name)));
    return false;
  });
  std::ranges::sort(name_hashes);
  file_system.list_directory(directory, [&](const PathInfo& entry) {
    const auto part_name = find_checksummed_name(get_file_name(entry.file.path()));
    if (part_name && entry.type == FileType::File &&
        !std::ranges::binary_search(name_hashes, compute_checksum(as_bytes(*part_name))))
      visit(entry.file);
    return false;
  });
}

}  // namespace

std::optional<std::string> find_checksummed_name(const std::string& name) {
  constexpr std::string_view kSuffix = ".crc";
  if (!name.starts_with('.') || !name.ends_with(kSuffix) || name.size() <= kSuffix.size() + 1)
    return std::nullopt;
  return name.substr(1, name.size() - kSuffix.size() - 1);
}

std::string get_checksum_path(const std::string& part_path) {
  return fmt::format("{}/.{}.crc", get_parent_path(part_path), get_file_name(part_path));
}

std::string read_chunk(InputFileSystem& file_system, const ListedFile& file, uint64_t offset, uint64_t size) {
  if (offset >= file.size()) return "";
  return get_read_result(file_system.open_file(file)->ReadAt(offset, std::min(size, file.size() - offset)),
                         file.path())
      ->ToString();
}

uint32_t compute_crc32(std::string_view bytes) {
  boost::crc_32_type checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  return checksum.checksum();
}

std::optional<PartSignature> try_read_part_signature(InputFileSystem& file_system, const ListedFile& file) {
  const std::string bytes = read_checksum_file_start(file_system, file);
  if (!bytes.starts_with(std::string_view("crc\0", 4))) return std::nullopt;
  if (file.size() <= kChecksumHeaderBytes) return PartSignature{file.size(), 0, 0};
  return PartSignature{
      file.size(), decode_checksum_field(bytes, kChecksumHeaderBytes),
      decode_checksum_field(read_chunk(file_system, file, file.size() - sizeof(uint32_t)), 0)};
}

uint64_t compute_checksum_file_size(uint64_t part_bytes, uint64_t chunk_bytes) {
  const uint64_t chunk_count = (part_bytes + chunk_bytes - 1) / chunk_bytes;
  return kChecksumHeaderBytes + chunk_count * sizeof(uint32_t);
}

uint64_t compute_checksum_file_size(const ListedFile& file, uint64_t chunk_bytes) {
  return compute_checksum_file_size(file.size(), chunk_bytes);
}

std::optional<uint64_t> try_read_chunk_size(InputFileSystem& file_system, const ListedFile& file) {
  const std::string header = read_checksum_file_start(file_system, file);
  const uint64_t chunk_bytes = decode_checksum_field(header, sizeof(uint32_t));
  if (!header.starts_with(std::string_view("crc\0", 4)) || chunk_bytes == 0 ||
      chunk_bytes > kComparedChunkBytesMax)
    return std::nullopt;
  return chunk_bytes;
}

bool has_checksum_mismatch(InputFileSystem& file_system, const ListedFile& part,
                           const ListedFile& checksum_file) {
  if (checksum_file.size() < kChecksumHeaderBytes) return false;
  const auto checksums = file_system.open_file(checksum_file);
  const auto read_field = [&](uint64_t offset) {
    std::array<unsigned char, sizeof(uint32_t)> bytes{};
    get_read_result(checksums->ReadAt(offset, bytes.size(), bytes.data()), checksum_file.path());
    return boost::endian::load_big_u32(bytes.data());
  };
  constexpr uint32_t kMagicNumber = 0x63726300;  // "crc\0"
  const uint64_t chunk_bytes = read_field(0) == kMagicNumber ? read_field(sizeof(uint32_t)) : 0;
  if (chunk_bytes == 0) return false;
  if (checksum_file.size() != compute_checksum_file_size(part, chunk_bytes)) return true;
  if (part.size() == 0 || chunk_bytes > kComparedChunkBytesMax) return false;
  // A truncation within the last chunk leaves the chunk count unchanged.
  const uint64_t offset = (part.size() - 1) / chunk_bytes * chunk_bytes;
  const auto chunk =
      get_read_result(file_system.open_file(part)->ReadAt(offset, part.size() - offset), part.path());
  boost::crc_32_type checksum;
  checksum.process_bytes(chunk->data(), chunk->size());
  return checksum.checksum() != read_field(checksum_file.size() - sizeof(uint32_t));
}

std::vector<std::string> list_link_chain(const InputFileSystem& file_system, const std::string& path) {
  constexpr size_t kLinkCountMax = 40;  // as in Linux
  std::vector<std::string> paths{path};
  while (!is_s3_uri(path) && paths.size() <= kLinkCountMax) {
    file_system.report_access(paths.back());
    std::error_code error;
    const std::filesystem::path target = std::filesystem::read_symlink(paths.back(), error);
    if (error) break;
    paths.push_back(std::filesystem::path(paths.back()).parent_path() / target);
  }
  return paths;
}

void visit_orphaned_checksum_files(InputFileSystem& file_system, const std::string& directory,
                                   const std::function<void(const ListedFile&)>& visit) {
  try {
    if (is_s3_uri(directory)) {
      visit_orphaned_checksum_objects(file_system, directory, visit);
      return;
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return;
  }
  file_system.visit_local_names(directory, [&](const std::string& name) {
    const std::optional<std::string> part_name = find_checksummed_name(name);
    if (!part_name) return;
    const std::string part_path = directory + '/' + *part_name;
    file_system.report_access(part_path);
    // An unselected link may lead to a hung mount.
    if (std::error_code ignored; exists(std::filesystem::symlink_status(part_path, ignored))) return;
    if (const auto file = find_readable_file(file_system, directory + '/' + name)) visit(*file);
  });
}

std::string format_checksum_mismatch(const ListedFile& part, const std::string& checksum_path) {
  const bool is_beside_part = get_parent_path(checksum_path) == get_parent_path(part.path());
  return format_check_failure(
      InputCheck::kPartChecksum,
      fmt::format("{}: the file of {} bytes does not match its checksum file {}, so it is truncated or was "
                  "edited; complete the delivery, or "
                  "state the files and their sizes with --manifest",
                  part.path(), part.size(), is_beside_part ? get_file_name(checksum_path) : checksum_path));
}

PartSummary::PartSummary(InputFileSystem& file_system, const ListedFile& file) : PartSummary() {
  append_content(read_chunk(file_system, file, 0, kHeaderBytesMax));
  if (size_ + 2 * chunk_bytes_ < file.size()) size_ = file.size() - 2 * chunk_bytes_;
  append_content(read_chunk(file_system, file, size_, 2 * chunk_bytes_));
  if (size_ != file.size())
    throw Error(ErrorCode::kUnavailable, "{}: the file changed while the input was listed", file.path());
}

void PartSummary::append_content(std::string_view bytes) {
  for (size_t offset = 0; line_ends_.size() < 2 && offset < bytes.size(); ++offset) {
    if (bytes[offset] == '\n' || size_ + offset + 2 >= kHeaderBytesMax) line_ends_.push_back(size_ + offset);
  }
  head_ += bytes.substr(0, chunk_bytes_ - head_.size());
  const size_t tail_bytes = 2 * chunk_bytes_;
  tail_ += bytes.substr(bytes.size() - std::min(bytes.size(), tail_bytes));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), tail_bytes));
  size_ += bytes.size();
}

PartSignature PartSummary::compute_signature() const {
  const size_t last_chunk_bytes = size_ == 0 ? 0 : (size_ - 1) % chunk_bytes_ + 1;
  return {compute_checksum_file_size(size_, chunk_bytes_), compute_crc32(head_),
          compute_crc32(std::string_view(tail_).substr(tail_.size() - last_chunk_bytes))};
}

bool PartSummary::matches_compressed_part(InputFileSystem& file_system, const ListedFile& part,
                                          const ListedFile& checksum_file) const {
  const std::optional<PartSignature> expected = try_read_part_signature(file_system, checksum_file);
  // A part that was written compressed may have got only its extension afterwards.
  return !expected || expected == compute_signature() ||
         !has_checksum_mismatch(file_system, part, checksum_file);
}

bool PartSummary::is_prefix_of_part(InputFileSystem& file_system, const ListedFile& checksum_file) const {
  const uint64_t whole_bytes = size_ - size_ % chunk_bytes_;
  if (line_ends_.size() < 2 || line_ends_.back() >= whole_bytes ||
      checksum_file.size() <= compute_checksum_file_size(whole_bytes, chunk_bytes_))
    return false;
  const std::string_view last_whole_chunk =
      std::string_view(tail_).substr(tail_.size() - size_ % chunk_bytes_ - chunk_bytes_, chunk_bytes_);
  return read_chunk_checksum(file_system, checksum_file, whole_bytes / chunk_bytes_ - 1) ==
             compute_crc32(last_whole_chunk) &&
         read_chunk_checksum(file_system, checksum_file, 0) == compute_crc32(head_);
}

bool PartSummary::is_continued_by(InputFileSystem& file_system, const ListedFile& checksum_file,
                                  std::string_view next_bytes) const {
  const uint32_t expected_checksum = read_chunk_checksum(file_system, checksum_file, size_ / chunk_bytes_);
  const size_t partial_bytes = size_ % chunk_bytes_;
  boost::crc_32_type checksum;
  checksum.process_bytes(tail_.data() + tail_.size() - partial_bytes, partial_bytes);
  // The last chunk of the part may have any size.
  return std::ranges::any_of(next_bytes.substr(0, chunk_bytes_ - partial_bytes), [&](char byte) {
    checksum.process_byte(byte);
    return checksum.checksum() == expected_checksum;
  });
}

void check_stored_part(InputFileSystem& file_system, const ListedFile& part) {
  if (part.deferred_check().source() != DeferredChecksumCheck::OWN_CHECKSUM_FILE) return;
  const auto checksum_file = find_readable_file(file_system, get_checksum_path(part.path()));
  try {
    if (!checksum_file || !has_checksum_mismatch(file_system, part, *checksum_file)) return;
  } catch (const Error& error) {
    // Access may be limited to the parts, and the reader reports an unreadable one.
    if (error.get_code() != ErrorCode::kInvalidInput) throw;
    return;
  }
  throw Error(ErrorCode::kInvalidInput, "{}", format_checksum_mismatch(part, checksum_file->path()));
}

std::optional<DecompressedPartCheck> DecompressedPartCheck::try_create(InputFileSystem& file_system,
                                                                       const ListedFile& part) {
  if (!part.has_deferred_check() || !is_compressed_text(get_file_format(part.path()))) return std::nullopt;
  DecompressedPartCheck check(file_system, part);
  if (part.deferred_check().source() == DeferredChecksumCheck::ORPHANED_CHECKSUM_FILES) return check;
  if (part.deferred_check().source() != DeferredChecksumCheck::PLAIN_NAME_CHECKSUM_FILE) return std::nullopt;
  for (const std::string& path : list_link_chain(file_system, part.path())) {
    if (get_file_format(path) != get_file_format(part.path())) continue;
    const std::string plain_path = path.substr(0, path.rfind('.'));
    check.checksum_file_ = find_readable_file(file_system, get_checksum_path(plain_path));
    if (!check.checksum_file_ || find_readable_file(file_system, plain_path)) continue;
    if (const auto chunk_bytes = try_read_chunk_size(file_system, *check.checksum_file_)) {
      check.summary_ = PartSummary(*chunk_bytes);
      return check;
    }
  }
  return std::nullopt;
}

void DecompressedPartCheck::append_content(std::string_view bytes, bool is_last) {
  summary_.append_content(bytes);
  if (!is_last) return;
  if (!checksum_file_) {
    check_renamed_part();
  } else if (!summary_.matches_compressed_part(*file_system_, part_, *checksum_file_)) {
    throw Error(ErrorCode::kInvalidInput, "{}", format_checksum_mismatch(part_, checksum_file_->path()));
  }
}

void DecompressedPartCheck::check_renamed_part() const {
  const PartSignature signature = summary_.compute_signature();
  if (signature.last_checksum == part_.deferred_check().expected_last_checksum()) return;
  static ChecksumNameCache cache;
  const std::string directory = get_parent_path(part_.path());
  if (const auto name = cache.find_name(signature)) {
    const auto file = find_readable_file(*file_system_, directory + '/' + *name);
    if (file && try_read_part_signature(*file_system_, *file) == signature) return;
  }
  std::map<PartSignature, std::string> names;
  std::optional<std::string> checksum_path;  // of a longer part
  visit_orphaned_checksum_files(*file_system_, directory, [&](const ListedFile& file) {
    const std::optional<PartSignature> file_signature = try_read_part_signature(*file_system_, file);
    if (!file_signature) return;
    names.emplace(*file_signature, get_file_name(file.path()));
    if (!names.contains(signature) && !checksum_path &&
        file_signature->first_checksum == signature.first_checksum &&
        summary_.is_prefix_of_part(*file_system_, file))
      checksum_path = file.path();
  });
  const bool is_complete = names.contains(signature);
  cache.add_names(std::move(names));
  if (!is_complete && checksum_path)
    throw Error(ErrorCode::kInvalidInput, "{}", format_checksum_mismatch(part_, *checksum_path));
}

}  // namespace roundtrip
