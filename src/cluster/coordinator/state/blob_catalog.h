// Which blobs are committed, and which nodes have a copy of which blob. The first follows from the job
// records. The second is soft state: the nodes' inventories, plus the replicas that a writer listed until
// their inventories can have caught up. Beyond its InventoryScope, it has only manifests and a digest per job
// and node.
#pragma once

#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

enum class BlobKind : uint8_t {
  kUncommitted,
  kCheckpoint,
  kComponentTable,
  kPiece,
  kSegment,
  kManifest,
  kExclusions,
  kSupersededSegment,  // of a range that was computed again; it is kept, but no reader needs it
  kArchive             // the manifest of a job that is archived, or is about to be
};

struct CatalogEntry {
  struct Copy {
    NodeIndex node;
    bool is_in_inventory;
    bool is_being_deleted = false;  // it no longer counts
  };

  BlobKind kind = BlobKind::kUncommitted;
  uint32_t partition_index = 0;  // of a piece
  uint64_t size = 0;
  uint64_t checksum = 0;
  std::vector<Copy> copies;

  bool has_copy(NodeIndex node) const;
};

// The parts of "JOB_ID/ATTEMPT_ID/NAME", where an attempt ID is "eEPOCH-COUNTER-COORDINATOR_ID". An epoch
// can recur after the metadata went backward, so each coordinator draws a random ID.
struct BlobId {
  std::string job_id;
  std::string attempt_id;
  std::string name;
  uint64_t epoch = 0;
};
std::optional<BlobId> try_parse_blob_id(const std::string& id);
std::string format_attempt_id(uint64_t epoch, uint64_t counter, uint64_t coordinator_id);

// The error if a writer has returned `blob` with fewer than `copy_count` synced copies.
std::optional<Error> find_missing_copies(const BlobRef& blob, unsigned copy_count);

class BlobCatalog {
 public:
  // `coordinator_id` is random.
  BlobCatalog(Membership& membership, uint64_t coordinator_id);

  const InventoryScope& get_scope() const { return scope_; }
  // Whether the update was made for a scope of this coordinator.
  bool has_known_scope(const InventoryUpdate& update) const;
  void add_job_to_scope(const std::string& job_id, bool includes_segments);
  // Forgets all blobs of the job except its manifests.
  void remove_job_from_scope(const std::string& job_id);
  // Whether every node that is up has listed all of its blobs of a job that is wholly in the scope.
  bool have_nodes_listed_job(const std::string& job_id) const;
  // Whether the node has told this coordinator of all its blobs of the job that are in the scope.
  bool has_node_listed_job(NodeIndex node, const std::string& job_id) const;
  // Identifies which of the job's blobs are on which machine, over the nodes that are up and not
  // decommissioned. It omits a seed that has only `manifest_id`, whose copies are repaired without an audit.
  uint64_t compute_copy_digest(const std::string& job_id, std::string_view manifest_id) const;

  void commit_blob(const BlobRef& blob, BlobKind kind, uint32_t partition_index = 0);
  // The same for an old commit, after have_nodes_listed_job: only the replicas that are down are taken on
  // trust.
  void restore_blob(const BlobRef& blob, BlobKind kind, uint32_t partition_index = 0);
  // For a committed blob.
  void set_kind(const std::string& id, BlobKind kind);
  // Makes a committed blob uncommitted.
  void release_blob(const std::string& id);
  void release_job_blobs(const std::string& job_id);
  // Records a copy that `node` has just synced.
  void add_copy(const std::string& id, NodeIndex node);
  // Around the deletion of a surplus copy, whose outcome the inventory may report much later.
  void begin_deletion(const std::string& id, NodeIndex node);
  void end_deletion(const std::string& id, NodeIndex node, bool has_succeeded);
  // Call it for every heartbeat, in order.
  void apply_inventory(NodeIndex node, const InventoryUpdate& update);

  const Membership& get_membership() const { return membership_; }
  const std::map<std::string, CatalogEntry>& get_entries() const { return entries_; }
  std::ranges::subrange<std::map<std::string, CatalogEntry>::const_iterator> list_job_entries(
      const std::string& job_id) const;
  // The blobs that have a copy and are not committed.
  const std::set<std::string>& get_uncommitted_ids() const { return uncommitted_ids_; }
  // The jobs of which a node has blobs. Each has the digests by node, where 0 or no element means none.
  const std::map<std::string, std::vector<uint64_t>>& get_digests_by_job() const { return digests_by_job_; }
  // Changes whenever a committed blob is added or loses a copy.
  uint64_t get_version() const { return version_; }
  // The same, except that it ignores new blobs whose copies are all on nodes that are up and stay.
  uint64_t get_shortage_version() const { return shortage_version_; }

  // The nodes that are up and have a copy.
  std::vector<NodeIndex> list_live_holders(const std::string& id) const;
  bool is_reachable(const BlobRef& blob) const { return !list_live_holders(blob.id()).empty(); }
  // Replaces the replicas with the live holders or, if there is none, with the nodes that last had a copy.
  // Returns whether the blob is reachable.
  bool refresh_replicas(BlobRef& blob) const;
  // Lists every known holder in `blob`, also those that are down.
  void list_all_replicas(BlobRef& blob) const;

 private:
  // Listed copies that the node's next inventory update, or the one after it, has to confirm.
  struct UnconfirmedCopies {
    std::vector<std::string> recent_ids;
    std::vector<std::string> due_ids;
  };

  CatalogEntry& commit_entry(const BlobRef& blob, BlobKind kind, uint32_t partition_index);
  void apply_digests(NodeIndex node, const InventoryUpdate& update);
  void remove_copy(const std::string& id, NodeIndex node);

  Membership& membership_;
  const uint64_t first_scope_version_;
  InventoryScope scope_;
  // These vectors are by node.
  std::vector<uint64_t> scope_versions_;
  std::vector<uint64_t> machine_hashes_;
  std::map<std::string, std::vector<uint64_t>> digests_by_job_;
  std::map<std::string, CatalogEntry> entries_;
  std::set<std::string> uncommitted_ids_;
  // The keys of `entries_` of which each node has a copy.
  std::map<NodeIndex, std::set<std::string_view>> ids_by_node_;
  std::map<NodeIndex, UnconfirmedCopies> unconfirmed_by_node_;
  uint64_t version_ = 1;
  uint64_t shortage_version_ = 1;
};

}  // namespace roundtrip
