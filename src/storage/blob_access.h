// What a phase or a result reader sees of the replicated blob store. Every method may block, and releases
// the caller's compute slot while it does.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/array.h"
#include "storage/blob.pb.h"

namespace roundtrip {

// Destroying a writer before finish returns discards the blob.
class BlobWriter {
 public:
  virtual ~BlobWriter() = default;
  // Starts replication and write-back at once, and buffers a bounded number of bytes.
  virtual void append(ByteSpan bytes) = 0;
  // Returns when the required number of nodes have synced a copy. Throws kUnavailable or kDiskFull.
  virtual BlobRef finish() = 0;
  // Before the first append: makes finish return as soon as those nodes can read their copy, and are syncing
  // it. Before a commit may name the blob, each must confirm its copy through BlobStore::copy_blob.
  virtual void defer_sync() {}
};

struct RangeRead {
  const BlobRef* blob;
  uint64_t offset;
  std::span<uint8_t> output;
};

class BlobSource {
 public:
  virtual ~BlobSource() = default;
  // Fills `output` with the checksum-verified bytes at `offset`, from the local copy if it is intact and
  // otherwise from any replica. Throws kUnavailable, naming the blob and its replicas, if none can supply
  // them. Thread-safe.
  virtual void read_range(const BlobRef& blob, uint64_t offset, std::span<uint8_t> output) = 0;
  // The same for several ranges, whose round trips may overlap.
  virtual void read_ranges(std::span<const RangeRead> reads) {
    for (const RangeRead& read : reads) read_range(*read.blob, read.offset, read.output);
  }

  Buffer read_blob(const BlobRef& blob) {
    Buffer bytes(blob.size());
    read_range(blob, 0, bytes);
    return bytes;
  }
};

// A temporary blob is consumed by a later phase and can be computed again, so it gets fewer copies.
enum class BlobLifetime : uint8_t { kPermanent, kTemporary };

// The blob store as one attempt sees it.
class BlobAccess : public BlobSource {
 public:
  // `name` is unique within the attempt, over all its workers.
  virtual std::unique_ptr<BlobWriter> create_blob(std::string_view name,
                                                  BlobLifetime lifetime = BlobLifetime::kPermanent) = 0;
};

}  // namespace roundtrip
