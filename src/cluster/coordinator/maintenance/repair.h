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

class Repairer {
 public:
  explicit Repairer(CoordinatorContext& context) : context_(context) {}

  void repair_blobs();

  // Call it when a node is decommissioned: the attempts that are open may still commit blobs on it.
  void start_draining();

  // As of the last scan. An operator relies on 0, so an outdated scan gives at least 1.
  uint64_t get_under_replicated_count() const;
  uint64_t get_unreachable_count() const { return unreachable_count_; }
  // Whether a decommissioned node holds no blob that lacks copies elsewhere. False until the next scan after
  // a change of the membership.
  bool is_drained(NodeIndex node) const;

 private:
  struct CopyCounts {
    unsigned live = 0;      // on nodes that are up
    unsigned safe = 0;      // failure domains with a copy on a node that is up and stays
    unsigned expected = 0;  // the same, plus nodes that are down only since a moment
  };

  bool is_scan_due() const;
  bool is_scan_outdated() const;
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
  bool has_several_machines_ = false;
  std::vector<NodeIndex> usable_nodes_;
  std::deque<std::string> queued_ids_;
  std::set<std::string> copying_ids_;
  std::map<NodeIndex, unsigned> copy_count_by_target_;
  std::map<NodeIndex, double> retry_time_by_target_;
  std::map<std::string, double> irreparable_time_by_id_;  // since when
  std::set<NodeIndex> undrained_nodes_;
  std::set<std::string> draining_attempt_ids_;
  uint64_t under_replicated_count_ = 0;
  uint64_t unreachable_count_ = 0;
};

}  // namespace roundtrip
