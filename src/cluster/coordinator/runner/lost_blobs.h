// The blobs of one job that may be computed again: those that are destroyed and, only before the partition
// phase has committed, those that have had no reachable copy for --dead-timeout.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class LostBlobs {
 public:
  LostBlobs(const CoordinatorContext& context, const Job& job) : context_(context), job_(job) {}

  // Measures for how long blobs are unreachable. Call it several times a second.
  void update_timeouts();

  bool contains(const BlobRef& blob) const;
  bool has_timed_out_blob() const { return has_timed_out_blob_; }
  // These two visit only the job's destroyed blobs.
  bool may_have_graph_blob() const;
  size_t count_segments() const;
  bool has_piece() const;
  // The finished ranges with a destroyed segment, ascending. The job must be loaded.
  std::vector<uint32_t> list_ranges() const;

 private:
  size_t count_destroyed_blobs(const std::function<bool(BlobKind)>& is_counted) const;
  bool has_timed_out(const std::string& blob_id) const;

  const CoordinatorContext& context_;
  const Job& job_;
  ScanLimiter scan_limiter_{context_.environment};
  std::pair<uint64_t, uint64_t> scanned_versions_;        // of the membership and the catalog
  std::map<std::string, double> unreachable_time_by_id_;  // since when
  bool has_timed_out_blob_ = false;
};

// The nodes that have not reported to this coordinator. Repair may have given them a copy that only an
// earlier coordinator knew of, so no blob is destroyed until this list is empty.
std::vector<std::string> list_unreported_nodes(const Membership& membership);

}  // namespace roundtrip
