#include "cluster/coordinator/replication/repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/bytes.h"
#include "base/hash.h"
#include "storage/blob_id.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 1;
// While a job runs, routine scans of a large catalog are rarer, so that they take little of the coordinator.
constexpr double kScannedBlobsPerSecondMax = 30000;
// After a change of the membership, or the loss of a copy.
constexpr double kPromptScanSeconds = 0.1;
// A new coordinator gives the nodes this long to report before it replaces their copies.
constexpr double kFirstReportSeconds = 10;
constexpr size_t kQueuedCountMax = 10000;
// Bounds the work of one call; blobs that find no free target go to the back of the queue.
constexpr size_t kSelectionsPerCallMax = 64;
constexpr double kRetrySecondsMin = 0.5;
constexpr double kRetrySecondsMax = 30;
// A copy is overdue after this time plus that of its transfer at this rate. Each overdue copy of the blob
// doubles the sum, because the source may be the slow end.
constexpr double kOverdueSeconds = 30;
constexpr double kCopyBytesPerSecondMin = 2e6;
// A target with this many overdue copies gets no further one, because each blocks one of its threads.
constexpr size_t kOverdueCopiesPerTargetMax = 4;
// A copy may be missing from an inventory that was taken while it was written, so a loss must last this many
// heartbeat intervals.
constexpr double kLossConfirmationIntervals = 4;

// Whether the blob may be lost at the end of a drain, because no node that stays has a copy.
bool depends_on_drain(const Membership& membership, const CatalogEntry& entry) {
  bool has_draining_holder = false;
  for (const CatalogEntry::Copy& copy : entry.copies) {
    const Member& member = membership[copy.node];
    if (member.is_up && !member.is_leaving()) return false;
    has_draining_holder |= member.is_up && member.is_draining;
  }
  return has_draining_holder;
}

// The end of the prefix of `ids` whose blobs depend on a drain. A blob that has changed since the scan may
// make it inexact, which std::partition_point does not allow.
std::deque<std::string>::iterator find_drain_prefix_end(const CoordinatorContext& context,
                                                        std::deque<std::string>& ids) {
  const auto& entries = context.catalog.get_entries();
  auto begin = ids.begin();
  for (auto end = ids.end(); begin != end;) {
    const auto middle = begin + (end - begin) / 2;
    const auto entry = entries.find(*middle);
    if (entry != entries.end() && depends_on_drain(context.membership, entry->second)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace

void Repairer::repair_blobs() {
  if (is_scan_due()) scan_limiter_.run_scan([this] { scan_catalog(); });
  for (Queue* queue : {&urgent_queue_, &top_up_queue_, &retry_queue_}) start_copies(*queue);
  verifier_.start_verifications();
}

bool Repairer::is_scan_due() const {
  // A running job changes the catalog with every commit, which only the routine scans follow.
  if (shortage_by_job_.empty() && is_scan_outdated() && context_.running_job == nullptr)
    return scan_limiter_.is_due(0);
  if (is_shortage_outdated()) return scan_limiter_.is_due(kPromptScanSeconds);
  const bool has_work = !shortage_by_job_.empty() || !draining_attempt_ids_.empty() ||
                        scanned_catalog_version_ != context_.catalog.get_version();
  const size_t blob_count = context_.running_job == nullptr ? 0 : context_.catalog.get_entries().size();
  return has_work && scan_limiter_.is_due(
                         std::max(kScanSeconds, static_cast<double>(blob_count) / kScannedBlobsPerSecondMax));
}

bool Repairer::is_shortage_outdated() const {
  return scanned_membership_version_ != context_.membership.get_version() ||
         scanned_shortage_version_ != context_.catalog.get_shortage_version();
}

bool Repairer::is_scan_outdated() const {
  return is_shortage_outdated() || scanned_catalog_version_ != context_.catalog.get_version();
}

// A run of the pipeline outlives its coordinator, and with it the record of when the run began.
bool Repairer::has_draining_attempt() const {
  const Job* job = context_.running_job;
  return !draining_attempt_ids_.empty() || (job != nullptr && job->record.has_pipeline_run() &&
                                            !context_.is_own_attempt(job->record.pipeline_run().id()));
}

void CopyShortage::add_shortage(const CopyShortage& other) {
  under_replicated_count += other.under_replicated_count;
  unreachable_count += other.unreachable_count;
  single_copy_count += other.single_copy_count;
  pending_count += other.pending_count;
  undrained_nodes.insert(other.undrained_nodes.begin(), other.undrained_nodes.end());
}

void CopyShortage::add_unknown_shortage(size_t node_count) {
  under_replicated_count = std::max<uint64_t>(under_replicated_count, 1);
  for (NodeIndex node = 0; node < node_count; ++node) undrained_nodes.insert(node);
}

CopyShortage Repairer::compute_shortage() const {
  CopyShortage total;
  for (const auto& [job_id, shortage] : shortage_by_job_) total.add_shortage(shortage);
  if (total.under_replicated_count == 0 && is_scan_outdated()) total.under_replicated_count = 1;
  if (is_shortage_outdated() || has_draining_attempt()) {
    for (NodeIndex node = 0; node < context_.membership.size(); ++node) total.undrained_nodes.insert(node);
  }
  return total;
}

CopyShortage Repairer::get_job_shortage(const std::string& job_id) const {
  const auto entry = shortage_by_job_.find(job_id);
  return entry == shortage_by_job_.end() ? CopyShortage() : entry->second;
}

unsigned Repairer::get_full_copy_count(BlobKind kind) const {
  return policy_ ? policy_->get_copy_count(kind) : context_.copy_count;
}

bool Repairer::has_all_copies(const std::string& committed_id) const {
  const CatalogEntry& entry = context_.catalog.get_entries().at(committed_id);
  if (scanned_membership_version_ != context_.membership.get_version()) return false;
  const CopyCounts counts = count_copies(entry, 0);
  return !lacks_copies(entry, counts, counts.safe);
}

// The further copies of an archive are missing only if a node has room for one.
bool Repairer::lacks_copies(const CatalogEntry& entry, const CopyCounts& counts, unsigned copy_count) const {
  return counts.lacks_safe_worker || !list_archive_targets(entry).empty() ||
         (copy_count < get_full_copy_count(entry.kind) &&
          (copy_count < get_full_copy_count() || has_target(entry)));
}

void Repairer::start_draining() {
  verifier_.reset_verifications();
  for (const auto& [attempt_id, progress] : context_.progress_by_attempt)
    draining_attempt_ids_.insert(attempt_id);
}

Repairer::CopyCounts Repairer::count_copies(const CatalogEntry& entry, double grace_seconds) const {
  const double now = context_.get_time_seconds();
  const bool needs_worker = policy_->needs_worker_copy(entry.kind, entry.size);
  CopyCounts counts{.lacks_safe_worker = needs_worker, .lacks_expected_worker = needs_worker};
  for (auto copy = entry.copies.begin(); copy != entry.copies.end(); ++copy) {
    const Member& member = context_.membership[copy->node];
    counts.live += member.is_up;
    if (member.record.is_decommissioned() || !member.disk_fault.empty() || copy->is_being_deleted) continue;
    // A draining node may only restart, so it counts like a node that has just gone down.
    const bool is_staying = member.is_up && !member.is_draining;
    const double timeout_seconds =
        member.is_awaited ? std::max(grace_seconds, kFirstReportSeconds) : grace_seconds;
    const bool is_expected =
        is_staying || now < member.unreachable_time.value_or(member.heartbeat_time) + timeout_seconds;
    if (!context_.membership.is_seed(member)) {
      counts.lacks_safe_worker &= !is_staying;
      counts.lacks_expected_worker &= !is_expected;
    }
    const auto is_same_domain = [&](const CatalogEntry::Copy& earlier) {
      const Member& other = context_.membership[earlier.node];
      return other.is_up && !other.is_leaving() && !policy_->can_store_together(earlier.node, copy->node);
    };
    if (std::any_of(entry.copies.begin(), copy, is_same_domain)) continue;
    counts.safe += is_staying;
    counts.confirmed += is_staying && copy->is_in_inventory;
    counts.expected += is_expected;
  }
  return counts;
}

void Repairer::scan_nodes() {
  const Membership& membership = context_.membership;
  policy_.emplace(membership, context_.copy_count, membership.list_usable_nodes());
  bytes_by_node_.assign(membership.size(), 0);
  std::vector<NodeIndex> nodes = policy_->get_nodes();
  std::ranges::sort(nodes, std::greater(),
                    [&](NodeIndex node) { return membership[node].load.available_disk_bytes(); });
  std::set<std::string_view> domains;
  emptiest_nodes_.clear();
  for (const NodeIndex node : nodes) {
    if (domains.insert(policy_->get_domain(node)).second) emptiest_nodes_.push_back(node);
  }
  dropped_copy_nodes_by_job_.clear();
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    for (const std::string& job_id : membership[node].jobs_of_dropped_copies)
      dropped_copy_nodes_by_job_[job_id].push_back(node);
  }
}

void Repairer::scan_catalog() {
  scanned_membership_version_ = context_.membership.get_version();
  scanned_catalog_version_ = context_.catalog.get_version();
  scanned_shortage_version_ = context_.catalog.get_shortage_version();
  scan_nodes();
  mark_overdue_copies();
  verifier_.start_scan();
  for (Queue* queue : {&urgent_queue_, &top_up_queue_, &retry_queue_}) queue->ids.clear();
  std::erase_if(draining_attempt_ids_,
                [this](const std::string& id) { return !context_.progress_by_attempt.contains(id); });
  shortage_by_job_.clear();
  ++scan_count_;

  Scan scan;
  scan.previous_failures.swap(failure_by_id_);
  for (const auto& [id, entry] : context_.catalog.get_entries()) {
    for (const CatalogEntry::Copy& copy : entry.copies) bytes_by_node_[copy.node] += entry.size;
    if (entry.kind != BlobKind::kUncommitted) scan_blob(id, entry, scan);
  }
  for (const auto& [retry_time, id] : scan.ids_by_retry_time | std::views::take(kQueuedCountMax))
    retry_queue_.ids.emplace_back(id);
  for (const std::string& job_id : scan.unsafe_job_ids) add_possible_holders(job_id);
  update_lost_blobs(scan.irreparable_ids);
}

void Repairer::scan_blob(const std::string& id, const CatalogEntry& entry, Scan& scan) {
  const std::string_view job_id = get_job_prefix(id);
  const bool is_job_running = context_.running_job != nullptr && context_.running_job->get_id() == job_id;
  const CopyCounts counts = count_copies(entry, 0);
  if (entry.kind == BlobKind::kSupersededSegment && counts.live == 0) return;
  // The replicas that a running job lists have just acknowledged their copies. Those of others may be old.
  const unsigned copy_count = is_job_running ? counts.safe : counts.confirmed;
  const bool is_under_replicated = lacks_copies(entry, counts, copy_count);
  const std::vector<NodeIndex> leaving_holders = verifier_.check_blob(id, entry);
  if (!is_under_replicated && leaving_holders.empty()) return;
  CopyShortage& shortage = shortage_by_job_[std::string(job_id)];
  ++shortage.under_replicated_count;
  shortage.undrained_nodes.insert(leaving_holders.begin(), leaving_holders.end());
  shortage.pending_count += !leaving_holders.empty();
  if (!is_under_replicated) return;
  shortage.unreachable_count += counts.live == 0;
  shortage.single_copy_count += counts.live == 1;
  if (copy_count < context_.copy_count) {
    scan.unsafe_job_ids.emplace(job_id);
    for (const CatalogEntry::Copy& copy : entry.copies) shortage.undrained_nodes.insert(copy.node);
  }

  const bool has_intact_source = counts.live > 0 || !list_intact_sources(id, entry).empty();
  const bool has_source = has_intact_source || !list_damaged_sources(id, entry).empty();
  const Failure* failure = nullptr;
  if (auto previous = scan.previous_failures.extract(id);
      previous && previous.mapped().had_intact_source == has_intact_source) {
    failure = &failure_by_id_.insert(std::move(previous)).position->second;
  }
  const bool is_copying = has_timely_copy(id);
  // By decommissioning a node that is down, the operator gives up its disk.
  const auto is_given_up = [this](const CatalogEntry::Copy& copy) {
    return context_.membership[copy.node].record.is_decommissioned();
  };
  if (!has_intact_source && (failure != nullptr || (!has_source && !running_copies_by_id_.contains(id))) &&
      std::ranges::all_of(entry.copies, is_given_up)) {
    scan.irreparable_ids.push_back(id);
  }

  const unsigned full_count = get_full_copy_count(entry.kind);
  const bool is_urgent =
      counts.expected < (entry.kind == BlobKind::kArchive ? full_count : context_.copy_count);
  const CopyCounts delayed_counts = count_copies(entry, ReplicationPolicy::kReplacementDelaySeconds);
  const bool lacks_domain = (is_urgent || delayed_counts.expected < full_count) && has_target(entry);
  const bool lacks_holder = delayed_counts.lacks_expected_worker || !list_archive_targets(entry).empty();
  if (!has_source || !(lacks_domain || lacks_holder)) return;
  if (!is_copying && !overdue_targets_.empty() && !select_target(id, entry, list_intact_sources(id, entry)))
    return;
  if (failure != nullptr || !has_intact_source) {
    const double retry_time = failure == nullptr ? 0 : failure->retry_time;
    if (!is_copying && retry_time <= context_.get_time_seconds())
      scan.ids_by_retry_time.emplace(retry_time, id);
    return;
  }
  ++shortage.pending_count;
  std::deque<std::string>& ids = (is_urgent ? urgent_queue_ : top_up_queue_).ids;
  if (is_copying) return;
  if (depends_on_drain(context_.membership, entry)) {
    ids.push_front(id);
    if (ids.size() > kQueuedCountMax) ids.pop_back();
  } else if (ids.size() < kQueuedCountMax) {
    ids.push_back(id);
  }
}

// The catalog lacks the copies that repair gave a node in an earlier epoch until that node lists them, and
// those that a node cannot read at present.
void Repairer::add_possible_holders(const std::string& job_id) {
  std::set<NodeIndex>& nodes = shortage_by_job_[job_id].undrained_nodes;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    if (!context_.catalog.has_node_listed_job(node, job_id)) nodes.insert(node);
  }
  if (const auto dropped = dropped_copy_nodes_by_job_.find(job_id);
      dropped != dropped_copy_nodes_by_job_.end())
    nodes.insert(dropped->second.begin(), dropped->second.end());
}

void Repairer::update_lost_blobs(const std::vector<std::string_view>& irreparable_ids) {
  const double now = context_.get_time_seconds();
  const double delay_seconds =
      kLossConfirmationIntervals * context_.membership.get_heartbeat_interval_seconds();
  std::map<std::string, double> previous_times = std::exchange(irreparable_time_by_id_, {});
  context_.lost_blob_ids.clear();
  for (const std::string_view id : irreparable_ids) {
    const auto& [key, time] = *previous_times.try_emplace(std::string(id), now).first;
    irreparable_time_by_id_.emplace(key, time);
    if (now >= time + delay_seconds) context_.lost_blob_ids.insert(key);
  }
}

// Without a stored copy, a node that has the piece in memory can write it to its own disk.
std::vector<NodeIndex> Repairer::list_intact_sources(const std::string& id, const CatalogEntry& entry) const {
  std::vector<NodeIndex> sources = context_.catalog.list_live_holders(id);
  if (sources.empty() && entry.kind == BlobKind::kPiece) {
    const std::string_view graph_id = get_attempt_prefix(id);
    std::ranges::copy_if(policy_->get_nodes(), std::back_inserter(sources), [&](NodeIndex node) {
      const ServingState& serving = context_.membership[node].serving;
      return serving.graph_id() == graph_id && has_disk_space(context_.membership[node], entry.size) &&
             std::ranges::count(serving.partitions(), entry.partition_index) > 0;
    });
  }
  return sources;
}

// The intact chunks of dropped copies still serve reads. So may a disk that has failed, as after the kernel
// has remounted it read-only.
std::vector<NodeIndex> Repairer::list_damaged_sources(const std::string& id,
                                                      const CatalogEntry& entry) const {
  const Membership& membership = context_.membership;
  const auto dropped = dropped_copy_nodes_by_job_.find(get_job_prefix(id));
  std::vector<NodeIndex> sources;
  if (dropped != dropped_copy_nodes_by_job_.end()) sources = dropped->second;
  for (const CatalogEntry::Copy& copy : entry.copies) {
    if (!membership[copy.node].disk_fault.empty() && std::ranges::count(sources, copy.node) == 0)
      sources.push_back(copy.node);
  }
  std::erase_if(sources, [&](NodeIndex node) {
    return !membership[node].is_up && !membership.has_recent_heartbeat(node);
  });
  return sources;
}

bool Repairer::can_store_copy(NodeIndex node, const CatalogEntry& entry) const {
  const Member& member = context_.membership[node];
  const auto is_in_domain = [&](const CatalogEntry::Copy& copy) {
    const Member& holder = context_.membership[copy.node];
    return copy.node == node ||
           (holder.is_up && !holder.is_leaving() && !policy_->can_store_together(node, copy.node));
  };
  return member.is_usable() && has_disk_space(member, entry.size) &&
         std::ranges::none_of(entry.copies, is_in_domain);
}

// Each copy rules out at most one failure domain.
bool Repairer::has_target(const CatalogEntry& entry) const {
  return std::ranges::any_of(emptiest_nodes_ | std::views::take(entry.copies.size() + 1),
                             [&](NodeIndex node) { return can_store_copy(node, entry); });
}

// The nodes that could take a copy that an archive lacks: the workers, and then the seeds. The copies on the
// seeds do not count for the failure domains of the workers. Empty for any other blob.
std::vector<NodeIndex> Repairer::list_archive_targets(const CatalogEntry& entry) const {
  std::vector<NodeIndex> targets;
  if (entry.kind != BlobKind::kArchive) return targets;
  const Membership& membership = context_.membership;
  CatalogEntry worker_entry = entry;
  std::erase_if(worker_entry.copies,
                [&](const CatalogEntry::Copy& copy) { return membership.is_seed(membership[copy.node]); });
  if (count_copies(worker_entry, 0).expected < policy_->get_archive_worker_copy_count()) {
    std::ranges::copy_if(policy_->get_nodes(), std::back_inserter(targets), [&](NodeIndex node) {
      return !membership.is_seed(membership[node]) && can_store_copy(node, worker_entry);
    });
  }
  std::ranges::copy_if(policy_->list_archive_seeds(entry.size), std::back_inserter(targets),
                       [&](NodeIndex seed) { return membership[seed].is_usable() && !entry.has_copy(seed); });
  return targets;
}

std::vector<NodeIndex> Repairer::list_staying_holders(const CatalogEntry& entry) const {
  std::vector<NodeIndex> holders;
  for (const CatalogEntry::Copy& copy : entry.copies) {
    const Member& member = context_.membership[copy.node];
    if (member.is_up && !member.is_leaving()) holders.push_back(copy.node);
  }
  return holders;
}

// A piece goes to a node that serves its partition, and the pieces of one partition stay together. Any other
// blob goes to a node that serves no partition of all its holders. With `idle_queue`, the node must also have
// a free slot in that queue.
std::optional<NodeIndex> Repairer::select_target(const std::string& id, const CatalogEntry& entry,
                                                 const std::vector<NodeIndex>& intact_sources,
                                                 const Queue* idle_queue) const {
  const Membership& membership = context_.membership;
  const auto is_busy = [&](NodeIndex node) {
    if (idle_queue == nullptr) return false;
    const auto count = idle_queue->copy_count_by_target.find(node);
    return count != idle_queue->copy_count_by_target.end() &&
           count->second >= idle_queue->copies_per_target_max;
  };
  const bool is_piece = entry.kind == BlobKind::kPiece;
  const bool is_from_memory = !intact_sources.empty() && !entry.has_copy(intact_sources.front());
  const auto is_serving = [&](NodeIndex node, uint32_t partition) {
    return std::ranges::count(membership[node].serving.partitions(), partition) > 0;
  };
  const std::vector<NodeIndex> holders = list_staying_holders(entry);
  std::vector<NodeIndex> hosts;
  if (is_piece) {
    std::ranges::copy_if(policy_->get_nodes(), std::back_inserter(hosts),
                         [&](NodeIndex node) { return is_serving(node, entry.partition_index); });
  }
  ReplicationPolicy::HolderQuery query{
      .holders = holders,
      .first_choices = hosts,
      .variant = compute_checksum(as_bytes(is_piece ? get_attempt_prefix(id) : std::string_view(id)),
                                  entry.partition_index),
      .is_eligible = [&](NodeIndex node) {
        return membership[node].is_usable() && has_disk_space(membership[node], entry.size) &&
               !entry.has_copy(node) && can_start_copy(id, node) && !is_busy(node) &&
               (!is_from_memory || std::ranges::count(intact_sources, node) > 0);
      }};
  if (const auto failure = failure_by_id_.find(id); failure != failure_by_id_.end()) {
    query.is_preferred = [&targets = failure->second.targets](NodeIndex node, std::span<const NodeIndex>) {
      return !targets.contains(node);
    };
  } else if (!is_piece && !holders.empty()) {
    query.is_preferred = [&](NodeIndex node, std::span<const NodeIndex>) {
      return std::ranges::none_of(membership[node].serving.partitions(), [&](uint32_t partition) {
        return std::ranges::all_of(holders, [&](NodeIndex holder) { return is_serving(holder, partition); });
      });
    };
  }
  const std::vector<NodeIndex> archive_targets = list_archive_targets(entry);
  if (archive_targets.empty() || count_copies(entry, 0).expected < get_full_copy_count(entry.kind)) {
    const std::optional<NodeIndex> target = policy_->select_repair_target(
        entry.kind, entry.size, query, is_piece ? std::span<const uint64_t>() : bytes_by_node_);
    if (target || archive_targets.empty()) return target;
  }
  return policy_->select_archive_target(archive_targets, query);
}

void Repairer::mark_overdue_copies() {
  const double now = context_.get_time_seconds();
  for (auto& [id, copies] : running_copies_by_id_) {
    for (auto& [target, copy] : copies) {
      if (copy.queue == nullptr || now < copy.deadline) continue;
      --copy.queue->copy_count_by_target[target];
      copy.queue = nullptr;
      overdue_targets_.insert(target);
      spdlog::warn("repair_overdue blob={} node={}", id, context_.membership[target].get_address());
    }
  }
}

bool Repairer::has_timely_copy(const std::string& id) const {
  const auto copies = running_copies_by_id_.find(id);
  return copies != running_copies_by_id_.end() &&
         std::ranges::any_of(copies->second, [](const auto& entry) { return entry.second.queue != nullptr; });
}

bool Repairer::can_start_copy(const std::string& id, NodeIndex target) const {
  const auto copies = running_copies_by_id_.find(id);
  return (copies == running_copies_by_id_.end() || !copies->second.contains(target)) &&
         overdue_targets_.count(target) < kOverdueCopiesPerTargetMax;
}

void Repairer::remove_running_copy(const std::string& id, NodeIndex target) {
  RunningCopiesByTarget& copies = running_copies_by_id_.at(id);
  if (Queue* queue = copies.at(target).queue) {
    --queue->copy_count_by_target[target];
  } else {
    overdue_targets_.erase(overdue_targets_.find(target));
  }
  copies.erase(target);
  if (copies.empty()) running_copies_by_id_.erase(id);
}

void Repairer::start_copies(Queue& queue) {
  const auto& entries = context_.catalog.get_entries();
  std::vector<std::string> waiting_drain_ids;
  for (size_t count = std::min(queue.ids.size(), kSelectionsPerCallMax); count > 0; --count) {
    const auto position = entries.find(queue.ids.front());
    queue.ids.pop_front();
    if (position == entries.end() || position->second.kind == BlobKind::kUncommitted) continue;
    const auto& [id, entry] = *position;
    const std::vector<NodeIndex> intact_sources = list_intact_sources(id, entry);
    const bool has_intact_source = !intact_sources.empty();
    const std::vector<NodeIndex> sources =
        has_intact_source ? intact_sources : list_damaged_sources(id, entry);
    std::optional<NodeIndex> target = select_target(id, entry, intact_sources);
    if (sources.empty() || !target) continue;
    // The policy offers a first copy only a few targets, which would leave the other nodes idle.
    if (queue.copy_count_by_target[*target] >= queue.copies_per_target_max &&
        depends_on_drain(context_.membership, entry)) {
      target = select_target(id, entry, intact_sources, &queue).value_or(*target);
    }
    if (queue.copy_count_by_target[*target] >= queue.copies_per_target_max) {
      if (depends_on_drain(context_.membership, entry)) {
        waiting_drain_ids.push_back(id);
      } else {
        queue.ids.push_back(id);
      }
      continue;
    }
    BlobRef blob;
    blob.set_id(id);
    blob.set_size(entry.size);
    blob.set_checksum(entry.checksum);
    for (const NodeIndex node : sources) blob.add_replicas(context_.membership[node].get_address());
    start_copy(blob, *target, has_intact_source, queue);
  }
  if (waiting_drain_ids.empty()) return;
  // They stay ahead of the other blobs.
  queue.ids.insert(find_drain_prefix_end(context_, queue.ids), waiting_drain_ids.begin(),
                   waiting_drain_ids.end());
}

void Repairer::start_copy(const BlobRef& blob, NodeIndex target, bool has_intact_source, Queue& queue) {
  RunningCopiesByTarget& copies = running_copies_by_id_[blob.id()];
  const double timeout_seconds =
      (kOverdueSeconds + static_cast<double>(blob.size()) / kCopyBytesPerSecondMin) *
      std::exp2(copies.size());
  copies[target] = {.queue = &queue, .deadline = context_.get_time_seconds() + timeout_seconds};
  ++queue.copy_count_by_target[target];
  bytes_by_node_[target] += blob.size();
  const auto on_reply = [this, id = blob.id(), target, has_intact_source](const std::optional<Error>& error,
                                                                          const CommandReply&) {
    remove_running_copy(id, target);
    if (!error) {
      failure_by_id_.erase(id);
      return context_.catalog.add_copy(id, target);
    }
    Failure& failure = failure_by_id_[id];
    failure.retry_time = context_.get_time_seconds() +
                         std::min(kRetrySecondsMin * std::exp2(failure.count++), kRetrySecondsMax);
    failure.had_intact_source = has_intact_source;
    if (!failure.targets.insert(target).second) failure.targets = {target};
    if (std::has_single_bit(failure.count)) {
      spdlog::warn("repair_failed blob={} node={} failure_count={} error={:?}", id,
                   context_.membership[target].get_address(), failure.count, std::string_view(error->what()));
    }
  };
  NodeCommand command;
  *command.mutable_copy_blob() = blob;
  context_.send_command(target, std::move(command), kLongCommandTimeoutSeconds, on_reply);
}

}  // namespace roundtrip
