#include "cluster/coordinator/state/job.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/coordinator/item_list.h"

namespace roundtrip {
namespace {

void visit_graph_blobs(const JobCheckpoint& checkpoint, const BlobVisitor& visit) {
  for (const SccResult& result : checkpoint.components()) {
    visit(result.component_table(), BlobKind::kComponentTable, 0);
  }
  for (const PieceRecord& piece : checkpoint.partition().pieces()) {
    visit(piece.blob(), BlobKind::kPiece, piece.index() % checkpoint.partition().layout().partition_count());
  }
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

void visit_checkpoint_blobs(const JobCheckpoint& checkpoint, const BlobVisitor& visit) {
  for (const GraphShard& shard : checkpoint.ingest().shards()) {
    if (shard.has_accounts()) visit(shard.accounts(), BlobKind::kCheckpoint, 0);
    if (shard.has_in_edges()) visit(shard.in_edges(), BlobKind::kCheckpoint, 0);
  }
  for (const SccResult& result : checkpoint.components()) {
    if (result.has_component_ids()) visit(result.component_ids(), BlobKind::kCheckpoint, 0);
  }
}

void visit_phase_blobs(const JobCheckpoint& checkpoint, const BlobVisitor& visit) {
  if (!checkpoint.has_partition()) visit_checkpoint_blobs(checkpoint, visit);
  visit_graph_blobs(checkpoint, visit);
}

void visit_result_blobs(const Job& job, const BlobVisitor& visit) {
  visit_graph_blobs(job.checkpoint, visit);
  for (const TaskLedger::Range& range : job.ledger.get_ranges()) {
    for (const TaskCommit& commit : range.commits) {
      if (commit.result().has_segment()) visit(commit.result().segment(), BlobKind::kSegment, 0);
    }
  }
}

void MissingBlobs::operator()(const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
  if (catalog_.is_reachable(blob)) return;
  if (kind == BlobKind::kPiece) {
    stall_.missing_partitions.insert(partition_index);
  } else {
    other_blob_ids_.push_back(blob.id());
  }
  // The blob's own list names its writers, which are no use once they have reported that it is gone.
  const auto entry = catalog_.get_entries().find(blob.id());
  if (entry != catalog_.get_entries().end() && entry->second.copies.empty()) return;
  BlobRef located = blob;
  catalog_.refresh_replicas(located);
  stall_.missing_nodes.insert(located.replicas().begin(), located.replicas().end());
}

std::optional<Stall> MissingBlobs::make_stall() const {
  std::vector<std::string> subjects;
  if (!stall_.missing_partitions.empty())
    subjects.push_back("partitions " + format_items(stall_.missing_partitions));
  if (!other_blob_ids_.empty()) subjects.push_back("blobs " + format_items(other_blob_ids_));
  if (subjects.empty()) return std::nullopt;
  Stall stall = stall_;
  stall.reason = fmt::format("no replica is reachable for {}", fmt::join(subjects, " and "));
  if (!stall.missing_nodes.empty())
    stall.reason += "; waiting for the nodes " + format_items(stall.missing_nodes);
  return stall;
}

}  // namespace roundtrip
