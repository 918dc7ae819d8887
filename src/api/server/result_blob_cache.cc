#include "api/server/result_blob_cache.h"

#include "api/protocol/api_error.h"

namespace roundtrip {

BlobRef ResultBlobCache::find_blob(const std::string& job, const std::string& blob_id, bool refresh) {
  const std::lock_guard lock(mutex_);
  if (refresh || job != job_ || !blobs_.contains(blob_id)) {
    const ResultSnapshot snapshot = client_.get_results(job);
    job_ = job;
    blobs_.clear();
    for (const BlobRef& shard : snapshot.component_table()) blobs_[shard.id()] = shard;
    for (const FinishedRange& range : snapshot.ranges()) {
      for (const RangeSegment& segment : range.segments()) {
        if (segment.has_blob()) blobs_[segment.blob().id()] = segment.blob();
      }
    }
  }
  const auto entry = blobs_.find(blob_id);
  if (entry == blobs_.end()) throw ApiError(ApiErrorKind::kNotFound, "job {} has no blob {}", job, blob_id);
  return entry->second;
}

}  // namespace roundtrip
