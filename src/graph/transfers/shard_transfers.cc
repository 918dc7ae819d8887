#include "graph/transfers/shard_transfers.h"

namespace roundtrip {
namespace {

constexpr std::string_view kMagic = "RTSHTRF1";
constexpr size_t kFrameBytes = size_t{128} << 10;

ContentChecksumWriter create_deferred_blob(BlobAccess& blobs, uint32_t shard_index) {
  std::unique_ptr<BlobWriter> writer =
      blobs.create_blob(fmt::format("transfers-{}", shard_index), BlobLifetime::kTemporary);
  writer->defer_sync();
  return ContentChecksumWriter(std::move(writer));
}

}  // namespace

ShardTransferWriter::ShardTransferWriter(BlobAccess& blobs, uint32_t shard_index)
    : blob_(create_deferred_blob(blobs, shard_index)), frames_(blob_, kMagic) {}

void ShardTransferWriter::append_record(const TransferRecord& record) {
  codec_.append_record(frame_, record);
  summary_.set_count(summary_.count() + 1);
  summary_.set_detail_bytes(summary_.detail_bytes() + record.attachment.size());
  if (frame_.size() >= kFrameBytes) flush_frame();
}

void ShardTransferWriter::flush_frame() {
  if (!frame_.empty()) frames_.write_frame(frame_);
  frame_.clear();
  codec_ = {};
}

ShardTransfers ShardTransferWriter::finish() {
  flush_frame();
  summary_.set_content_checksum(blob_.get_checksum());
  *summary_.mutable_blob() = blob_.finish();
  return summary_;
}

ShardTransferReader::ShardTransferReader(BlobSource& blobs, const GraphShard& shard)
    : frames_(blobs, shard.transfers().blob(), kMagic),
      account_count_(shard.account_count()),
      remaining_count_(shard.transfers().count()) {}

const TransferRecord* ShardTransferReader::read_record() {
  if (remaining_count_ == 0) return nullptr;
  --remaining_count_;
  if (frame_.is_at_end()) {
    frame_ = ByteReader(frames_.read_frame());
    codec_ = {};
  }
  record_ = codec_.read_record(frame_);
  if (record_.account >= account_count_) {
    throw Error(ErrorCode::kCorrupt,
                "blob {} has a transfer to local index {}, but its shard has {} accounts",
                frames_.get_blob().id(), record_.account, account_count_);
  }
  return &record_;
}

}  // namespace roundtrip
