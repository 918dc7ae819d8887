// Decides when a node that has received SIGTERM may exit: once each of its committed blobs has two copies on
// nodes that stay, or one per failure domain that stays if there are fewer. Repairer makes those copies.
// The other holders must also have read theirs, because the node may have the only intact one.
// BlobSync copies the blobs of a finished pipeline run. Other uncommitted work that loses its holders is
// repeated; see CoordinatorContext::find_departed_holder.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/history/archive_auditor.h"
#include "cluster/coordinator/replication/copy_verifier.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

class DrainTracker {
 public:
  DrainTracker(CoordinatorContext& context, JobLoader& loader, const ArchiveAuditor& auditor)
      : context_(context), loader_(loader), auditor_(auditor) {}

  void record_heartbeat(NodeIndex node, bool is_draining);
  void check_draining_nodes();
  // Returns whether `node` may exit. It is then marked down, so that no attempt commits a copy on it.
  bool try_release_node(NodeIndex node);

 private:
  void find_drained_nodes();
  void scan_blob(const std::string& id, const CatalogEntry& entry, const ReplicationPolicy& policy,
                 size_t required_count);
  bool is_needed_by_other_drain(NodeIndex node) const;

  CoordinatorContext& context_;
  JobLoader& loader_;
  const ArchiveAuditor& auditor_;
  CopyVerifier verifier_{context_, CopyVerifier::LeaveReason::kDrain};
  ScanLimiter scan_limiter_{context_.environment};
  std::map<NodeIndex, double> start_time_by_node_;
  // The draining nodes that wait for a verification of each job's blobs. An entry outlasts the job's
  // unloading.
  std::map<std::string, std::set<NodeIndex>> waiting_nodes_by_job_;
  bool has_blob_without_staying_copy_ = false;
  // The result of the last scan. It holds until another node drains or a committed blob loses a copy.
  std::set<NodeIndex> drained_nodes_;
  uint64_t scanned_shortage_version_ = 0;
};

}  // namespace roundtrip
