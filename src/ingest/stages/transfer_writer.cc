#include "ingest/stages/transfer_writer.h"

#include <numeric>
#include <tuple>
#include <variant>

#include "base/compute_pool.h"
#include "base/padded_copy.h"
#include "graph/value_group.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/large_chunks.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

constexpr size_t kBytesPerSortedRowMax = 64;
constexpr uint32_t kRunSizeMax = kRunMemoryBytes / kBytesPerSortedRowMax;

uint32_t select_shard(AccountView account, uint32_t shard_count) {
  return select_bucket(account.compute_hash(), shard_count);
}

// Lookups cost more than they save for integers, so a few names among them change nothing.
bool has_many_text_ids(std::span<const AccountEdge> edges) {
  constexpr size_t kIdsPerTextIdMax = 4;
  size_t text_count = 0;
  for (const auto& [source, target] : edges)
    text_count += int{!source.is_integer()} + int{!target.is_integer()};
  return text_count * kIdsPerTextIdMax > 2 * edges.size();
}

}  // namespace

// The loops work on local copies of members, which every store of a byte would otherwise reload.
template <class Key, bool kHasPayloads>
class TransferWriter::SpanWriter {
 public:
  explicit SpanWriter(TransferWriter& writer)
      : writer_(writer),
        span_index_(writer.totals_.span_count()),
        routes_(writer.runtime_, kRouteChannel, span_index_ + 1) {}

  void write_runs() {
    for (uint32_t shard = 0; shard < writer_.shard_count_; ++shard) {
      if (writer_.run_sizes_[shard] == 0) continue;
      ComputePool::run_pending_jobs();
      decode_run(shard);
      sort_run();
      write_sources(shard, write_targets());
    }
    routes_.finish();
  }

 private:
  struct Row {
    Key source;
    Key target;
    uint32_t target_shard;
    uint32_t cell;  // the leading bits of the source's order hash
    [[no_unique_address]] std::conditional_t<kHasPayloads, const uint8_t*, std::monostate> payload;
  };

  void decode_run(uint32_t shard) {
    rows_.resize(writer_.run_sizes_[shard]);
    const int cell_bits = std::max<int>(std::bit_width(rows_.size()), BucketStore::kBucketBits);
    cell_offsets_.assign(size_t{1} << cell_bits, 0);
    Row* row = rows_.data();
    const auto read_row = [&row, cell_bits, codec = writer_.codec_,
                           shard_count = writer_.shard_count_](const uint8_t*& input) {
      const auto source = codec.template read_key<Key>(input);
      const auto target = codec.template read_key<Key>(input);
      const uint32_t target_shard =
          target.is_integer() ? select_shard(target.get_integer_account(), shard_count)
                              : load_unaligned<uint32_t>(std::exchange(input, input + sizeof(uint32_t)));
      const uint32_t cell = source.compute_order_hash() >> (64 - cell_bits);
      *row = {source, target, target_shard, cell};
      if constexpr (kHasPayloads)
        row->payload = std::exchange(input, input + get_encoded_payload(input).size());
      ++row;
    };
    const std::span<const ByteSpan> pages = writer_.runs_.list_pages(shard);
    for (size_t i = 0; i < pages.size(); ++i)
      BucketPages::visit_records(pages[i], pages[std::min(i + 1, pages.size() - 1)].data(), read_row);
  }

  void sort_run() {
    for (const Row& row : rows_) ++cell_offsets_[row.cell];
    std::exclusive_scan(cell_offsets_.begin(), cell_offsets_.end(), cell_offsets_.begin(), uint32_t{0});
    order_.resize(rows_.size());
    for (uint32_t index = 0; const Row& row : rows_) order_[cell_offsets_[row.cell]++] = index++;
  }

  // Also writes the routes. Returns the sources without adjacent duplicates.
  std::span<const Key> write_targets() {
    const KeyCodec codec = writer_.codec_;
    KeyChunkWriter& targets = writer_.targets_;
    const Row* const rows = rows_.data();
    sources_.resize(rows_.size());
    Key* last_source = sources_.data();
    Key previous_source = rows[order_[0]].source;
    ValueGroup group;
    for (std::span<const uint32_t> indexes = order_; !indexes.empty();) {
      const bool is_first_group = indexes.size() == order_.size();
      indexes = group.append_prefix(indexes);
      // The cache misses overlap only in a loop without dependent stores.
      std::array<Row, ValueGroup::kSizeMax> sorted_rows;
      for (Row* row = sorted_rows.data(); const uint32_t index : group) {
        *row = rows[index];
        if constexpr (kHasPayloads) __builtin_prefetch(row->payload);
        row->source.prefetch_text();
        (row++)->target.prefetch_text();
      }
      uint32_t* route = group.begin();
      for (const Row& row : std::span(sorted_rows).first(group.size())) {
        const bool has_next_source = row.source != std::exchange(previous_source, row.source);
        last_source += has_next_source;
        *last_source = row.source;
        *route++ = 2 * row.target_shard + has_next_source;
      }
      for (const Row row : std::span(sorted_rows).first(group.size())) {
        ByteSpan payload;
        if constexpr (kHasPayloads) payload = get_encoded_payload(row.payload);
        uint8_t* output =
            targets.reserve(row.target_shard, codec.get_encoded_size(row.target) + payload.size());
        targets.commit(row.target_shard, copy_padded_bytes(payload, codec.write_key(output, row.target)));
      }
      group[0] |= is_first_group;
      routes_.commit(span_index_,
                     group.write_values(routes_.reserve(span_index_, group.get_encoded_bytes_max())));
    }
    return {sources_.data(), last_source + 1};
  }

  void write_sources(uint32_t shard, std::span<const Key> sources) {
    writer_.sources_.start_section(shard, span_index_);
    writer_.sources_.append_keys(shard, sources);
    writer_.totals_.set_source_count(writer_.totals_.source_count() + sources.size());
  }

  TransferWriter& writer_;
  uint32_t span_index_;
  ChunkWriter routes_;

  // Of the current run.
  Array<Row> rows_;
  Array<uint32_t> cell_offsets_;
  Array<uint32_t> order_;
  Array<Key> sources_;
};

TransferWriter::TransferWriter(TaskRuntime& runtime, const IngestParameters& parameters)
    : runtime_(runtime),
      parameters_(parameters),
      shard_count_(parameters.shard_count()),
      sources_(runtime, kSourceChannel, shard_count_),
      targets_(runtime, kTargetChannel, shard_count_),
      runs_(shard_count_, parameters.span_bytes(), [this] { write_span(); }),
      run_sizes_(shard_count_, 0) {
  if (parameters.spec().has_time_order()) payloads_.emplace();
}

template <bool kHasPayloads>
void TransferWriter::store_rows(size_t count, uint64_t token_bits, auto get_row) {
  if (get_byte_width(token_bits) > codec_.get_token_width()) write_span();
  sources_.select_codec(token_bits);
  const KeyCodec codec = codec_ = targets_.select_codec(token_bits);
  const uint32_t shard_count = shard_count_;
  uint32_t* const run_sizes = run_sizes_.data();
  for (size_t index = 0; index < count; ++index) {
    const auto [edge, source, target] = get_row(index);
    const uint32_t shard = select_shard(edge.source, shard_count);
    const ByteSpan payload = kHasPayloads ? payloads_->get_payload(index) : ByteSpan();
    const size_t shard_bytes = target.is_integer() ? 0 : sizeof(uint32_t);
    uint8_t* output =
        runs_.append_record(shard, codec.get_encoded_size(source) + codec.get_encoded_size(target) +
                                       shard_bytes + payload.size());
    output = codec.write_key(codec.write_key(output, source), target);
    // The hash of text needs its unpacked form.
    if (!target.is_integer()) store_unaligned(output, select_shard(edge.target, shard_count));
    copy_padded_bytes(payload, output + shard_bytes);
    if (++run_sizes[shard] == kRunSizeMax) [[unlikely]]
      write_span();
  }
}

void TransferWriter::write_transfers(const FilteredBatch& batch) {
  if (payloads_) payloads_->encode_batch(batch.transfers);
  if (!lookups_ && !payloads_ && has_many_text_ids(batch.edges)) {
    finish_keyed_spans();
    lookups_.emplace(runtime_, parameters_, totals_);
  }
  if (batch.integer_sources.empty())
    return lookups_ ? lookups_->write_edges(batch.edges) : write_edges(batch.edges);
  if (!lookups_) return write_integer_transfers(batch.integer_sources, batch.integer_targets);
  Array<AccountEdge> edges(batch.integer_sources.size());
  std::ranges::transform(
      batch.integer_sources, batch.integer_targets, edges.begin(), [](int64_t source, int64_t target) {
        return AccountEdge{AccountView::from_integer(source), AccountView::from_integer(target)};
      });
  lookups_->write_edges(edges);
}

void TransferWriter::write_integer_transfers(std::span<const int64_t> sources,
                                             std::span<const int64_t> targets) {
  uint64_t token_bits = 0;
  for (size_t index = 0; index < sources.size(); ++index) {
    token_bits |= IntegerKey::from_integer(sources[index]).get_token() |
                  IntegerKey::from_integer(targets[index]).get_token();
  }
  store_rows<false>(sources.size(), token_bits, [sources, targets](size_t index) {
    return std::tuple(
        AccountEdge{AccountView::from_integer(sources[index]), AccountView::from_integer(targets[index])},
        IntegerKey::from_integer(sources[index]), IntegerKey::from_integer(targets[index]));
  });
}

void TransferWriter::write_edges(std::span<const AccountEdge> edges) {
  const uint64_t token_bits = pack_edge_keys(edges, parameters_.key_format(), packed_text_, keys_);
  if (!packed_text_.empty()) totals_.set_has_text_ids(true);
  const AccountKey* keys = keys_.data();
  const auto get_row = [edges, keys](size_t index) {
    return std::tuple(edges[index], keys[2 * index], keys[2 * index + 1]);
  };
  payloads_ ? store_rows<true>(edges.size(), token_bits, get_row)
            : store_rows<false>(edges.size(), token_bits, get_row);
}

template <bool kHasPayloads>
void TransferWriter::write_runs() {
  totals_.has_text_ids() ? SpanWriter<AccountKey, kHasPayloads>(*this).write_runs()
                         : SpanWriter<IntegerKey, kHasPayloads>(*this).write_runs();
}

void TransferWriter::write_span() {
  const uint64_t row_count = std::reduce(run_sizes_.begin(), run_sizes_.end(), uint64_t{0});
  if (row_count == 0) return;
  payloads_ ? write_runs<true>() : write_runs<false>();
  runs_.clear();
  run_sizes_.assign(shard_count_, 0);
  totals_.set_count(totals_.count() + row_count);
  totals_.set_span_count(totals_.span_count() + 1);
  totals_.set_span_row_count_max(std::max(totals_.span_row_count_max(), row_count));
}

void TransferWriter::finish_keyed_spans() {
  write_span();
  const auto finish_chunks = [](ChunkWriter& writer) {
    writer.finish();
    return std::reduce(writer.get_chunk_sizes().begin(), writer.get_chunk_sizes().end());
  };
  totals_.set_source_bytes(finish_chunks(sources_));
  totals_.set_target_bytes(finish_chunks(targets_));
  totals_.set_token_width(codec_.get_token_width());
}

void TransferWriter::finish(IngestTaskResult& result) {
  lookups_ ? lookups_->finish() : finish_keyed_spans();
  if (payloads_) *totals_.mutable_payloads() = payloads_->get_totals();
  *result.mutable_transfers() = totals_;
  report_large_chunks(targets_, result);
}

}  // namespace roundtrip
