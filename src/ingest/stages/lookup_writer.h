// Writes rows with text IDs. Their text is long, and an account has many rows, so the rows are divided into
// lookup spans: a span sends each of its distinct IDs once, to the ID's shard, and keeps its rows as indices.
// `translate` turns those into edges when the numbers have come back.
//
// One dictionary for a span would miss the processor's cache for every ID. The keys are therefore stored by
// bucket, which is a range of order hashes within one shard. When they fill the task's memory, a round ends:
// each bucket is reduced to its distinct keys. The span ends with the first round that frees too little.
#pragma once

#include <optional>

#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/lookup_chunks.h"
#include "ingest/stages/tasks.pb.h"
#include "pipeline/bucket_pages.h"

namespace roundtrip {

// The destinations of kRouteChannel for one round, from its first. Each has ValueGroups. All but kRowBuckets
// are in the order of the buckets, and no group has values of two buckets.
enum RoundDestination : uint8_t {
  kBucketCounts,   // one group per bucket, whose values are indexed by BucketCount
  kSourceIndices,  // of each row's source, among the span's distinct keys of its bucket
  kTargetIndices,  // likewise
  kRowBuckets,     // the buckets of the source and of the target of each row
  kKeyOrder,       // only in a span's last round: the indices of its keys, in the order in which it sent them
  kRoundDestinationCount
};
enum BucketCount : uint8_t {
  kSpanKeyCount,
  kRoundSourceCount,
  kRoundTargetCount,
};

// Writes the channels of read_input for lookup spans.
class LookupWriter {
 public:
  // `totals` has the task's earlier spans, and gets the later ones.
  LookupWriter(TaskRuntime& runtime, const IngestParameters& parameters, TransferTotals& totals);

  void write_edges(std::span<const AccountEdge> edges);
  void finish();

 private:
  void store_edges(std::span<const AccountEdge> edges);
  void finish_round(bool ends_span);
  // Fills `dictionary_` and `is_source_`, and writes the bucket's indices and counts.
  void index_bucket(uint32_t bucket);
  // The size of the records of the keys in `dictionary_`.
  size_t measure_distinct_bytes() const;
  void keep_distinct_keys(uint32_t bucket);
  void send_distinct_keys(uint32_t bucket);
  void write_route_values(RoundDestination destination, std::span<const uint32_t> values);

  TaskRuntime& runtime_;
  const IngestParameters& parameters_;
  TransferTotals& totals_;
  int order_bit_count_;  // a shard has 2^order_bit_count_ buckets
  uint32_t bucket_count_;
  size_t memory_bytes_;  // for `pages_`
  ChunkWriter lookups_;
  LookupGroupWriter group_writer_;

  // Of the current span.
  KeyCodec codec_;
  // A record is a key and one byte, which is 1 for a source. A bucket starts with the span's distinct keys of
  // earlier rounds, by index.
  BucketPages pages_;
  Array<uint32_t> kept_key_counts_;  // by bucket
  uint32_t round_count_ = 0;         // without the current one
  uint64_t key_count_ = 0;           // that have been sent

  // Of the current round.
  std::optional<ChunkWriter> routes_;
  uint32_t first_destination_;
  uint64_t row_count_ = 0;

  // Of one bucket.
  KeyDictionary<AccountKey> dictionary_{SIZE_MAX};
  Buffer is_source_;                        // by index in `dictionary_`
  std::array<Array<uint32_t>, 2> indices_;  // not yet written; of targets and of sources

  // Of a few edges: source, target, source, ...
  Array<AccountKey> keys_;
  Array<uint32_t> buckets_;
  Buffer packed_text_;
};

}  // namespace roundtrip
