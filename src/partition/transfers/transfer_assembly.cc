#include "partition/transfers/transfer_assembly.h"

#include "graph/transfers/transfer_piece.h"
#include "pipeline/transfer_chunks.h"
#include "pipeline/transfer_sorter.h"

namespace roundtrip {
namespace {

// The batches of a merge, and the frames of the piece.
constexpr uint64_t kFixedBytes = 3 << 20;
constexpr uint64_t kSorterBytesMin = 1 << 20;

}  // namespace

uint64_t estimate_transfer_assembly_bytes(uint64_t transfer_count, uint64_t detail_bytes) {
  return transfer_count * TransferSorter::kBytesPerRecord + detail_bytes;
}

uint64_t write_transfer_piece(const PartitionTask& task, const AccountList& accounts, uint64_t used_bytes,
                              BlobWriter& blob) {
  task.check_memory(used_bytes + kFixedBytes + kSorterBytesMin);
  const GraphLayout& layout = task.get_parameters().layout();
  TransferPieceWriter writer(blob, layout, task.get_index(), accounts);
  for (const Direction direction : {kBackward, kForward}) {
    TransferSorter sorter(task.get_context(), task.get_context().memory_bytes - used_bytes - kFixedBytes,
                          accounts.size(), TransferRule(layout.transfers().rule()));
    task.read_blocks(direction == kForward ? PartitionChannel::kOutEdges : PartitionChannel::kInEdges,
                     make_transfer_visitor(task.get_context(), [&](const TransferRecord& record) {
                       sorter.append_record(record);
                     }));
    while (const TransferEntry* sorted_entry = sorter.read_entry()) {
      const TransferRecord record = sorted_entry->to_record();
      const RowEntry entry{record.transfer, record.neighbor,
                           (record.flags & get_chained_flag(direction)) != 0};
      direction == kForward ? writer.append_out_entry(record.account, entry)
                            : writer.append_in_entry(record.account, entry, record.attachment);
    }
  }
  return writer.finish();
}

}  // namespace roundtrip
