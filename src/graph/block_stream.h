// The framing that the graph's blobs share, so that they are written and read in bounded memory:
//
//   blob  = magic (8 bytes, the last of which is the version), block...
//   block = payload size (4 bytes), payload
//
// The blob store verifies checksums, so the framing has none.
#pragma once

#include <string_view>

#include "base/bytes.h"
#include "storage/blob_access.h"

namespace roundtrip {

class BlockWriter {
 public:
  BlockWriter(BlobWriter& writer, std::string_view magic);
  void write_block(ByteSpan payload);

 private:
  BlobWriter& writer_;
};

// Every method throws kCorrupt if the framing is invalid.
class BlockReader {
 public:
  // `blobs` must outlive the reader.
  BlockReader(BlobSource& blobs, BlobRef blob, std::string_view magic);

  bool is_at_end() const { return position_ == buffer_.size() && next_offset_ == blob_.size(); }
  // The payload is valid until the next call, and followed by kArrayPaddingBytes readable bytes.
  ByteSpan read_block();

 private:
  ByteSpan read_bytes(size_t size);

  BlobSource& blobs_;
  BlobRef blob_;
  Buffer buffer_;
  size_t position_ = 0;       // of the first unread byte of `buffer_`
  uint64_t next_offset_ = 0;  // of the first byte of the blob that is not yet buffered
};

// Writes `values` as its element count and then blocks of elements.
template <class T>
void write_array(BlockWriter& writer, const Array<T>& values) {
  constexpr size_t kBlockBytes = size_t{256} << 10;
  Buffer header;
  append_varint(header, values.size());
  writer.write_block(header);
  const ByteSpan bytes = as_bytes(values);
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
    writer.write_block(bytes.subspan(offset, std::min(kBlockBytes, bytes.size() - offset)));
  }
}

// Throws kCorrupt unless the array has `expected_size` elements.
template <class T>
Array<T> read_array(BlockReader& reader, size_t expected_size) {
  const uint64_t size = ByteReader(reader.read_block()).read_varint();
  if (size != expected_size) {
    throw Error(ErrorCode::kCorrupt, "array has {} elements; {} expected", size, expected_size);
  }
  Array<T> values(size);
  for (size_t offset = 0; offset < values.size_bytes();) {
    const ByteSpan block = reader.read_block();
    if (block.size() > values.size_bytes() - offset) {
      throw Error(ErrorCode::kCorrupt, "block of {} bytes overruns an array of {}", block.size(), size);
    }
    std::memcpy(reinterpret_cast<uint8_t*>(values.data()) + offset, block.data(), block.size());
    offset += block.size();
  }
  return values;
}

}  // namespace roundtrip
