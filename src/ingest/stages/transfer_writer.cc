#include "ingest/stages/transfer_writer.h"

#include <tuple>

#include "ingest/stages/large_chunks.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {

TransferWriter::TransferWriter(TaskRuntime& runtime, uint32_t shard_count)
    : shard_count_(shard_count), chunks_(runtime, kEdgeChannel, shard_count) {}

void TransferWriter::write_records(size_t count, uint64_t token_bits, auto get_transfer) {
  const KeyCodec codec = chunks_.select_codec(token_bits);
  const uint32_t shard_count = shard_count_;
  for (size_t index = 0; index < count; ++index) {
    const auto [source_account, source, target] = get_transfer(index);
    const uint32_t shard = select_bucket(source_account.compute_hash(), shard_count);
    uint8_t* output = chunks_.reserve(shard, codec.get_encoded_size(source) + codec.get_encoded_size(target));
    chunks_.commit(shard, codec.write_key(codec.write_key(output, source), target));
  }
  totals_.set_count(totals_.count() + count);
  totals_.set_size_bytes(totals_.size_bytes() + 2 * count * codec.get_token_width());
  totals_.set_token_width(codec.get_token_width());
}

void TransferWriter::write_transfers(const FilteredBatch& batch) {
  if (batch.integer_sources.empty()) return write_edges(batch.edges);
  write_integer_transfers(batch.integer_sources, batch.integer_targets);
}

void TransferWriter::write_integer_transfers(std::span<const int64_t> sources,
                                             std::span<const int64_t> targets) {
  uint64_t token_bits = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    token_bits |= IntegerKey::from_integer(sources[index]).get_token() |
                  IntegerKey::from_integer(targets[index]).get_token();
  }
  write_records(sources.size(), token_bits, [sources, targets](size_t index) {
    return std::tuple(AccountView::from_integer(sources[index]), IntegerKey::from_integer(sources[index]),
                      IntegerKey::from_integer(targets[index]));
  });
}

void TransferWriter::write_edges(std::span<const AccountEdge> edges) {
  const auto get_size_max = [](AccountView account) {
    return account.is_integer() ? 0 : account.get_non_integer().size() + 1;
  };
  size_t size_max = 0;
  for (const auto& [source, target] : edges) size_max += get_size_max(source) + get_size_max(target);
  packed_text_.resize(size_max);
  keys_.resize(2 * edges.size());
  uint8_t* text = packed_text_.data();
  AccountKey* keys = keys_.data();
  uint64_t token_bits = 0;
  for (size_t index = 0; index < edges.size(); ++index) {
    token_bits |= (keys[2 * index] = AccountKey::pack_account(edges[index].source, text)).get_token();
    token_bits |= (keys[2 * index + 1] = AccountKey::pack_account(edges[index].target, text)).get_token();
  }
  write_records(edges.size(), token_bits, [edges, keys](size_t index) {
    return std::tuple(edges[index].source, keys[2 * index], keys[2 * index + 1]);
  });
  totals_.set_size_bytes(totals_.size_bytes() + (text - packed_text_.data()));
  if (size_max > 0) totals_.set_has_text_ids(true);
}

void TransferWriter::finish(IngestTaskResult& result) {
  chunks_.finish();
  *result.mutable_transfers() = totals_;
  report_large_chunks(chunks_, result);
}

}  // namespace roundtrip
