#include "cluster/coordinator/job.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

namespace roundtrip {
namespace {

// Until segments are committed.
constexpr double kDefaultBytesPerCycle = 5;
constexpr double kEstimateMax = 1e18;
constexpr double kProgressMin = 0.01;
constexpr size_t kNamedItemCountMax = 16;

double get_planned_cycle_count(const Job& job) {
  const auto& counts = job.checkpoint.partition().plan().estimated_cycle_count_by_length();
  double count = 0;
  for (int index = static_cast<int>(job.get_spec().min_length()) - 1; index < counts.size(); ++index) {
    count += counts[index];
  }
  return std::min(count, kEstimateMax);
}

double get_finished_range_share(const TaskLedger& ledger) {
  if (ledger.get_ranges().empty()) return 1;
  return ledger.get_finished_range_count() / static_cast<double>(ledger.get_ranges().size());
}

template <class Items>
std::string format_items(const Items& items) {
  return fmt::format("{}{}", fmt::join(items | std::views::take(kNamedItemCountMax), ", "),
                     items.size() > kNamedItemCountMax ? ", ..." : "");
}

}  // namespace

Stall make_node_stall(const Membership& membership, ErrorCode code, std::string reason) {
  const std::vector<std::string> down_nodes = membership.list_down_addresses();
  if (!down_nodes.empty()) reason += fmt::format("; these nodes are down: {}", format_items(down_nodes));
  return {code, std::move(reason), {}, {down_nodes.begin(), down_nodes.end()}};
}

PhaseCost& Job::get_phase_cost() {
  return *record.mutable_phase_costs(std::min(record.phase(), PHASE_SEARCH));
}

// The first ranges have most of the cycles, and the last ones most of the fruitless exploration.
double Job::estimate_search_progress() const {
  const double range_share = get_finished_range_share(ledger);
  const auto cycle_count = static_cast<double>(estimate_cycle_count());
  if (cycle_count == 0) return range_share;
  return (range_share + static_cast<double>(ledger.get_cycle_count()) / cycle_count) / 2;
}

uint64_t Job::estimate_cycle_count() const {
  const auto committed_count = static_cast<double>(ledger.get_cycle_count());
  const double range_share = get_finished_range_share(ledger);
  double remaining_count = std::max(get_planned_cycle_count(*this) - committed_count, 0.0);
  // The remaining ranges are not expected to have more cycles each than the finished ones.
  if (range_share > 0) remaining_count = std::min(remaining_count, committed_count * (1 / range_share - 1));
  return ledger.get_cycle_count() + static_cast<uint64_t>(remaining_count);
}

uint64_t Job::estimate_segment_bytes() const {
  if (get_spec().count_only()) return 0;
  const auto cycle_count = static_cast<double>(ledger.get_cycle_count());
  const double bytes_per_cycle = cycle_count == 0
                                     ? kDefaultBytesPerCycle
                                     : static_cast<double>(ledger.get_segment_bytes()) / cycle_count;
  const auto remaining_count = static_cast<double>(estimate_cycle_count() - ledger.get_cycle_count());
  return ledger.get_segment_bytes() +
         static_cast<uint64_t>(std::min(remaining_count * bytes_per_cycle, kEstimateMax));
}

double Job::estimate_remaining_search_seconds() const {
  const double progress = std::max(estimate_search_progress(), kProgressMin);
  return record.phase_costs(PHASE_SEARCH).seconds() * (1 - progress) / progress;
}

void visit_checkpoint_blobs(const JobCheckpoint& checkpoint, const BlobVisitor& visit) {
  for (const GraphShard& shard : checkpoint.ingest().shards()) {
    if (shard.has_accounts()) visit(shard.accounts(), BlobKind::kCheckpoint, 0);
    if (shard.has_in_edges()) visit(shard.in_edges(), BlobKind::kCheckpoint, 0);
  }
  for (const SccResult& result : checkpoint.components()) {
    if (result.has_component_ids()) visit(result.component_ids(), BlobKind::kCheckpoint, 0);
  }
}

void visit_result_blobs(const Job& job, const BlobVisitor& visit) {
  for (const SccResult& result : job.checkpoint.components()) {
    visit(result.component_table(), BlobKind::kComponentTable, 0);
  }
  for (const PieceRecord& piece : job.checkpoint.partition().pieces()) {
    visit(piece.blob(), BlobKind::kPiece, job.get_partition_index(piece));
  }
  for (const TaskLedger::Range& range : job.ledger.get_ranges()) {
    for (const TaskCommit& commit : range.commits) {
      if (commit.result().has_segment()) visit(commit.result().segment(), BlobKind::kSegment, 0);
    }
  }
}

void MissingBlobs::operator()(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  if (catalog_.is_reachable(blob)) return;
  if (blob_count_++ == 0) first_blob_id_ = blob.id();
  if (kind == BlobKind::kPiece) stall_.missing_partitions.insert(partition_index);
  BlobRef located = blob;
  catalog_.refresh_replicas(located);
  stall_.missing_nodes.insert(located.replicas().begin(), located.replicas().end());
}

std::optional<Stall> MissingBlobs::make_stall() const {
  if (blob_count_ == 0) return std::nullopt;
  Stall stall = stall_;
  const std::string subject = stall.missing_partitions.empty()
                                  ? fmt::format("{} blobs, among them {}", blob_count_, first_blob_id_)
                                  : fmt::format("partitions {}", format_items(stall.missing_partitions));
  stall.reason = fmt::format("no replica is reachable for {}; waiting for the nodes {}", subject,
                             format_items(stall.missing_nodes));
  return stall;
}

}  // namespace roundtrip
