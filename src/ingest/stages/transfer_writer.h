#pragma once

#include "ingest/row_filter.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

// Writes each kept row as (source key, target key) to the shard of its source.
class TransferWriter {
 public:
  TransferWriter(TaskRuntime& runtime, uint32_t shard_count);

  void write_transfers(const FilteredBatch& batch);
  // Sets `transfers` and `large_chunks`.
  void finish(IngestTaskResult& result);

 private:
  void write_integer_transfers(std::span<const int64_t> sources, std::span<const int64_t> targets);
  void write_edges(std::span<const AccountEdge> edges);
  // `get_transfer(i)` returns the account of the source and both keys.
  void write_records(size_t count, uint64_t token_bits, auto get_transfer);

  uint32_t shard_count_;
  KeyChunkWriter chunks_;
  Array<AccountKey> keys_;  // of one batch: source, target, source, ...
  Buffer packed_text_;
  TransferTotals totals_;
};

}  // namespace roundtrip
