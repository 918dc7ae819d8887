// Deletes the copies of blobs that no commit names and none ever will. A blob is garbage only if
//
//   - the metadata has a record of its job, or of the job's deletion: lost metadata deletes nothing;
//   - its attempt is of this epoch and closed, or of an earlier epoch. Every coordinator commits only its own
//     attempts, so neither an earlier nor a later one can still commit the blob;
//   - the commits that made it garbage are durable.
#pragma once

#include <map>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class GarbageCollector {
 public:
  explicit GarbageCollector(CoordinatorContext& context) : context_(context) {}

  void collect_garbage();

 private:
  void request_deletions();

  CoordinatorContext& context_;
  ScanLimiter scan_limiter_{context_.environment};
  // By node. Until then its inventory may still list what it was told to delete.
  std::map<NodeIndex, double> quiet_end_times_;
};

}  // namespace roundtrip
