#include "storage/blob_file.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/divider.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

constexpr uint64_t kBlobFileMagic = 0x0A0D424F4C425452;  // "RTBLOB\r\n"
constexpr uint32_t kBlobFileVersion = 1;
// Verifying a batch right after reading it finds its bytes in the processor's cache.
constexpr size_t kBatchChunkCount = 64;

// Every version keeps this layout, so that a newer file is never mistaken for a corrupt one.
struct Footer {
  uint64_t size;
  uint64_t checksum;
  uint32_t id_size;
  uint32_t version;
  uint64_t footer_checksum;  // of the blob ID and the fields above
  uint64_t magic;
};
static_assert(sizeof(Footer) == 40);

uint64_t compute_seed(std::string_view blob_id) { return compute_checksum(as_bytes(blob_id)); }
uint64_t get_chunk_count(uint64_t size) { return divide_rounding_up(size, kChunkBytes); }

// Mixing the index in afterwards keeps XXH3 on its unseeded path, which derives no secret per call.
uint64_t compute_chunk_checksum(ByteSpan chunk, uint64_t seed, uint64_t chunk_index) {
  return compute_checksum(chunk) ^ mix_bits(seed + chunk_index);
}

uint64_t compute_footer_checksum(const Footer& footer, std::string_view blob_id) {
  return compute_checksum({reinterpret_cast<const uint8_t*>(&footer), offsetof(Footer, footer_checksum)},
                          compute_seed(blob_id));
}

// `output` is whole chunks, at most kBatchChunkCount; the blob's last chunk may be short.
void read_chunks(File& file, const BlobRef& blob, uint64_t first_chunk, std::span<uint8_t> output) {
  const size_t chunk_count = get_chunk_count(output.size());
  std::array<uint8_t, kBatchChunkCount * sizeof(uint64_t)> checksums;
  file.read_at(blob.size() + first_chunk * sizeof(uint64_t),
               {checksums.data(), chunk_count * sizeof(uint64_t)});
  file.read_at(first_chunk * kChunkBytes, output);
  const uint64_t seed = compute_seed(blob.id());
  for (size_t index = 0; index < chunk_count; ++index) {
    const size_t start = index * kChunkBytes;
    const ByteSpan chunk = output.subspan(start, std::min(kChunkBytes, output.size() - start));
    if (compute_chunk_checksum(chunk, seed, first_chunk + index) !=
        load_unaligned<uint64_t>(&checksums[index * sizeof(uint64_t)])) {
      throw Error(ErrorCode::kCorrupt, "blob {}: checksum mismatch in the {} bytes at offset {}", blob.id(),
                  chunk.size(), first_chunk * kChunkBytes + start);
    }
  }
}

}  // namespace

BlobChecksummer::BlobChecksummer(std::string blob_id)
    : blob_id_(std::move(blob_id)), seed_(compute_seed(blob_id_)) {}

void BlobChecksummer::append(ByteSpan bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    const ByteSpan part = bytes.first(std::min(bytes.size(), kChunkBytes - partial_chunk_.size()));
    bytes = bytes.subspan(part.size());
    if (part.size() == kChunkBytes) {
      add_chunk(part);
      continue;
    }
    partial_chunk_.append(part);
    if (partial_chunk_.size() == kChunkBytes) add_chunk(partial_chunk_);
  }
}

void BlobChecksummer::add_chunk(ByteSpan chunk) {
  chunk_checksums_.push_back(compute_chunk_checksum(chunk, seed_, chunk_checksums_.size()));
  partial_chunk_.clear();
}

BlobRef BlobChecksummer::finish() {
  if (!partial_chunk_.empty()) add_chunk(partial_chunk_);
  BlobRef blob;
  blob.set_id(blob_id_);
  blob.set_size(size_);
  blob.set_checksum(compute_checksum(as_bytes(chunk_checksums_), size_));
  return blob;
}

Buffer BlobChecksummer::encode_trailer(const BlobRef& blob) const {
  Footer footer{blob.size(), blob.checksum(), static_cast<uint32_t>(blob_id_.size()), kBlobFileVersion,
                0,           kBlobFileMagic};
  footer.footer_checksum = compute_footer_checksum(footer, blob_id_);
  Buffer trailer(as_bytes(chunk_checksums_));
  trailer.append(as_bytes(blob_id_));
  append_value(trailer, footer);
  return trailer;
}

std::optional<BlobRef> read_blob_trailer(File& file) {
  constexpr size_t kTailBytes = 512;  // holds the footer and the longest ID
  const uint64_t file_size = file.get_size();
  if (file_size < sizeof(Footer)) return std::nullopt;
  Buffer tail(std::min<uint64_t>(file_size, kTailBytes));
  file.read_at(file_size - tail.size(), tail);
  const size_t footer_offset = tail.size() - sizeof(Footer);
  const auto footer = load_unaligned<Footer>(&tail[footer_offset]);
  if (footer.magic != kBlobFileMagic) return std::nullopt;

  const std::string_view blob_id =
      as_text(ByteSpan(tail).first(footer_offset).last(std::min<size_t>(footer.id_size, footer_offset)));
  if (footer.footer_checksum != compute_footer_checksum(footer, blob_id)) {
    throw Error(ErrorCode::kCorrupt, "checksum mismatch in the footer of a blob file");
  }
  if (footer.version != kBlobFileVersion) {
    throw Error(ErrorCode::kInvalidInput, "blob {} has file format version {}; this program reads version {}",
                blob_id, footer.version, kBlobFileVersion);
  }
  const uint64_t expected_size =
      footer.size + get_chunk_count(footer.size) * sizeof(uint64_t) + footer.id_size + sizeof(Footer);
  if (file_size != expected_size) {
    throw Error(ErrorCode::kCorrupt, "the file of blob {} has {} bytes; expected {}", blob_id, file_size,
                expected_size);
  }
  BlobRef blob;
  blob.set_id(blob_id);
  blob.set_size(footer.size);
  blob.set_checksum(footer.checksum);
  return blob;
}

void read_verified_range(File& file, const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) {
  while (!output.empty()) {
    const size_t skipped_bytes = offset % kChunkBytes;
    size_t size = std::min(output.size(), kBatchChunkCount * kChunkBytes) / kChunkBytes * kChunkBytes;
    if (skipped_bytes == 0 && size > 0) {
      read_chunks(file, blob, offset / kChunkBytes, output.first(size));
    } else {  // part of one chunk
      std::array<uint8_t, kChunkBytes> chunk;
      const size_t chunk_size = std::min<uint64_t>(kChunkBytes, blob.size() - (offset - skipped_bytes));
      read_chunks(file, blob, offset / kChunkBytes, {chunk.data(), chunk_size});
      size = std::min(output.size(), chunk_size - skipped_bytes);
      std::copy_n(&chunk[skipped_bytes], size, output.data());
    }
    offset += size;
    output = output.subspan(size);
  }
}

void check_blob_range(const BlobRef& blob, uint64_t offset, uint64_t size) {
  if (offset > blob.size() || size > blob.size() - offset) {
    throw Error(ErrorCode::kCorrupt, "{} bytes at offset {} exceed the {} bytes of blob {}", size, offset,
                blob.size(), blob.id());
  }
}

}  // namespace roundtrip
