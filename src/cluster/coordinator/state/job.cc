#include "cluster/coordinator/state/job.h"

#include <algorithm>

#include "cluster/coordinator/state/segment_index.h"
#include "graph/shard_blobs.h"
#include "scc/scc.h"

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

PhaseCost& Job::get_phase_cost() {
  return *record.mutable_phase_costs(std::min(record.phase(), PHASE_SEARCH));
}

TaskLedger make_initial_ledger(const JobCheckpoint& checkpoint) {
  const auto& range_ends = checkpoint.partition().plan().range_ends();
  return TaskLedger({range_ends.data(), static_cast<size_t>(range_ends.size())});
}

ComponentTotals get_component_totals(const JobCheckpoint& checkpoint) {
  return merge_scc_results(std::vector(checkpoint.components().begin(), checkpoint.components().end()));
}

void visit_checkpoint_blobs(const JobCheckpoint& checkpoint, const BlobVisitor& visit) {
  for (const GraphShard& shard : checkpoint.ingest().shards()) {
    for (const BlobRef* blob : list_shard_blobs(shard)) visit(*blob, BlobKind::kCheckpoint, 0);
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
  check_invariant(job.is_loaded, "only a loaded job lists all of its blobs");
  visit_graph_blobs(job.checkpoint, visit);
  const SegmentIndex segments(job);
  for (uint32_t range_index = 0; range_index < job.ledger.get_ranges().size(); ++range_index) {
    for (const SearchResult* result : segments.list_current_results(range_index)) {
      if (result->has_segment()) visit(result->segment(), BlobKind::kSegment, 0);
    }
  }
}

}  // namespace roundtrip
