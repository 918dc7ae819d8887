// Divides the kept rows of a task into batches that fit its memory, called spans. A keyed span sends the
// key of each row's target. Within it, a run is the rows whose sources have one shard. Each run is sorted by
// the leading bits of the sources' order hash, so its equal sources are sent once, and the numbers that come
// back nearly ascend. From the first batch with many text IDs on, a task without payloads writes lookup spans
// (lookup_writer.h) instead.
#pragma once

#include "ingest/stages/key_chunks.h"
#include "ingest/stages/lookup_writer.h"
#include "ingest/stages/tasks.pb.h"
#include "ingest/transfers/transfer_payload.h"
#include "input/row_filter.h"
#include "pipeline/bucket_pages.h"

namespace roundtrip {

// Writes the channels of read_input.
class TransferWriter {
 public:
  TransferWriter(TaskRuntime& runtime, const IngestParameters& parameters);

  void write_transfers(const FilteredBatch& batch);
  // Sets `transfers` and `large_chunks`.
  void finish(IngestTaskResult& result);

 private:
  template <class Key, bool kHasPayloads>
  class SpanWriter;

  void write_integer_transfers(std::span<const int64_t> sources, std::span<const int64_t> targets);
  void write_edges(std::span<const AccountEdge> edges);
  // `get_row(i)` returns the AccountEdge and both keys.
  template <bool kHasPayloads>
  void store_rows(size_t count, uint64_t token_bits, auto get_row);
  template <bool kHasPayloads>
  void write_runs();
  void write_span();
  void finish_keyed_spans();

  TaskRuntime& runtime_;
  const IngestParameters& parameters_;
  uint32_t shard_count_;
  KeyChunkWriter sources_;
  KeyChunkWriter targets_;
  TransferTotals totals_;
  std::optional<LookupWriter> lookups_;

  // Of the current span.
  KeyCodec codec_;
  BucketPages runs_;  // (source key, target key, the target's shard if it is text, the payload if any)
  Array<uint32_t> run_sizes_;

  // Of one FilteredBatch.
  Array<AccountKey> keys_;  // source, target, source, ...
  Buffer packed_text_;
  std::optional<PayloadEncoder> payloads_;  // only in a time-ordered job
};

}  // namespace roundtrip
