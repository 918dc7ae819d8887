// Divides the kept rows of a task into batches that fit its memory, called spans. Within a span, a run is the
// rows whose sources have one shard. Each run is sorted by the leading bits of the sources' order hash, so
// its equal sources are sent once, and the numbers that come back nearly ascend.
#pragma once

#include "ingest/row_filter.h"
#include "ingest/stages/bucket_pages.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/tasks.pb.h"

namespace roundtrip {

// Writes the channels of read_input.
class TransferWriter {
 public:
  // For sorting one run.
  static constexpr size_t kRunMemoryBytes = 8 << 20;

  TransferWriter(TaskRuntime& runtime, const IngestParameters& parameters);

  void write_transfers(const FilteredBatch& batch);
  // Sets `transfers` and `large_chunks`.
  void finish(IngestTaskResult& result);

 private:
  template <class Key>
  class SpanWriter;

  void write_integer_transfers(std::span<const int64_t> sources, std::span<const int64_t> targets);
  void write_edges(std::span<const AccountEdge> edges);
  // `get_row(i)` returns the AccountEdge and both keys.
  void store_rows(size_t count, uint64_t token_bits, auto get_row);
  void write_span();

  TaskRuntime& runtime_;
  uint32_t shard_count_;
  KeyChunkWriter sources_;
  KeyChunkWriter targets_;
  TransferTotals totals_;

  // Of the current span.
  KeyCodec codec_;
  BucketPages runs_;  // (source key, target key, the target's shard if it is text)
  Array<uint32_t> run_sizes_;

  // Of one FilteredBatch.
  Array<AccountKey> keys_;  // source, target, source, ...
  Buffer packed_text_;
};

}  // namespace roundtrip
