#include "partition/transfers/transfer_sizes.h"

#include <algorithm>

#include "base/divider.h"
#include "graph/transfers/transfer_piece.h"

namespace roundtrip {
namespace {

// The index of the transfers between two accounts, and that of the details.
constexpr uint64_t kIndexBytesPerTransfer = 6;

}  // namespace

ShardTransfers sum_shard_transfers(std::span<const GraphShard> shards) {
  ShardTransfers sum;
  *sum.mutable_time_scale() = shards.front().transfers().time_scale();
  *sum.mutable_rule() = shards.front().transfers().rule();
  for (const GraphShard& shard : shards) {
    sum.set_count(sum.count() + shard.transfers().count());
    sum.set_detail_bytes(sum.detail_bytes() + shard.transfers().detail_bytes());
    sum.set_hub_entry_count(std::max(sum.hub_entry_count(), shard.transfers().hub_entry_count()));
  }
  return sum;
}

TransferLayout make_transfer_layout(const ShardTransfers& transfers) {
  TransferLayout layout;
  *layout.mutable_time_scale() = transfers.time_scale();
  *layout.mutable_rule() = transfers.rule();
  return layout;
}

TransferMemory estimate_transfer_memory(const ShardTransfers& transfers, uint64_t vertex_count) {
  GraphLayout layout;
  layout.set_vertex_count(vertex_count);
  *layout.mutable_transfers() = make_transfer_layout(transfers);
  const uint64_t entry_bytes = EntryCodec(layout).get_entry_bytes();
  const uint64_t other_bytes =
      kIndexBytesPerTransfer +
      divide_rounding_up(transfers.detail_bytes(), std::max<uint64_t>(transfers.count(), 1));
  return {transfers.count() * (2 * entry_bytes + kIndexBytesPerTransfer) + transfers.detail_bytes(),
          transfers.hub_entry_count() * entry_bytes +
              std::min(transfers.hub_entry_count(), transfers.count()) * other_bytes};
}

}  // namespace roundtrip
