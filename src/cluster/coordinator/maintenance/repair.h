// Restores the number of copies of committed blobs. A blob that has fewer than a commit requires is repaired
// at once; the third copy of a cluster of several machines waits until no job runs. Also maintains
// CoordinatorContext::lost_blob_ids.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

struct CopyShortage {
  uint64_t under_replicated_count = 0;
  uint64_t unreachable_count = 0;
  // They may hold a blob that lacks copies elsewhere.
  std::set<NodeIndex> undrained_nodes;

  void add_shortage(const CopyShortage& other);
};

class Repairer {
 public:
  explicit Repairer(CoordinatorContext& context) : context_(context) {}

  void repair_blobs();

  // Call it when a node is decommissioned: the attempts that are open may still commit blobs on it.
  void start_draining();

  // As of the last scan. An operator relies on it, so an outdated scan gives at least one under-replicated
  // blob.
  CopyShortage compute_shortage() const;
  // Exactly as of the last scan.
  CopyShortage get_job_shortage(const std::string& job_id) const;
  uint64_t get_scan_count() const { return scan_count_; }
  bool is_scan_outdated() const;
  // The copies that repair aims at.
  unsigned get_full_copy_count(BlobKind kind = BlobKind::kSegment) const;
  bool has_all_copies(const std::string& committed_id) const;

 private:
  struct CopyCounts {
    unsigned live = 0;      // on nodes that are up
    unsigned safe = 0;      // failure domains with a copy on a node that is up and stays
    unsigned expected = 0;  // the same, plus nodes that are down only since a moment
  };

  bool is_scan_due() const;
  void scan_catalog();
  bool is_beyond_repair(const std::string& id, const CatalogEntry& entry) const;
  void update_lost_blobs(const std::vector<std::string_view>& irreparable_ids);
  CopyCounts count_copies(const CatalogEntry& entry, double grace_seconds) const;
  std::vector<NodeIndex> list_sources(const std::string& id, const CatalogEntry& entry) const;
  std::optional<NodeIndex> select_target(const std::string& id, const CatalogEntry& entry) const;
  void start_copy(const std::string& id, const CatalogEntry& entry, NodeIndex target);

  CoordinatorContext& context_;
  ScanLimiter scan_limiter_{context_.environment};
  uint64_t scanned_membership_version_ = 0;
  uint64_t scanned_catalog_version_ = 0;
  uint64_t scan_count_ = 0;
  bool has_several_machines_ = false;
  size_t usable_machine_count_ = 0;
  std::vector<NodeIndex> usable_nodes_;
  std::deque<std::string> queued_ids_;
  std::set<std::string> copying_ids_;
  std::map<NodeIndex, unsigned> copy_count_by_target_;
  std::map<NodeIndex, double> retry_time_by_target_;
  std::map<std::string, double> irreparable_time_by_id_;  // since when
  std::set<std::string> draining_attempt_ids_;
  std::map<std::string, CopyShortage> shortage_by_job_;
};

}  // namespace roundtrip
