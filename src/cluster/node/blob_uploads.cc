#include "cluster/node/blob_uploads.h"

#include "base/bytes.h"
#include "base/clock.h"

namespace roundtrip {
namespace {

constexpr double kIdleTimeoutSeconds = 120;

}  // namespace

std::optional<BlobRef> BlobUploads::write_part(const WriteBlobCommand& part, uint64_t epoch) {
  const std::string blob_id = part.prefix() + "/" + part.name();
  Upload upload{.epoch = epoch};
  if (part.offset() == 0) {
    upload.attempt = blobs_.open_attempt(part.prefix(), part.placement());
    upload.writer = upload.attempt->create_blob(part.name());
  } else {
    const std::lock_guard lock(mutex_);
    if (auto entry = uploads_.extract(blob_id)) upload = std::move(entry.mapped());
  }
  if (upload.size != part.offset()) {
    throw Error(ErrorCode::kUnavailable,
                "the upload of blob {} has {} bytes, but its next part has offset {}", blob_id, upload.size,
                part.offset());
  }
  upload.writer->append(as_bytes(part.contents()));
  if (!part.has_more()) return upload.writer->finish();
  upload.size += part.contents().size();
  upload.write_time = get_monotonic_seconds();
  const std::lock_guard lock(mutex_);
  uploads_.emplace(blob_id, std::move(upload));
  return std::nullopt;
}

void BlobUploads::discard_abandoned_uploads(uint64_t epoch) {
  // Destroying a writer may wait for the disk, so it happens after the lock is released.
  std::map<std::string, Upload> abandoned;
  const std::lock_guard lock(mutex_);
  for (auto next = uploads_.begin(); next != uploads_.end();) {
    const auto entry = next++;
    if (entry->second.epoch < epoch ||
        get_monotonic_seconds() > entry->second.write_time + kIdleTimeoutSeconds)
      abandoned.insert(uploads_.extract(entry));
  }
}

}  // namespace roundtrip
