// Restores the copies that the ReplicationPolicy gives to committed blobs. Also maintains
// CoordinatorContext::lost_blob_ids.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/planning/replication_policy.h"
#include "cluster/coordinator/replication/copy_verifier.h"
#include "cluster/coordinator/scan_limiter.h"

namespace roundtrip {

struct CopyShortage {
  uint64_t under_replicated_count = 0;
  uint64_t unreachable_count = 0;
  uint64_t single_copy_count = 0;
  // Blobs whose next copy is queued or in progress, and is neither failed nor overdue, and those that
  // wait for CopyVerifier.
  uint64_t pending_count = 0;
  // They may hold a blob that lacks copies elsewhere.
  std::set<NodeIndex> undrained_nodes;

  void add_shortage(const CopyShortage& other);
  // Without evidence to the contrary, a blob lacks copies and any node may hold it.
  void add_unknown_shortage(size_t node_count);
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
  bool merges_containers() const { return policy_ && policy_->merges_containers(); }
  bool has_all_copies(const std::string& committed_id) const;

 private:
  struct CopyCounts {
    unsigned live = 0;       // on nodes that are up
    unsigned safe = 0;       // failure domains with a copy on a node that is up and stays
    unsigned confirmed = 0;  // those of them whose inventories list the copy
    unsigned expected = 0;   // `safe`, plus nodes that are down only since a moment
    // Whether the ReplicationPolicy wants a copy off the seeds, and the nodes of `safe` or `expected` have
    // none.
    bool lacks_safe_worker = false;
    bool lacks_expected_worker = false;
  };

  // Each queue has its own limits, so that none starves another.
  struct Queue {
    unsigned copies_per_target_max;
    std::deque<std::string> ids{};
    std::map<NodeIndex, unsigned> copy_count_by_target{};
  };

  // A copy command without a reply. A node that is up may hang on one file, so an overdue copy no longer
  // blocks its blob or its queue. It may be merely slow, so it continues and counts if it finishes.
  struct RunningCopy {
    Queue* queue;  // null once the copy is overdue
    double deadline;
  };
  using RunningCopiesByTarget = std::map<NodeIndex, RunningCopy>;

  // The failed copies of one blob. Either end may be at fault, so the blob waits and not the target.
  struct Failure {
    unsigned count = 0;
    bool had_intact_source = false;
    std::set<NodeIndex> targets;  // avoided until no other node remains
    double retry_time = 0;
  };

  // What one scan collects.
  struct Scan {
    std::map<std::string, Failure> previous_failures;
    std::multimap<double, std::string_view> ids_by_retry_time;
    std::vector<std::string_view> irreparable_ids;
    std::set<std::string> unsafe_job_ids;  // a blob of each has fewer copies than a commit requires
  };

  bool is_scan_due() const;
  bool is_shortage_outdated() const;
  bool has_draining_attempt() const;
  void scan_nodes();
  void scan_catalog();
  void scan_blob(const std::string& id, const CatalogEntry& entry, Scan& scan);
  void add_possible_holders(const std::string& job_id);
  void update_lost_blobs(const std::vector<std::string_view>& irreparable_ids);
  CopyCounts count_copies(const CatalogEntry& entry, double grace_seconds) const;
  bool lacks_copies(const CatalogEntry& entry, const CopyCounts& counts, unsigned copy_count) const;
  std::vector<NodeIndex> list_intact_sources(const std::string& id, const CatalogEntry& entry) const;
  std::vector<NodeIndex> list_damaged_sources(const std::string& id, const CatalogEntry& entry) const;
  bool can_store_copy(NodeIndex node, const CatalogEntry& entry) const;
  std::vector<NodeIndex> list_staying_holders(const CatalogEntry& entry) const;
  bool has_target(const CatalogEntry& entry) const;
  std::vector<NodeIndex> list_archive_targets(const CatalogEntry& entry) const;
  std::optional<NodeIndex> select_target(const std::string& id, const CatalogEntry& entry,
                                         const std::vector<NodeIndex>& intact_sources,
                                         const Queue* idle_queue = nullptr) const;
  void mark_overdue_copies();
  bool has_timely_copy(const std::string& id) const;
  bool can_start_copy(const std::string& id, NodeIndex target) const;
  void remove_running_copy(const std::string& id, NodeIndex target);
  void start_copies(Queue& queue);
  void start_copy(const BlobRef& blob, NodeIndex target, bool has_intact_source, Queue& queue);

  CoordinatorContext& context_;
  CopyVerifier verifier_{context_};
  ScanLimiter scan_limiter_{context_.environment};
  uint64_t scanned_membership_version_ = 0;
  uint64_t scanned_catalog_version_ = 0;
  uint64_t scanned_shortage_version_ = 0;
  uint64_t scan_count_ = 0;
  // Of the usable nodes.
  std::optional<ReplicationPolicy> policy_;
  // The sizes of the catalog's copies, and of those that have been started since the last scan.
  std::vector<uint64_t> bytes_by_node_;
  // The usable node with the most disk space in each failure domain, in descending order of that space.
  std::vector<NodeIndex> emptiest_nodes_;
  std::map<std::string, std::vector<NodeIndex>, std::less<>> dropped_copy_nodes_by_job_;
  Queue urgent_queue_{2};  // blobs with fewer copies than they require
  Queue top_up_queue_{2};
  Queue retry_queue_{1};  // blobs whose last copy failed, or that have only damaged sources
  std::map<std::string, RunningCopiesByTarget> running_copies_by_id_;
  std::multiset<NodeIndex> overdue_targets_;  // one element per overdue copy
  std::map<std::string, Failure> failure_by_id_;
  std::map<std::string, double> irreparable_time_by_id_;  // since when
  std::set<std::string> draining_attempt_ids_;
  std::map<std::string, CopyShortage> shortage_by_job_;
};

}  // namespace roundtrip
