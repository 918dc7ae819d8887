#include "cluster/coordinator/planning/replication_policy.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

#include "cluster/coordinator/membership/failure_domains.h"
#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

constexpr size_t kColumnCount = CopysetTable::kColumnCount;
// The choices repeat the columns, so only every third can stand in for a given host. About seven then share
// the copies of an omitted one.
constexpr size_t kPieceChoiceCountMax = 24;
// In a smaller cluster, a partition keeps its pieces on three nodes, so that a loss affects fewer partitions.
constexpr size_t kAlternatingNodeCountMin = 24;
// In a smaller cluster, any triple is so likely to be among many lost nodes that moving a copy gains little.
constexpr size_t kRelocationNodeCountMin = 64;
constexpr uint64_t kFreeDiskBytesMin = kMebibyte;
// Small disks take their share of the copies until a write fails. After that, a blob is taken to be as large
// as a node's memory, up to the second size.
constexpr uint64_t kUsualBlobBytes = 16 * kMebibyte;
constexpr uint64_t kLikelyBlobBytesMax = 4096 * kMebibyte;
// The further copies of archives leave a seed this much beyond its reserve, for large writes of metadata.
constexpr uint64_t kArchiveSeedFreeBytesMin = 1024 * kMebibyte;

// Whether `node` and all `holders` have an element of `partitions_by_node` in common.
bool have_common_partition(std::span<const std::vector<uint32_t>> partitions_by_node, NodeIndex node,
                           std::span<const NodeIndex> holders) {
  return node < partitions_by_node.size() &&
         std::ranges::any_of(
             partitions_by_node[node],
             [&](uint32_t partition) {
               return std::ranges::all_of(holders, [&](NodeIndex holder) {
                 return holder < partitions_by_node.size() &&
                        std::ranges::count(partitions_by_node[holder], partition) > 0;
               });
             });
}

// Visits the initial rows from `first_row` on with a stride near the golden section, which leaves a run of
// dead nodes in few steps and at many different rows. The nodes that joined later follow.
std::optional<NodeIndex> probe_column(const CopysetTable::Column& column, size_t first_row,
                                      const ReplicationPolicy::NodePredicate& is_accepted) {
  constexpr double kStrideShare = 0.382;
  const size_t size = column.initial_size;
  auto stride = static_cast<size_t>(kStrideShare * static_cast<double>(size));
  while (std::gcd(stride, size) != 1) ++stride;
  for (size_t step = 0; step < column.nodes.size(); ++step) {
    const NodeIndex node = column.nodes[step < size ? (first_row + step * stride) % size : step];
    if (is_accepted(node)) return node;
  }
  return std::nullopt;
}

// The record of a node that is down may have an outdated boot ID or namespace.
std::vector<NodeIndex> find_separable_hosts(const Membership& membership, std::span<const NodeIndex> nodes) {
  std::vector<const NodeInfo*> infos(membership.size());
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    if (membership[node].is_up) infos[node] = &membership[node].get_info();
  }
  std::vector<NodeIndex> hosts = find_container_hosts(infos);
  const auto is_on_other_host = [&](NodeIndex node) { return hosts[node] != hosts[nodes.front()]; };
  if (!hosts.empty() && std::ranges::none_of(nodes, is_on_other_host)) hosts.clear();
  return hosts;
}

}  // namespace

bool has_disk_space(const Member& member, uint64_t bytes) {
  return member.load.available_disk_bytes() >= bytes + kFreeDiskBytesMin;
}

ReplicationPolicy::ReplicationPolicy(const Membership& membership, unsigned copy_count_min,
                                     std::vector<NodeIndex> nodes)
    : membership_(membership),
      nodes_(std::move(nodes)),
      copy_count_min_(copy_count_min),
      has_several_machines_(membership.has_several_machines()),
      is_listed_(membership.size()),
      host_by_node_(find_separable_hosts(membership, nodes_)) {
  const auto get_space = [&](NodeIndex node) { return membership[node].load.available_disk_bytes(); };
  std::set<std::string_view> domains;
  std::set<std::string_view> worker_domains;
  for (const NodeIndex node : nodes_) {
    is_listed_[node] = true;
    if (domains.size() < kArchiveCopyCount) domains.insert(get_domain(node));
    if (is_seed(node)) {
      seeds_.push_back(node);
      continue;
    }
    if (worker_domains.size() < kArchiveCopyCount) worker_domains.insert(get_domain(node));
    if (!emptiest_worker_ || get_space(node) > get_space(*emptiest_worker_)) emptiest_worker_ = node;
  }
  domain_count_ = domains.size();
  worker_domain_count_ = worker_domains.size();
}

unsigned ReplicationPolicy::get_copy_count(BlobKind kind) const {
  if (kind == BlobKind::kCheckpoint) return copy_count_min_;
  const size_t count = kind == BlobKind::kArchive ? kArchiveCopyCount : kFullCopyCount;
  return std::max<unsigned>(copy_count_min_, std::min(count, domain_count_));
}

std::string ReplicationPolicy::find_copy_shortage() const {
  if (domain_count_ >= copy_count_min_) return {};
  return fmt::format("{} nodes are usable, but each blob needs {} copies on different {}", nodes_.size(),
                     copy_count_min_, has_several_machines_ ? "machines" : "nodes");
}

std::string_view ReplicationPolicy::get_domain(NodeIndex node) const {
  const NodeInfo& info = membership_[node < host_by_node_.size() ? host_by_node_[node] : node].get_info();
  return has_several_machines_ ? info.machine() : info.address();
}

bool ReplicationPolicy::needs_worker_copy(BlobKind kind, uint64_t size) const {
  return kind != BlobKind::kCheckpoint && emptiest_worker_ &&
         has_disk_space(membership_[*emptiest_worker_], size);
}

std::vector<NodeIndex> ReplicationPolicy::list_archive_seeds(uint64_t size) const {
  std::vector<NodeIndex> seeds = seeds_;
  std::erase_if(seeds, [&](NodeIndex seed) {
    return !has_disk_space(membership_[seed], size + kArchiveSeedFreeBytesMin);
  });
  return seeds;
}

bool ReplicationPolicy::has_only_seeds(std::span<const NodeIndex> nodes) const {
  return !nodes.empty() && std::ranges::all_of(nodes, [this](NodeIndex node) { return is_seed(node); });
}

uint64_t ReplicationPolicy::compute_blob_bytes_max() const {
  std::map<std::string_view, uint64_t> bytes_by_domain;
  for (const NodeIndex node : nodes_) {
    uint64_t& bytes = bytes_by_domain[get_domain(node)];
    bytes = std::max(bytes, membership_[node].load.available_disk_bytes());
  }
  if (bytes_by_domain.size() < copy_count_min_) return 0;
  std::vector<uint64_t> sizes;
  for (const auto& [domain, bytes] : bytes_by_domain) sizes.push_back(bytes);
  std::ranges::sort(sizes, std::greater());
  return sizes[copy_count_min_ - 1];
}

// A blob's size is unknown when it is placed. So a disk is ample if any likely blob fits, or if the other
// disks could not take much more. `blob_bytes_max` caches compute_blob_bytes_max().
bool ReplicationPolicy::has_ample_space(NodeIndex node, std::optional<uint64_t>& blob_bytes_max) const {
  const Member& member = membership_[node];
  const uint64_t blob_bytes = membership_.has_disk_shortage()
                                  ? std::min(member.get_info().memory_bytes(), kLikelyBlobBytesMax)
                                  : kUsualBlobBytes;
  if (has_disk_space(member, blob_bytes)) return true;
  if (!blob_bytes_max) blob_bytes_max = compute_blob_bytes_max();
  return has_disk_space(member) && member.load.available_disk_bytes() >= *blob_bytes_max / 2;
}

CopysetTable::Cell ReplicationPolicy::find_origin_cell(const HolderQuery& query) const {
  const CopysetTable& table = membership_.get_copysets();
  if (query.origin) return table.find_cell(*query.origin).value_or(CopysetTable::Cell{.row = *query.origin});
  std::map<size_t, std::vector<CopysetTable::Cell>> cells_by_row;
  for (const NodeIndex holder : query.holders) {
    if (const std::optional<CopysetTable::Cell> cell = table.find_cell(holder))
      cells_by_row[cell->row].push_back(*cell);
  }
  if (cells_by_row.empty()) return {.row = query.variant / kVariantCount % (membership_.size() + 1)};
  return std::ranges::max_element(cells_by_row, {}, [](const auto& entry) { return entry.second.size(); })
      ->second.front();
}

// In this order: the first choices; the origin's row, if it has all holders; and the substitutes of that row,
// first in the columns that have the fewest holders.
std::optional<NodeIndex> ReplicationPolicy::find_first_node(const HolderQuery& query,
                                                            const NodePredicate& is_accepted) const {
  if (const auto node = std::ranges::find_if(query.first_choices, is_accepted);
      node != query.first_choices.end())
    return *node;
  const CopysetTable& table = membership_.get_copysets();
  const CopysetTable::Cell origin = find_origin_cell(query);
  std::array<size_t, kColumnCount> holder_counts{};
  bool has_row_all_holders = true;
  for (const NodeIndex holder : query.holders) {
    const std::optional<CopysetTable::Cell> cell = table.find_cell(holder);
    if (cell) ++holder_counts[cell->column];
    has_row_all_holders &= cell && cell->row == origin.row;
  }
  std::array<size_t, kColumnCount> columns{};
  for (size_t index = 0; index < kColumnCount; ++index)
    columns[index] = (origin.column + index * (1 + query.variant % 2)) % kColumnCount;
  std::ranges::stable_sort(columns, {}, [&](size_t column) { return holder_counts[column]; });

  for (const size_t column : columns) {
    const std::vector<NodeIndex>& nodes = table.get_columns()[column].nodes;
    if (has_row_all_holders && origin.row < nodes.size() && is_accepted(nodes[origin.row]))
      return nodes[origin.row];
  }
  const size_t first_row = origin.row * kVariantCount + query.variant % kVariantCount;
  for (const size_t column : columns) {
    if (const std::optional<NodeIndex> node =
            probe_column(table.get_columns()[column], first_row, is_accepted))
      return node;
  }
  return std::nullopt;
}

std::optional<NodeIndex> ReplicationPolicy::select_holder(const HolderQuery& query) const {
  const CopysetTable& table = membership_.get_copysets();
  for (const bool needs_preferred : {true, false}) {
    if (needs_preferred && !query.is_preferred) continue;
    for (const bool needs_distance : {true, false}) {
      const auto is_accepted = [&](NodeIndex node) {
        const auto is_apart = [&](NodeIndex holder) {
          if (merges_containers() && !can_store_together(node, holder)) return false;
          return needs_distance ? table.are_far_apart(node, holder) : can_store_together(node, holder);
        };
        return node < is_listed_.size() && is_listed_[node] && std::ranges::all_of(query.holders, is_apart) &&
               query.is_eligible(node) && (!needs_preferred || query.is_preferred(node, query.holders));
      };
      if (const std::optional<NodeIndex> node = find_first_node(query, is_accepted)) return node;
    }
  }
  return std::nullopt;
}

std::optional<NodeIndex> ReplicationPolicy::select_repair_target(
    BlobKind kind, uint64_t size, HolderQuery query, std::span<const uint64_t> bytes_by_node) const {
  const auto select_emptiest = [&](HolderQuery variant_query) {
    std::optional<NodeIndex> best = select_holder(variant_query);
    for (unsigned count = 1; best && !bytes_by_node.empty() && count < kVariantCount; ++count) {
      ++variant_query.variant;
      const std::optional<NodeIndex> node = select_holder(variant_query);
      if (node && bytes_by_node[*node] < bytes_by_node[*best]) best = node;
    }
    return best;
  };
  if (!needs_worker_copy(kind, size) || !has_only_seeds(query.holders)) return select_emptiest(query);

  HolderQuery worker_query = query;
  worker_query.is_eligible = [&](NodeIndex node) { return !is_seed(node) && query.is_eligible(node); };
  if (const std::optional<NodeIndex> node = select_emptiest(worker_query)) return node;
  if (query.holders.size() < get_copy_count(kind)) {
    if (const std::optional<NodeIndex> node = select_emptiest(query)) return node;
  }
  // Every worker shares its failure domain with a seed that has a copy.
  worker_query.origin = query.holders.front();
  worker_query.holders = {};
  return select_emptiest(worker_query);
}

std::optional<NodeIndex> ReplicationPolicy::select_archive_target(std::span<const NodeIndex> targets,
                                                                  HolderQuery query) const {
  std::vector<NodeIndex> workers(query.holders.begin(), query.holders.end());
  std::erase_if(workers, [this](NodeIndex node) { return is_seed(node); });
  query.holders = workers;
  const NodePredicate is_eligible = std::move(query.is_eligible);
  query.is_eligible = [&](NodeIndex node) {
    return !is_seed(node) && std::ranges::count(targets, node) > 0 && is_eligible(node);
  };
  std::vector<NodeIndex> candidates;
  if (const std::optional<NodeIndex> worker = select_holder(query)) candidates.push_back(*worker);
  for (const NodeIndex node : targets) {
    if (is_seed(node) && is_eligible(node)) candidates.push_back(node);
  }
  for (const NodeIndex node : candidates) {
    if (!query.is_preferred || query.is_preferred(node, workers)) return node;
  }
  return candidates.empty() ? std::nullopt : std::optional(candidates.front());
}

// Replaces the last holder for which a node that is no seed can stand in.
void ReplicationPolicy::replace_one_seed(std::vector<NodeIndex>& holders, HolderQuery query) const {
  query.is_eligible = [this, is_eligible = query.is_eligible](NodeIndex node) {
    return !is_seed(node) && is_eligible(node);
  };
  for (size_t index = holders.size(); index-- > 0;) {
    std::vector<NodeIndex> others = holders;
    others.erase(others.begin() + static_cast<ptrdiff_t>(index));
    query.holders = others;
    if (const std::optional<NodeIndex> worker = select_holder(query)) {
      holders[index] = *worker;
      return;
    }
  }
}

// The third member of a row, if the other two are `holders`, and it is none but could be.
std::optional<NodeIndex> ReplicationPolicy::find_missing_member(std::span<const NodeIndex> holders,
                                                                uint64_t size) const {
  const size_t row = find_origin_cell({.holders = holders}).row;
  std::vector<NodeIndex> members;
  for (const CopysetTable::Column& column : membership_.get_copysets().get_columns()) {
    if (row >= column.nodes.size()) return std::nullopt;
    members.push_back(column.nodes[row]);
  }
  if (has_only_seeds(members)) return std::nullopt;
  std::erase_if(members, [&](NodeIndex node) { return std::ranges::count(holders, node) > 0; });
  const bool can_take_copy = members.size() == 1 && members[0] < is_listed_.size() &&
                             is_listed_[members[0]] &&
                             has_disk_space(membership_[members[0]], size + kLikelyBlobBytesMax);
  return can_take_copy ? std::optional(members[0]) : std::nullopt;
}

std::optional<std::vector<NodeIndex>> ReplicationPolicy::select_keepers(
    BlobKind kind, uint64_t size, std::span<const NodeIndex> holders) const {
  if (holders.size() < kFullCopyCount) return std::nullopt;
  // The holders of a piece are the hosts of its partition.
  const std::optional<NodeIndex> missing_member =
      kind != BlobKind::kPiece && nodes_.size() >= kRelocationNodeCountMin
          ? find_missing_member(holders, size)
          : std::nullopt;
  if (holders.size() == kFullCopyCount && !missing_member) return std::nullopt;

  const CopysetTable::Cell cell = find_origin_cell({.holders = holders});
  const std::vector<NodeIndex>& column = membership_.get_copysets().get_columns()[cell.column].nodes;
  if (cell.row >= column.size()) return std::nullopt;
  HolderQuery query{.origin = column[cell.row], .is_eligible = [&](NodeIndex node) {
                      return node == missing_member || std::ranges::count(holders, node) > 0;
                    }};
  std::vector<NodeIndex> keepers;
  while (keepers.size() < kFullCopyCount) {
    query.holders = keepers;
    const std::optional<NodeIndex> keeper = select_holder(query);
    if (!keeper) return std::nullopt;
    keepers.push_back(*keeper);
  }
  if (has_only_seeds(keepers)) replace_one_seed(keepers, query);
  const bool loses_worker_copy = has_only_seeds(keepers) && !has_only_seeds(holders);
  if (loses_worker_copy || std::ranges::is_permutation(keepers, holders)) return std::nullopt;
  return keepers;
}

BlobPlacement ReplicationPolicy::place_copies(
    std::span<const NodeIndex> first_choices, uint64_t variant,
    std::span<const std::vector<uint32_t>> partitions_by_node) const {
  const size_t copy_count = get_copy_count();
  std::vector<NodeIndex> candidates;
  std::optional<uint64_t> blob_bytes_max;
  const auto is_new = [&](NodeIndex node) { return std::ranges::count(candidates, node) == 0; };
  const NodePredicate has_ample_disk = [&](NodeIndex node) {
    return is_new(node) && has_ample_space(node, blob_bytes_max);
  };
  const NodePredicate has_small_disk = [&](NodeIndex node) {
    return is_new(node) && has_disk_space(membership_[node]);
  };
  HolderQuery query{.origin = first_choices.front(), .first_choices = first_choices, .variant = variant};
  const auto is_outside_partition = [&](NodeIndex node, std::span<const NodeIndex> holders) {
    return holders.size() + 1 < copy_count || !have_common_partition(partitions_by_node, node, holders);
  };
  if (!partitions_by_node.empty()) query.is_preferred = is_outside_partition;
  const auto try_add_candidate = [&](std::span<const NodeIndex> holders, const NodePredicate& is_eligible) {
    query.holders = holders;
    query.is_eligible = is_eligible;
    const std::optional<NodeIndex> node = select_holder(query);
    if (node) candidates.push_back(*node);
    return node.has_value();
  };

  while (candidates.size() < copy_count) {
    if (try_add_candidate(candidates, has_ample_disk) || try_add_candidate(candidates, has_small_disk))
      continue;
    // The write then fails with the cause, unless the disk has space again.
    if (candidates.size() >= copy_count_min_ || !try_add_candidate(candidates, is_new)) break;
  }
  query.is_eligible = has_small_disk;
  if (needs_worker_copy(BlobKind::kSegment, 0) && has_only_seeds(candidates))
    replace_one_seed(candidates, query);

  // One spare for each holder. The writer is the least likely to need its own.
  const std::vector<NodeIndex> holders = candidates;
  for (size_t index = holders.size(); index-- > 0;) {
    std::vector<NodeIndex> others = holders;
    others.erase(others.begin() + static_cast<ptrdiff_t>(index));
    if (!try_add_candidate(others, has_ample_disk)) try_add_candidate(others, has_small_disk);
  }
  return describe_placement(candidates, holders.size());
}

BlobPlacement ReplicationPolicy::describe_placement(std::span<const NodeIndex> candidates,
                                                    size_t copy_count) const {
  BlobPlacement placement;
  placement.set_copy_count(std::max<size_t>(copy_count, copy_count_min_));
  placement.set_copy_count_min(copy_count_min_);
  std::map<std::string_view, uint32_t> index_by_domain;
  for (const NodeIndex node : candidates) {
    BlobPlacement::Candidate& candidate = *placement.add_candidates();
    candidate.set_address(membership_[node].get_address());
    candidate.set_failure_domain(
        index_by_domain.try_emplace(get_domain(node), index_by_domain.size()).first->second);
    candidate.set_is_seed(is_seed(node));
  }
  return placement;
}

// The diagonals of the copyset table, one after another. Three consecutive nodes are in different columns and
// rows, so the hosts of a partition are far apart, and their loss takes no other blob with it.
const std::vector<NodeIndex>& ReplicationPolicy::get_host_order() const {
  if (!host_order_.empty()) return host_order_;
  std::multimap<double, NodeIndex> nodes_by_fraction;
  for (size_t column = 0; column < kColumnCount; ++column) {
    std::vector<NodeIndex> nodes = membership_.get_copysets().get_columns()[column].nodes;
    std::erase_if(nodes, [this](NodeIndex node) { return node >= is_listed_.size() || !is_listed_[node]; });
    const size_t shift = column * std::max<size_t>(nodes.size() / kColumnCount, 1);
    for (size_t index = 0; index < nodes.size(); ++index) {
      const double position = static_cast<double>(index) + (static_cast<double>(column) + 0.5) / kColumnCount;
      nodes_by_fraction.emplace(position / static_cast<double>(nodes.size()),
                                nodes[(index + shift) % nodes.size()]);
    }
  }
  for (const auto& [fraction, node] : nodes_by_fraction) host_order_.push_back(node);
  return host_order_;
}

std::vector<std::string> ReplicationPolicy::place_piece(uint32_t piece_index, uint32_t piece_count,
                                                        uint32_t partition_count, uint32_t host_count) const {
  const std::vector<NodeIndex>& order = get_host_order();
  const size_t partition = piece_index % partition_count;
  const size_t surplus_count = host_count % partition_count;
  const size_t replica_count =
      std::max<size_t>(host_count / partition_count + (partition < surplus_count), 1);
  const size_t first_position = host_count < partition_count ? partition
                                                             : partition * (host_count / partition_count) +
                                                                   std::min(partition, surplus_count);
  // With more hosts than pieces, the second copies go to hosts that have no first one. Otherwise they
  // rotate over the other hosts.
  const size_t pieces_per_partition = piece_count / partition_count;
  const size_t first_replica = piece_index / partition_count;
  const size_t second_replica =
      first_replica + (pieces_per_partition < replica_count
                           ? pieces_per_partition
                           : 1 + first_replica / replica_count % std::max<size_t>(replica_count - 1, 1));
  std::vector<NodeIndex> choices;
  const auto add_choice = [&](size_t offset) {
    if (order.empty() || choices.size() == kPieceChoiceCountMax) return;
    const NodeIndex node = order[(first_position + offset) % order.size()];
    if (std::ranges::count(choices, node) == 0) choices.push_back(node);
  };
  add_choice(first_replica % replica_count);
  for (size_t offset = 0; offset < replica_count; ++offset)
    add_choice((second_replica + offset) % replica_count);
  // With two hosts, the next node would get the third copies of a whole partition, and the one after it none.
  if (replica_count == 2 && order.size() >= kAlternatingNodeCountMin && first_replica / 2 % 2 == 1)
    add_choice(order.size() - 1);
  for (size_t offset = 0; offset < kPieceChoiceCountMax; ++offset) add_choice(replica_count + offset);
  return membership_.list_addresses(choices);
}

}  // namespace roundtrip
