// Decides how many copies a blob gets and which nodes hold them, for writes and for repair alike. See
// docs/internals/replication.md.
//
// The holders of a blob are a row of the CopysetTable. If a member of the row cannot take a copy, one of
// kVariantCount fixed substitutes does, so that no single node inherits all of that member's bytes.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/membership/membership.h"
#include "cluster/coordinator/state/blob_catalog.h"
#include "storage/blob_placement.pb.h"

namespace roundtrip {

// No commit has fewer synced copies.
constexpr unsigned get_copy_count_min(bool is_single_copy) { return is_single_copy ? 1 : 2; }

// Whether the node's disk has room for `bytes` and then some.
bool has_disk_space(const Member& member, uint64_t bytes = 0);

// A snapshot of the nodes that may get copies.
class ReplicationPolicy {
 public:
  static constexpr unsigned kFullCopyCount = CopysetTable::kColumnCount;
  static constexpr unsigned kArchiveCopyCount = 5;
  static constexpr unsigned kVariantCount = 4;
  // A copy on a node that is down is replaced after this long, or at once if fewer than the minimum remain.
  static constexpr double kReplacementDelaySeconds = 10;

  using NodePredicate = std::function<bool(NodeIndex)>;

  // The search for one more holder of a blob.
  struct HolderQuery {
    std::span<const NodeIndex> holders;
    // Its row is the blob's copyset. The default is the holder whose row has the most holders.
    std::optional<NodeIndex> origin;
    // Tried before the copyset.
    std::span<const NodeIndex> first_choices;
    uint64_t variant = 0;
    NodePredicate is_eligible;
    // Called with a node and `holders`. May be empty.
    std::function<bool(NodeIndex, std::span<const NodeIndex>)> is_preferred;
  };

  ReplicationPolicy(const Membership& membership, unsigned copy_count_min, std::vector<NodeIndex> nodes);

  const std::vector<NodeIndex>& get_nodes() const { return nodes_; }

  // The copies that a blob should have, given the failure domains of the nodes.
  unsigned get_copy_count(BlobKind kind = BlobKind::kSegment) const;
  // Empty if the nodes can store the minimum of copies; otherwise the reason why not.
  std::string find_copy_shortage() const;
  // The node's failure domain. On a single machine, each node is one. The containers of a host are one
  // while the nodes that may get copies are on several hosts.
  std::string_view get_domain(NodeIndex node) const;
  bool merges_containers() const { return !host_by_node_.empty(); }
  bool can_store_together(NodeIndex left, NodeIndex right) const {
    return get_domain(left) != get_domain(right);
  }
  // Whether the blob must have a copy on a node that is no seed, because a restore of the seeds' whole
  // directories would otherwise lose it. False if no such node has room for it.
  bool needs_worker_copy(BlobKind kind, uint64_t size) const;
  // An archive replaces records that every seed had, and cannot be recomputed. So each of these seeds gets a
  // copy, whatever its failure domain. They are those with ample room for `size`.
  std::vector<NodeIndex> list_archive_seeds(uint64_t size) const;
  // The copies that an archive should have on the other nodes, since the seeds may be restored together.
  unsigned get_archive_worker_copy_count() const { return worker_domain_count_; }

  // For the blobs of a writer that is `first_choices[0]`, or that should go to `first_choices`. Where
  // possible no element of `partitions_by_node` is common to all holders, so that the loss of one partition's
  // replicas leaves a copy. Consecutive values of `variant` rotate the second copy and the substitutes.
  BlobPlacement place_copies(std::span<const NodeIndex> first_choices, uint64_t variant = 0,
                             std::span<const std::vector<uint32_t>> partitions_by_node = {}) const;

  // The `first_choices` for a piece: the nodes that are to serve its partition, of `host_count` for all
  // partitions, and then others. A partition's pieces are spread over all of its hosts, so that every host
  // both sends and receives while they load the rest from each other.
  std::vector<std::string> place_piece(uint32_t piece_index, uint32_t piece_count, uint32_t partition_count,
                                       uint32_t host_count) const;

  // An eligible node in a failure domain without a holder; if possible a preferred one, and then one that is
  // far from the holders.
  std::optional<NodeIndex> select_holder(const HolderQuery& query) const;
  // The same for a stored blob, which gets its copy off the seeds first: among the variants, the node with
  // the least `bytes_by_node`, if that is not empty.
  std::optional<NodeIndex> select_repair_target(BlobKind kind, uint64_t size, HolderQuery query,
                                                std::span<const uint64_t> bytes_by_node = {}) const;
  // An eligible one of `targets`, which may share its failure domain with a holder if either is a seed.
  std::optional<NodeIndex> select_archive_target(std::span<const NodeIndex> targets, HolderQuery query) const;

  // The three nodes on which a blob with these `holders` should stay, unless it has just those, or lacks
  // copies. In a large cluster, one of them may be a member of the blob's copyset that has no copy yet.
  std::optional<std::vector<NodeIndex>> select_keepers(BlobKind kind, uint64_t size,
                                                       std::span<const NodeIndex> holders) const;

  // The size of the largest blob whose minimum of copies fits the nodes' disks.
  uint64_t compute_blob_bytes_max() const;

 protected:
  const Membership& membership_;
  std::vector<NodeIndex> nodes_;

 private:
  bool has_only_seeds(std::span<const NodeIndex> nodes) const;
  bool is_seed(NodeIndex node) const { return membership_.is_seed(membership_[node]); }
  bool has_ample_space(NodeIndex node, std::optional<uint64_t>& blob_bytes_max) const;
  CopysetTable::Cell find_origin_cell(const HolderQuery& query) const;
  std::optional<NodeIndex> find_first_node(const HolderQuery& query, const NodePredicate& is_accepted) const;
  std::optional<NodeIndex> find_missing_member(std::span<const NodeIndex> holders, uint64_t size) const;
  void replace_one_seed(std::vector<NodeIndex>& holders, HolderQuery query) const;
  BlobPlacement describe_placement(std::span<const NodeIndex> candidates, size_t copy_count) const;
  const std::vector<NodeIndex>& get_host_order() const;

  unsigned copy_count_min_;
  bool has_several_machines_;
  std::vector<bool> is_listed_;          // by node: whether it is in `nodes_`
  std::vector<NodeIndex> host_by_node_;  // see find_container_hosts
  size_t domain_count_ = 0;
  size_t worker_domain_count_ = 0;  // at most kArchiveCopyCount
  std::vector<NodeIndex> seeds_;
  // Of the nodes that are no seeds, the one with the most disk space.
  std::optional<NodeIndex> emptiest_worker_;
  mutable std::vector<NodeIndex> host_order_;
};

}  // namespace roundtrip
