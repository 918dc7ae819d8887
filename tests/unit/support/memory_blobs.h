// A thread-safe, in-memory blob store for unit tests.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/hash.h"
#include "storage/blob_access.h"

namespace roundtrip {

// A blob's ID is "job/attempt/NAME".
class MemoryBlobs : public BlobAccess {
 public:
  std::unique_ptr<BlobWriter> create_blob(std::string_view name,
                                          BlobLifetime = BlobLifetime::kPermanent) override {
    return create_placed_blob(name, {});
  }
  std::unique_ptr<BlobWriter> create_placed_blob(std::string_view name,
                                                 std::span<const std::string> replicas) {
    BlobRef blob;
    blob.set_id("job/attempt/" + std::string(name));
    blob.mutable_replicas()->Assign(replicas.begin(), replicas.end());
    return std::make_unique<Writer>(*this, std::move(blob));
  }

  void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) override {
    const std::lock_guard lock(mutex_);
    const auto entry = blobs_.find(blob.id());
    if (entry == blobs_.end()) throw Error(ErrorCode::kUnavailable, "blob {} has no replica", blob.id());
    const Buffer& bytes = entry->second;
    if (offset > bytes.size() || output.size() > bytes.size() - offset) {
      throw Error(ErrorCode::kCorrupt, "{} bytes at offset {} exceed the {} bytes of blob {}", output.size(),
                  offset, bytes.size(), blob.id());
    }
    std::copy_n(bytes.data() + offset, output.size(), output.data());
    ++read_count_;
  }

  BlobRef write_blob(std::string_view name, ByteSpan bytes) {
    const auto writer = create_blob(name);
    writer->append(bytes);
    return writer->finish();
  }
  void delete_blob(const BlobRef& blob) {
    const std::lock_guard lock(mutex_);
    blobs_.erase(blob.id());
  }

  size_t get_blob_count() const {
    const std::lock_guard lock(mutex_);
    return blobs_.size();
  }
  uint64_t get_stored_bytes() const {
    const std::lock_guard lock(mutex_);
    uint64_t total = 0;
    for (const auto& [id, bytes] : blobs_) total += bytes.size();
    return total;
  }
  uint64_t get_read_count() const {
    const std::lock_guard lock(mutex_);
    return read_count_;
  }

 private:
  class Writer : public BlobWriter {
   public:
    Writer(MemoryBlobs& store, BlobRef blob) : store_(store), blob_(std::move(blob)) {}

    void append(ByteSpan bytes) override { bytes_.append(bytes); }
    BlobRef finish() override {
      blob_.set_size(bytes_.size());
      blob_.set_checksum(compute_checksum(bytes_));
      const std::lock_guard lock(store_.mutex_);
      if (!store_.blobs_.emplace(blob_.id(), std::move(bytes_)).second) {
        throw Error(ErrorCode::kConflict, "blob {} already exists", blob_.id());
      }
      return blob_;
    }

   private:
    MemoryBlobs& store_;
    BlobRef blob_;
    Buffer bytes_;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Buffer> blobs_;
  uint64_t read_count_ = 0;
};

}  // namespace roundtrip
