// The file that holds one copy of a blob (docs/internals/formats.md):
//
//   payload | one checksum per kChunkBytes of payload | blob ID | footer
//
// The payload comes first and is contiguous, so it is written and read without a staging copy. A chunk's
// checksum is seeded with the blob ID and the chunk's index, so a chunk of another blob or offset fails
// verification.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "storage/blob.pb.h"
#include "storage/file_system.h"

namespace roundtrip {

inline constexpr size_t kChunkBytes = 4096;

// Computes a blob's checksums while its payload streams by. Holds 0.2% of the payload's size.
class BlobChecksummer {
 public:
  explicit BlobChecksummer(std::string blob_id);

  void append(ByteSpan bytes);
  uint64_t get_size() const { return size_; }
  // Ends the payload. The result has no replicas.
  BlobRef finish();
  // After finish: the bytes that follow the payload in the file.
  Buffer encode_trailer(const BlobRef& blob) const;

 private:
  void add_chunk(ByteSpan chunk);

  std::string blob_id_;
  uint64_t seed_;
  uint64_t size_ = 0;
  Buffer partial_chunk_;
  Array<uint64_t> chunk_checksums_;
};

// Reads a file's identity from its trailer. Returns nothing if the file does not end with the magic. Throws
// kCorrupt, or kInvalidInput if the trailer is intact but of another format version.
std::optional<BlobRef> read_blob_trailer(File& file);

// Reads payload bytes of the file whose identity is `blob`, and verifies every chunk that they touch. The
// range must lie inside the payload. Throws kCorrupt.
void read_verified_range(File& file, const BlobRef& blob, uint64_t offset, std::span<uint8_t> output);

// Throws kCorrupt unless the range lies inside `blob`: offsets come from the stored formats that blobs hold.
void check_blob_range(const BlobRef& blob, uint64_t offset, uint64_t size);

}  // namespace roundtrip
