// The third blob of a shard (graph/shard.h) in a time-ordered job: the transfers into its accounts that
// pruning has left. It is a frame stream in which each frame is one stream of transfer_stream.h. A record has
// the target's local index, the source's vertex, and the details as its attachment. The records strictly
// ascend by get_shard_order_key.
#pragma once

#include <tuple>

#include "graph/frame_stream.h"
#include "graph/transfers/transfer_stream.h"
#include "storage/content_checksum.h"

namespace roundtrip {

using ShardOrderKey = std::tuple<uint32_t, int64_t, double, Vertex>;

inline ShardOrderKey get_shard_order_key(const TransferRecord& record) {
  return {record.account, record.transfer.time, record.transfer.amount, record.neighbor};
}

class ShardTransferWriter {
 public:
  ShardTransferWriter(BlobAccess& blobs, uint32_t shard_index);

  void append_record(const TransferRecord& record);
  // Sets the blob, the checksum and the sizes. The blob may still be syncing: see BlobWriter::defer_sync.
  ShardTransfers finish();

 private:
  void flush_frame();

  ContentChecksumWriter blob_;
  FrameWriter frames_;
  TransferCodec codec_;
  Buffer frame_;
  ShardTransfers summary_;
};

// Streams the blob through about two megabytes. Throws kCorrupt or what `blobs` throws.
class ShardTransferReader {
 public:
  ShardTransferReader(BlobSource& blobs, const GraphShard& shard);

  // Returns null after the last record. The result is valid until the next call.
  const TransferRecord* read_record();

 private:
  FrameReader frames_;
  uint64_t account_count_;
  uint64_t remaining_count_;
  ByteReader frame_{ByteSpan()};
  TransferCodec codec_;
  TransferRecord record_;
};

}  // namespace roundtrip
