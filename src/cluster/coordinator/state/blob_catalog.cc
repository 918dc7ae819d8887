#include "cluster/coordinator/state/blob_catalog.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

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

void BlobCatalog::commit_blob(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  CatalogEntry& entry = entries_[blob.id()];
  entry.kind = kind;
  entry.partition_index = partition_index;
  entry.size = blob.size();
  entry.checksum = blob.checksum();
  uncommitted_ids_.erase(blob.id());
  for (const std::string& address : blob.replicas())
    add_copy(blob.id(), membership_.find_or_add_node(address));
  ++version_;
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
  const std::string prefix = job_id + "/";
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix);) {
    release_blob(std::string((entry++)->first));
  }
}

void BlobCatalog::add_copy(const std::string& id, NodeIndex node) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.has_copy(node)) return;
  entry->second.copies.push_back({node, false});
  ids_by_node_[node].insert(entry->first);
  unconfirmed_by_node_[node].recent_ids.push_back(id);
}

void BlobCatalog::forget_former_holders(const std::string& id) {
  if (const auto entry = entries_.find(id); entry != entries_.end()) entry->second.former_holders.clear();
}

void BlobCatalog::remove_copy(const std::string& id, NodeIndex node) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  ids_by_node_[node].erase(id);
  std::erase_if(entry->second.copies, [node](const CatalogEntry::Copy& copy) { return copy.node == node; });
  if (entry->second.kind != BlobKind::kUncommitted) {
    std::erase(entry->second.former_holders, node);
    entry->second.former_holders.push_back(node);
    ++version_;
  } else if (entry->second.copies.empty()) {
    uncommitted_ids_.erase(id);
    entries_.erase(entry);
  }
}

void BlobCatalog::apply_inventory(NodeIndex node, const InventoryUpdate& update) {
  UnconfirmedCopies& unconfirmed = unconfirmed_by_node_[node];
  if (update.is_full()) {
    // A copy that was synced after this inventory was taken is forgotten until the next update adds it.
    const std::set<std::string_view> present_ids(update.added().begin(), update.added().end());
    std::vector<std::string> absent_ids;
    for (const std::string_view id : ids_by_node_[node]) {
      if (!present_ids.contains(id)) absent_ids.emplace_back(id);
    }
    for (const std::string& id : absent_ids) remove_copy(id, node);
  }
  for (const std::string& id : update.removed()) remove_copy(id, node);
  for (const std::string& id : update.added()) {
    auto& [key, entry] = *entries_.try_emplace(id).first;
    std::erase_if(entry.copies, [node](const CatalogEntry::Copy& copy) { return copy.node == node; });
    entry.copies.push_back({node, true});
    ids_by_node_[node].insert(key);
    if (entry.kind == BlobKind::kUncommitted) uncommitted_ids_.insert(id);
  }
  // This update was taken after the previous one was applied, hence after the due copies were listed.
  for (const std::string& id : unconfirmed.due_ids) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) continue;
    const auto copy = std::ranges::find(entry->second.copies, node, &CatalogEntry::Copy::node);
    if (copy != entry->second.copies.end() && !copy->is_in_inventory) remove_copy(id, node);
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
