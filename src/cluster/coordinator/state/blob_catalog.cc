#include "cluster/coordinator/state/blob_catalog.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/inventory_group.h"
#include "storage/blob_id.h"

namespace roundtrip {

bool CatalogEntry::has_copy(NodeIndex node) const {
  return std::ranges::find(copies, node, &Copy::node) != copies.end();
}

std::string format_attempt_id(uint64_t epoch, uint64_t counter, uint64_t coordinator_id) {
  return fmt::format("e{}-{}-{:x}", epoch, counter, coordinator_id);
}

std::optional<BlobId> try_parse_blob_id(const std::string& id) {
  const size_t first_slash = id.find('/');
  const size_t last_slash = id.rfind('/');
  if (first_slash == last_slash) return std::nullopt;
  BlobId parts{id.substr(0, first_slash), id.substr(first_slash + 1, last_slash - first_slash - 1),
               id.substr(last_slash + 1)};
  if (std::sscanf(parts.attempt_id.c_str(), "e%" SCNu64, &parts.epoch) != 1) {
    return std::nullopt;
  }
  return parts;
}

std::optional<Error> find_missing_copies(const BlobRef& blob, unsigned copy_count) {
  const std::set<std::string_view> replicas(blob.replicas().begin(), blob.replicas().end());
  if (blob.id().empty() || replicas.size() >= copy_count) return std::nullopt;
  return Error(ErrorCode::kInternal, "blob {} has {} synced copies; a commit requires {}", blob.id(),
               replicas.size(), copy_count);
}

BlobCatalog::BlobCatalog(Membership& membership, uint64_t coordinator_id)
    : membership_(membership), first_scope_version_(coordinator_id / 2 + 1) {
  scope_.set_version(first_scope_version_);
}

bool BlobCatalog::has_known_scope(const InventoryUpdate& update) const {
  return update.scope_version() >= first_scope_version_ && update.scope_version() <= scope_.version();
}

void BlobCatalog::add_job_to_scope(const std::string& job_id, bool includes_segments) {
  ++shortage_version_;
  scope_.set_version(scope_.version() + 1);
  scope_.mutable_version_by_group()->insert({job_id, scope_.version()});
  if (includes_segments)
    scope_.mutable_version_by_group()->insert({get_segment_group(job_id), scope_.version()});
}

void BlobCatalog::remove_job_from_scope(const std::string& job_id) {
  if (scope_.mutable_version_by_group()->erase(job_id) == 0) return;
  scope_.mutable_version_by_group()->erase(get_segment_group(job_id));
  scope_.set_version(scope_.version() + 1);
  ++version_;
  for (auto [next, end] = list_job_entries(job_id); next != end;) {
    const auto entry = next++;
    if (is_manifest_id(entry->first)) continue;
    for (const CatalogEntry::Copy& copy : entry->second.copies) ids_by_node_[copy.node].erase(entry->first);
    uncommitted_ids_.erase(entry->first);
    entries_.erase(entry);
  }
}

std::ranges::subrange<std::map<std::string, CatalogEntry>::const_iterator> BlobCatalog::list_job_entries(
    const std::string& job_id) const {
  const std::string prefix = job_id + "/";
  return {entries_.lower_bound(prefix), entries_.lower_bound(get_prefix_end(prefix))};
}

bool BlobCatalog::have_nodes_listed_job(const std::string& job_id) const {
  const uint64_t version = scope_.version_by_group().at(get_segment_group(job_id));
  for (NodeIndex node = 0; node < scope_versions_.size(); ++node) {
    if (membership_[node].is_up && scope_versions_[node] < version) return false;
  }
  return true;
}

bool BlobCatalog::has_node_listed_job(NodeIndex node, const std::string& job_id) const {
  return node < scope_versions_.size() &&
         scope_versions_[node] >= std::max({first_scope_version_, get_group_version(scope_, job_id),
                                            get_group_version(scope_, get_segment_group(job_id))});
}

uint64_t BlobCatalog::compute_copy_digest(const std::string& job_id, std::string_view manifest_id) const {
  const uint64_t manifest_digest = digest_blob_id(manifest_id);
  const auto entry = digests_by_job_.find(job_id);
  uint64_t sum = 0;
  for (NodeIndex node = 0; entry != digests_by_job_.end() && node < entry->second.size(); ++node) {
    const Member& member = membership_[node];
    if (entry->second[node] == manifest_digest && membership_.is_seed(member)) continue;
    if (entry->second[node] != 0 && member.is_up && !member.is_leaving())
      sum += mix_bits(entry->second[node] + machine_hashes_[node]);
  }
  return sum;
}

CatalogEntry& BlobCatalog::commit_entry(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  CatalogEntry& entry = entries_[blob.id()];
  entry.kind = kind;
  entry.partition_index = partition_index;
  entry.size = blob.size();
  entry.checksum = blob.checksum();
  uncommitted_ids_.erase(blob.id());
  ++version_;
  return entry;
}

void BlobCatalog::commit_blob(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  const CatalogEntry& entry = commit_entry(blob, kind, partition_index);
  for (const std::string& address : blob.replicas())
    add_copy(blob.id(), membership_.find_or_add_node(address));
  shortage_version_ += std::ranges::any_of(entry.copies, [this](const CatalogEntry::Copy& copy) {
    return !membership_[copy.node].is_up || membership_[copy.node].is_leaving();
  });
}

void BlobCatalog::restore_blob(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  const auto known = entries_.find(blob.id());
  if (known != entries_.end() && known->second.kind != BlobKind::kUncommitted) return;
  commit_entry(blob, kind, partition_index);
  ++shortage_version_;
  for (const std::string& address : blob.replicas()) {
    const NodeIndex node = membership_.find_or_add_node(address);
    if (!membership_[node].is_up) add_copy(blob.id(), node);
  }
}

void BlobCatalog::set_kind(const std::string& id, BlobKind kind) {
  version_ += std::exchange(entries_.at(id).kind, kind) != kind;
}

void BlobCatalog::release_blob(const std::string& id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  ++version_;
  if (entry->second.copies.empty()) {
    entries_.erase(entry);
  } else {
    entry->second.kind = BlobKind::kUncommitted;
    uncommitted_ids_.insert(id);
  }
}

void BlobCatalog::release_job_blobs(const std::string& job_id) {
  for (auto [entry, end] = list_job_entries(job_id); entry != end;)
    release_blob(std::string((entry++)->first));
}

void BlobCatalog::add_copy(const std::string& id, NodeIndex node) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.has_copy(node)) return;
  entry->second.copies.push_back({node, false});
  ids_by_node_[node].insert(entry->first);
  unconfirmed_by_node_[node].recent_ids.push_back(id);
}

void BlobCatalog::begin_deletion(const std::string& id, NodeIndex node) {
  std::ranges::find(entries_.at(id).copies, node, &CatalogEntry::Copy::node)->is_being_deleted = true;
  ++shortage_version_;
}

void BlobCatalog::end_deletion(const std::string& id, NodeIndex node, bool has_succeeded) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  const auto copy = std::ranges::find(entry->second.copies, node, &CatalogEntry::Copy::node);
  if (copy != entry->second.copies.end() && std::exchange(copy->is_being_deleted, false) && has_succeeded)
    remove_copy(id, node);
}

void BlobCatalog::remove_copy(const std::string& id, NodeIndex node) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  ids_by_node_[node].erase(id);
  std::erase_if(entry->second.copies, [node](const CatalogEntry::Copy& copy) { return copy.node == node; });
  if (entry->second.kind != BlobKind::kUncommitted) {
    ++shortage_version_;
    ++version_;
  } else if (entry->second.copies.empty()) {
    uncommitted_ids_.erase(id);
    entries_.erase(entry);
  }
}

void BlobCatalog::apply_digests(NodeIndex node, const InventoryUpdate& update) {
  const auto set_digest = [&](const std::string& job_id, uint64_t digest) {
    const auto entry = digests_by_job_.try_emplace(job_id).first;
    entry->second.resize(membership_.size());
    entry->second[node] = digest;
    if (digest == 0 && std::ranges::none_of(entry->second, std::identity())) digests_by_job_.erase(entry);
  };
  if (update.is_full()) {
    machine_hashes_.resize(membership_.size());
    // A new process may also have changed the failure domains of other nodes.
    for (NodeIndex other = 0; other < membership_.size(); ++other)
      machine_hashes_[other] = compute_checksum(as_bytes(membership_[other].get_info().machine()));
    for (auto entry = digests_by_job_.begin(); entry != digests_by_job_.end();) {
      const auto& [job_id, digests] = *entry++;
      if (node < digests.size() && digests[node] != 0) set_digest(job_id, 0);
    }
  }
  for (const auto& [job_id, digest] : update.digest_by_job()) set_digest(job_id, digest);
}

void BlobCatalog::apply_inventory(NodeIndex node, const InventoryUpdate& update) {
  apply_digests(node, update);
  scope_versions_.resize(membership_.size());
  scope_versions_[node] = update.scope_version();
  UnconfirmedCopies& unconfirmed = unconfirmed_by_node_[node];
  if (update.is_full()) {
    // A copy that was synced after this inventory was taken is forgotten until the next update adds it.
    const std::set<std::string_view> present_ids(update.added().begin(), update.added().end());
    std::vector<std::string> absent_ids;
    for (const std::string_view id : ids_by_node_[node]) {
      if (!present_ids.contains(id) && is_in_scope(scope_, id, update.scope_version()))
        absent_ids.emplace_back(id);
    }
    for (const std::string& id : absent_ids) remove_copy(id, node);
  }
  for (const std::string& id : update.removed()) remove_copy(id, node);
  for (const std::string& id : update.added()) {
    if (!is_in_scope(scope_, id)) continue;
    const auto [position, is_new] = entries_.try_emplace(id);
    auto& [key, entry] = *position;
    const auto copy = std::ranges::find(entry.copies, node, &CatalogEntry::Copy::node);
    const bool is_being_deleted = copy != entry.copies.end() && copy->is_being_deleted;
    if (copy != entry.copies.end()) entry.copies.erase(copy);
    entry.copies.push_back({node, true, is_being_deleted});
    ids_by_node_[node].insert(key);
    if (is_new) uncommitted_ids_.insert(id);
  }
  // This update was taken after the previous one was applied, hence after the due copies were listed.
  for (const std::string& id : unconfirmed.due_ids) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) continue;
    const auto copy = std::ranges::find(entry->second.copies, node, &CatalogEntry::Copy::node);
    if (copy == entry->second.copies.end() || copy->is_in_inventory) continue;
    if (is_in_scope(scope_, id, update.scope_version())) {
      remove_copy(id, node);
    } else {
      unconfirmed.recent_ids.push_back(id);
    }
  }
  unconfirmed.due_ids = std::exchange(unconfirmed.recent_ids, {});
}

std::vector<NodeIndex> BlobCatalog::list_live_holders(const std::string& id) const {
  std::vector<NodeIndex> holders;
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return holders;
  for (const CatalogEntry::Copy& copy : entry->second.copies) {
    if (membership_[copy.node].is_up) holders.push_back(copy.node);
  }
  return holders;
}

bool BlobCatalog::refresh_replicas(BlobRef& blob) const {
  const std::vector<NodeIndex> holders = list_live_holders(blob.id());
  if (holders.empty()) {
    list_all_replicas(blob);
    return false;
  }
  blob.clear_replicas();
  for (const NodeIndex node : holders) blob.add_replicas(membership_[node].get_address());
  return true;
}

void BlobCatalog::list_all_replicas(BlobRef& blob) const {
  const auto entry = entries_.find(blob.id());
  if (entry == entries_.end() || entry->second.copies.empty()) return;
  blob.clear_replicas();
  for (const CatalogEntry::Copy& copy : entry->second.copies)
    blob.add_replicas(membership_[copy.node].get_address());
}

}  // namespace roundtrip
