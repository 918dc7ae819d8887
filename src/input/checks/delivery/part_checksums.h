// Hadoop keeps the CRC-32 of each chunk of a part in .NAME.crc. A listing compares the parts with these files
// as far as one thread can afford, and defers the rest to the tasks that read the parts.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "input/files/input_file.h"

namespace roundtrip {

inline constexpr uint64_t kChecksumHeaderBytes = 8;
inline constexpr uint64_t kChecksumChunkBytes = 512;
inline constexpr uint64_t kComparedChunkBytesMax = 1 << 20;
// A prefix of this size is longer than a header, whatever its line ends.
inline constexpr uint64_t kHeaderBytesMax = 64 << 10;

// NAME, if `name` is .NAME.crc.
std::optional<std::string> find_checksummed_name(const std::string& name);
std::string get_checksum_path(const std::string& part_path);

// Identifies a part that was renamed or compressed. The CRC-32 values of an empty part are 0.
struct PartSignature {
  uint64_t checksum_file_size = 0;
  uint32_t first_checksum = 0;
  uint32_t last_checksum = 0;

  auto operator<=>(const PartSignature&) const = default;
};

// At most `size` bytes.
std::string read_chunk(InputFileSystem& file_system, const ListedFile& file, uint64_t offset,
                       uint64_t size = kChecksumChunkBytes);
uint32_t compute_crc32(std::string_view bytes);
uint64_t compute_checksum_file_size(uint64_t part_bytes, uint64_t chunk_bytes);
uint64_t compute_checksum_file_size(const ListedFile& file, uint64_t chunk_bytes = kChecksumChunkBytes);

// Both are absent if `file` is no checksum file of Hadoop, and the chunk size also if it exceeds
// kComparedChunkBytesMax.
std::optional<PartSignature> try_read_part_signature(InputFileSystem& file_system, const ListedFile& file);
std::optional<uint64_t> try_read_chunk_size(InputFileSystem& file_system, const ListedFile& file);

// Whether Hadoop's `checksum_file` was written for other content than that of `part`. False if it has another
// format.
bool has_checksum_mismatch(InputFileSystem& file_system, const ListedFile& part,
                           const ListedFile& checksum_file);

// `path`, followed by the target of each symbolic link in the chain that starts there.
std::vector<std::string> list_link_chain(const InputFileSystem& file_system, const std::string& path);

// Visits each .NAME.crc of `directory` beside which NAME does not exist. Visits none if access is denied.
void visit_orphaned_checksum_files(InputFileSystem& file_system, const std::string& directory,
                                   const std::function<void(const ListedFile&)>& visit);

std::string format_checksum_mismatch(const ListedFile& part, const std::string& checksum_path);

// The size and the chunks at both ends of a part's content.
class PartSummary {
 public:
  explicit PartSummary(uint64_t chunk_bytes = kChecksumChunkBytes) : chunk_bytes_(chunk_bytes) {}
  // Of the stored bytes of `file`. Reads only its ends.
  PartSummary(InputFileSystem& file_system, const ListedFile& file);

  void append_content(std::string_view bytes);
  PartSignature compute_signature() const;
  // Whether `checksum_file` is that of the content, or of the stored bytes of `part`, which has that content.
  bool matches_compressed_part(InputFileSystem& file_system, const ListedFile& part,
                               const ListedFile& checksum_file) const;
  // Whether `checksum_file` has the first and the last whole chunk of the content at their indices, and a
  // further one. False unless the whole chunks include two lines, since parts may share a header.
  bool is_prefix_of_part(InputFileSystem& file_system, const ListedFile& checksum_file) const;
  // Whether the part of `checksum_file`, of which the content is a prefix, continues with the start of
  // `next_bytes` up to the end of a chunk.
  bool is_continued_by(InputFileSystem& file_system, const ListedFile& checksum_file,
                       std::string_view next_bytes) const;

 private:
  uint64_t chunk_bytes_;
  uint64_t size_ = 0;
  std::string head_;                 // the first chunk
  std::string tail_;                 // the last 2 * `chunk_bytes_` bytes
  std::vector<uint64_t> line_ends_;  // the offsets of the first two
};

// Runs a deferred check against OWN_CHECKSUM_FILE. Throws kInvalidInput if `part` does not match.
void check_stored_part(InputFileSystem& file_system, const ListedFile& part);

// Runs the other deferred checks, whose checksums are of the content that the reader decompresses.
class DecompressedPartCheck {
 public:
  // Absent if the listing has deferred no such check, or if the checksum file is gone. `file_system` outlives
  // the result.
  static std::optional<DecompressedPartCheck> try_create(InputFileSystem& file_system,
                                                         const ListedFile& part);

  // Throws kInvalidInput if `is_last` and the content does not match.
  void append_content(std::string_view bytes, bool is_last);

 private:
  DecompressedPartCheck(InputFileSystem& file_system, ListedFile part)
      : file_system_(&file_system), part_(std::move(part)) {}

  void check_renamed_part() const;

  InputFileSystem* file_system_;
  ListedFile part_;
  std::optional<ListedFile> checksum_file_;  // unless the part was renamed
  PartSummary summary_;
};

}  // namespace roundtrip
