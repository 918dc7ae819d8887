#include "cluster/node/inventory_reporter.h"

#include <algorithm>

#include "cluster/inventory_group.h"

namespace roundtrip {
namespace {

// All nodes list a new group at once, and the coordinator's clients wait behind their heartbeats.
constexpr int kNewGroupIdsPerUpdateMax = 250;

}  // namespace

InventoryUpdate InventoryReporter::make_update(
    const std::map<std::string, uint64_t, std::less<>>& digest_by_job, const BlobLister& list_blobs,
    bool is_full, uint64_t epoch) {
  InventoryUpdate update;
  update.set_sequence(++sequence_);
  update.set_is_full(is_full);
  // A new coordinator ignores this update, and answers with its scope.
  if (epoch != scope_epoch_) return update;
  for (const auto& [job_id, digest] : digest_by_job) inventory_by_job_.try_emplace(job_id);
  for (auto& [job_id, reported] : inventory_by_job_) {
    const auto entry = digest_by_job.find(job_id);
    report_job(job_id, entry == digest_by_job.end() ? 0 : entry->second, list_blobs, reported, update);
  }
  std::erase_if(inventory_by_job_, [](const auto& entry) { return entry.second.digest == 0; });
  if (!has_unlisted_group()) listed_version_ = scope_.version();
  update.set_scope_version(listed_version_);
  return update;
}

void InventoryReporter::report_job(const std::string& job_id, uint64_t digest, const BlobLister& list_blobs,
                                   JobInventory& reported, InventoryUpdate& update) const {
  const std::array group_versions = get_group_versions(job_id);
  // The coordinator forgets a group's copies when it leaves the scope, which this node may not have seen.
  const bool has_other_groups = std::exchange(reported.group_versions, group_versions) != group_versions;
  if (digest != reported.digest || has_other_groups || reported.has_unlisted_ids) {
    std::vector<std::string> ids = list_blobs(job_id);
    // The blobs may have changed since `digest` was read.
    reported.digest = 0;
    for (const std::string& id : ids) reported.digest += digest_blob_id(id);
    std::erase_if(ids, [this](const std::string& id) { return !is_in_scope(scope_, id); });
    list_changes(std::move(ids), update.is_full() || has_other_groups, reported, update);
  } else if (update.is_full()) {
    update.mutable_added()->Add(reported.listed_ids.begin(), reported.listed_ids.end());
  } else {
    return;
  }
  (*update.mutable_digest_by_job())[job_id] = reported.digest;
}

void InventoryReporter::list_changes(std::vector<std::string> ids, bool lists_all, JobInventory& reported,
                                     InventoryUpdate& update) const {
  const std::vector<std::string> previous_ids = std::exchange(reported.listed_ids, {});
  std::set_difference(previous_ids.begin(), previous_ids.end(), ids.begin(), ids.end(),
                      google::protobuf::RepeatedPtrFieldBackInserter(update.mutable_removed()));
  reported.has_unlisted_ids = false;
  for (std::string& id : ids) {
    if (lists_all || !std::ranges::binary_search(previous_ids, id)) {
      if (!update.is_full() && update.added_size() >= kNewGroupIdsPerUpdateMax &&
          !is_in_scope(scope_, id, listed_version_)) {
        reported.has_unlisted_ids = true;
        continue;
      }
      update.add_added(id);
    }
    reported.listed_ids.push_back(std::move(id));
  }
}

void InventoryReporter::apply_reply(const HeartbeatReply& reply) {
  if (!reply.has_inventory_scope()) return;
  scope_ = reply.inventory_scope();
  scope_epoch_ = reply.term().epoch();
}

std::array<uint64_t, 2> InventoryReporter::get_group_versions(const std::string& job_id) const {
  return {get_group_version(scope_, job_id), get_group_version(scope_, get_segment_group(job_id))};
}

bool InventoryReporter::has_unlisted_group() const {
  return std::ranges::any_of(inventory_by_job_, [this](const auto& entry) {
    return entry.second.has_unlisted_ids || get_group_versions(entry.first) > entry.second.group_versions;
  });
}

}  // namespace roundtrip
