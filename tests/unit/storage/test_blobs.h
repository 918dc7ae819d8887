#pragma once

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "base/hash.h"
#include "storage/blob_file.h"
#include "storage/local_store.h"

namespace roundtrip {

// A blob's contents derive from its ID and size, so that a check stores nothing.
inline std::string make_contents(std::string_view blob_id, size_t size) {
  Array<uint64_t> words(size / sizeof(uint64_t) + 1);
  uint64_t state = compute_checksum(as_bytes(blob_id));
  for (uint64_t& word : words) word = mix_bits(++state);
  return std::string(as_text(as_bytes(words).first(size)));
}

inline BlobRef make_blob_ref(const std::string& blob_id, size_t size) {
  BlobChecksummer checksummer(blob_id);
  checksummer.append(as_bytes(make_contents(blob_id, size)));
  return checksummer.finish();
}

inline BlobRef write_copy(LocalStore& store, const std::string& blob_id, size_t size) {
  constexpr size_t kAppendBytes = 3000;  // not a multiple of the chunk size
  const std::string contents = make_contents(blob_id, size);
  const auto writer = store.create_copy(blob_id);
  for (size_t offset = 0; offset < size; offset += kAppendBytes) {
    writer->append(as_bytes(std::string_view(contents).substr(offset, kAppendBytes)));
  }
  BlobRef blob = make_blob_ref(blob_id, size);
  writer->finish(blob.checksum());
  return blob;
}

inline bool has_intact_copy(LocalStore& store, const BlobRef& blob) {
  Buffer bytes(blob.size());
  return store.has_copy(blob.id()) && store.try_read_range(blob, 0, bytes) &&
         as_text(bytes) == make_contents(blob.id(), blob.size());
}

inline std::string get_file_path(std::string blob_id) {
  std::ranges::replace(blob_id, '/', '+');
  return "/blobs/" + blob_id + ".blob";
}

}  // namespace roundtrip
