#include "partition/transfers/transfer_sender.h"

#include "graph/shard.h"
#include "graph/transfers/shard_transfers.h"
#include "partition/transfers/transfer_search_plan.h"
#include "pipeline/transfer_chunks.h"

namespace roundtrip {
namespace {

using enum PartitionChannel;

TransferChunkWriter open_transfer_writer(const PartitionTask& task, PartitionChannel channel,
                                         uint32_t destination_count) {
  return {task.get_context().runtime, static_cast<uint32_t>(channel), destination_count};
}

}  // namespace

void send_target_ranks(const PartitionTask& task, const Array<Vertex>& ranks) {
  GraphShard shard = task.get_shard();
  *shard.mutable_transfers()->mutable_blob() = task.get_context().input_blobs.front();
  ShardTransferReader reader(task.get_context().blobs, shard);
  const VertexNumbering numbering(task.get_shard_count());
  TransferChunkWriter writer = open_transfer_writer(task, kRankedTransfers, task.get_shard_count());
  while (const TransferRecord* record = reader.read_record()) {
    task.get_context().throw_if_cancelled();
    if (ranks[record->account] == kNoVertex) continue;
    writer.append_record(numbering.get_shard(record->neighbor),
                         {numbering.get_local_index(record->neighbor), ranks[record->account],
                          record->transfer, record->flags, record->attachment});
  }
  writer.finish();
}

PieceTransferCounts send_transfers(const PartitionTask& task, const Array<Vertex>& ranks) {
  const GraphLayout& layout = task.get_parameters().layout();
  const Divider pieces(layout.piece_count());
  const Divider partitions(layout.partition_count());
  TransferChunkWriter in_writer = open_transfer_writer(task, kInEdges, layout.piece_count());
  TransferChunkWriter out_writer = open_transfer_writer(task, kOutEdges, layout.piece_count());
  PieceTransferCounts counts;
  RankHistogram histogram;
  task.read_blocks(
      kRankedTransfers, make_transfer_visitor(task.get_context(), [&](const TransferRecord& record) {
        const Vertex source = ranks[record.account];
        const Vertex target = record.neighbor;
        if (source == kNoVertex) return;
        in_writer.append_record(
            pieces.get_remainder(target),
            {pieces.get_quotient(target), source, record.transfer, record.flags, record.attachment});
        out_writer.append_record(pieces.get_remainder(source),
                                 {pieces.get_quotient(source), target, record.transfer, record.flags});
        counts.set_count(counts.count() + 1);
        counts.set_cut_count(counts.cut_count() +
                             (partitions.get_remainder(source) != partitions.get_remainder(target)));
        histogram.count_transfer(source, target);
      }));
  in_writer.finish();
  out_writer.finish();
  histogram.store_counts(counts);
  return counts;
}

PieceTransferCounts sum_transfer_counts(const StageResults& results) {
  PieceTransferCounts sum;
  for (const PieceTransferCounts& counts : parse_stage_results<PieceTransferCounts>(results)) {
    sum.set_count(sum.count() + counts.count());
    sum.set_cut_count(sum.cut_count() + counts.cut_count());
    sum.set_edge_count(sum.edge_count() + counts.edge_count());
    auto& sums = *sum.mutable_counts_by_rank_bucket();
    sums.resize(std::max(sums.size(), counts.counts_by_rank_bucket_size()), 0);
    std::ranges::transform(counts.counts_by_rank_bucket(), sums, sums.begin(), std::plus());
  }
  return sum;
}

}  // namespace roundtrip
