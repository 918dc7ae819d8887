#pragma once

#include "base/hash.h"
#include "storage/blob_access.h"

namespace roundtrip {

// Forwards to another writer, and computes a checksum that, unlike BlobRef::checksum, does not depend on the
// blob's ID. It is equal for equal sequences of appends.
class ContentChecksumWriter : public BlobWriter {
 public:
  explicit ContentChecksumWriter(std::unique_ptr<BlobWriter> writer) : writer_(std::move(writer)) {}

  void append(ByteSpan bytes) override {
    checksum_ = compute_checksum(bytes, checksum_);
    writer_->append(bytes);
  }
  BlobRef finish() override { return writer_->finish(); }
  void defer_sync() override { writer_->defer_sync(); }
  uint64_t get_checksum() const { return checksum_; }

 private:
  std::unique_ptr<BlobWriter> writer_;
  uint64_t checksum_ = 0;
};

}  // namespace roundtrip
