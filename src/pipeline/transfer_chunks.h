// Chunks that are streams of graph/transfers/transfer_stream.h.
#pragma once

#include <vector>

#include "graph/transfers/transfer_stream.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {

class TransferChunkWriter {
 public:
  TransferChunkWriter(TaskRuntime& runtime, uint32_t channel, uint32_t destination_count)
      : chunks_(runtime, channel, destination_count), codecs_(destination_count) {}

  [[gnu::always_inline]] void append_record(uint32_t destination, const TransferRecord& record) {
    uint8_t* output = chunks_.reserve(destination, TransferCodec::get_encoded_bytes_max(record));
    chunks_.commit(destination, codecs_[destination].write_record(output, record));
  }
  void finish() { chunks_.finish(); }

 private:
  ChunkWriter chunks_;
  std::vector<TransferCodec> codecs_;  // by destination
};

// Returns a visitor for one TaskRuntime::read_chunks, which calls `visit(TransferRecord)` for each record.
ChunkVisitor make_transfer_visitor(const TaskContext& context, auto visit) {
  return [&context, visit, last_producer = uint32_t{0}, last_codec = TransferCodec()](
             uint32_t producer, ByteSpan block) mutable {
    context.throw_if_cancelled();
    // A local copy stays in registers.
    TransferCodec codec = std::exchange(last_producer, producer) == producer ? last_codec : TransferCodec();
    for (ByteReader reader(block); !reader.is_at_end();) visit(codec.read_record(reader));
    last_codec = codec;
  };
}

}  // namespace roundtrip
