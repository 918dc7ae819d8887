// Numbers the sources of one shard by their order hash, a bucket at a time. The sources of a span arrive in
// the order of the buckets, so their numbers leave in the order of their arrival.
#include "graph/vertex.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

template <class Key>
IngestTaskResult number_keys(TaskContext& context, const IngestParameters& parameters) {
  BucketStore buckets(context, KeyCodec(parameters.transfers().token_width()),
                      parameters.transfers().source_count() / parameters.shard_count());
  read_key_records<Key>(
      context.runtime, 0, context.task_index,
      [store_record = buckets.get_appender(), second_destinations = parameters.second_destinations().data()](
          Key source, RecordTail& tail) {
        store_record(source,
                     get_span_destination(tail.producer, tail.section, second_destinations[tail.producer]));
      });

  KeyDictionary<Key> dictionary(BucketStore::get_unused_memory_bytes(context));
  IndexChunkWriter index_writer(context.runtime, kSourceChannel, *parameters.second_destinations().rbegin());
  KeyChunkWriter account_writer(context.runtime, kAccountChannel, 1);
  Array<uint32_t> local_indices;  // by index in `dictionary`
  uint64_t source_count = 0;
  const auto number_accounts = [&] {
    check_account_count(source_count + dictionary.size(), parameters.shard_count());
    local_indices.resize(dictionary.size());
    for (const uint32_t index : dictionary.list_sorted_indices()) {
      account_writer.append_key(0, dictionary.get_key(index));
      local_indices[index] = source_count++;
    }
  };
  const auto write_indices = [&](std::span<const uint32_t> indices, std::span<const uint32_t> destinations) {
    for (size_t i = 0; i < indices.size(); ++i)
      index_writer.append_index(destinations[i], local_indices[indices[i]]);
  };
  for (size_t bucket = 0; bucket < buckets.get_bucket_count(); ++bucket)
    buckets.process_bucket(bucket, dictionary, number_accounts, write_indices);
  index_writer.finish();
  account_writer.finish();
  IngestTaskResult result;
  result.set_ordinal_stride(source_count);
  return result;
}

}  // namespace

void check_account_count(uint64_t account_count, uint32_t shard_count) {
  if (account_count <= (kNoVertex - 1) / shard_count) return;
  throw Error(ErrorCode::kInvalidInput,
              "the graph has too many accounts: one of {} shards has {}, which needs more than {} vertex IDs",
              shard_count, account_count, kNoVertex - 1);
}

IngestTaskResult number_sources(TaskContext& context, const IngestParameters& parameters) {
  return parameters.transfers().has_text_ids() ? number_keys<AccountKey>(context, parameters)
                                               : number_keys<IntegerKey>(context, parameters);
}

}  // namespace roundtrip
