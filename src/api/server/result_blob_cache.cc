#include "api/server/result_blob_cache.h"

#include "api/protocol/api_error.h"
#include "api/protocol/limits.h"
#include "base/clock.h"

namespace roundtrip {
namespace {

constexpr double kIdleSecondsMax = 30;

}  // namespace

std::shared_ptr<ResultBlobCache::JobBlobs> ResultBlobCache::get_job_blobs(const std::string& job) {
  const std::lock_guard lock(mutex_);
  const double now = get_monotonic_seconds();
  entries_[job].use_time = now;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.use_time + kIdleSecondsMax < now; });
  // Each download has a connection.
  if (entries_.size() > kConnectionCountMax)
    entries_.erase(
        std::ranges::min_element(entries_, {}, [](const auto& entry) { return entry.second.use_time; }));
  return entries_[job].job_blobs;
}

BlobRef ResultBlobCache::find_blob(const std::string& job, const std::string& blob_id, bool refresh) {
  // The lease of the job's name also ends the reads of a deleted job on a node that is cut off.
  const std::shared_ptr<const JobComponents> components = client_.find_components(job);
  const std::shared_ptr<JobBlobs> job_blobs = get_job_blobs(components ? components->job_id : job);
  const std::lock_guard lock(job_blobs->mutex);
  std::unordered_map<std::string, BlobRef>& blobs = job_blobs->blobs;
  if (refresh || !components || !blobs.contains(blob_id)) {
    const ResultSnapshot snapshot = client_.get_results(job);
    blobs.clear();
    if (snapshot.has_excluded_accounts())
      blobs[snapshot.excluded_accounts().id()] = snapshot.excluded_accounts();
    for (const BlobRef& shard : snapshot.component_table()) blobs[shard.id()] = shard;
    for (const FinishedRange& range : snapshot.ranges()) {
      // A download that began before its range was computed again still needs the superseded segments.
      for (const auto* segments : {&range.segments(), &range.superseded_segments()}) {
        for (const RangeSegment& segment : *segments) {
          if (segment.has_blob()) blobs[segment.blob().id()] = segment.blob();
        }
      }
    }
  }
  const auto entry = blobs.find(blob_id);
  if (entry == blobs.end()) throw ApiError(ApiErrorKind::kNotFound, "job {} has no blob {}", job, blob_id);
  return entry->second;
}

}  // namespace roundtrip
