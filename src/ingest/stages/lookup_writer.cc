#include "ingest/stages/lookup_writer.h"

#include "base/compute_pool.h"
#include "base/grouped_loop.h"
#include "graph/value_group.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

// The dictionary of a bucket with at most this many bytes of records fits the second-level cache.
constexpr size_t kBucketBytesMax = 256 << 10;
// Every record fits a page, so that a released page can be used for any.
constexpr size_t kPageBytesMin = sizeof(uint64_t) + kPackedTextBytesMax + 1;
// The keys of this many edges fit the first-level cache. The memory is checked after each such part.
constexpr size_t kPartEdgeCount = 256;
// `translate` addresses the rows of a round with 32 bits.
constexpr uint64_t kRoundRowCountMax = INT32_MAX;
// Each round reads the kept keys again, which is not worth less free memory than the rest.
constexpr double kKeptMemoryShareMax = 0.6;

int select_order_bit_count(const IngestParameters& parameters) {
  return std::min<int>(std::bit_width(parameters.span_bytes() / kBucketBytesMax / parameters.shard_count()),
                       BucketStore::kBucketBits);
}

}  // namespace

LookupWriter::LookupWriter(TaskRuntime& runtime, const IngestParameters& parameters, TransferTotals& totals)
    : runtime_(runtime),
      parameters_(parameters),
      totals_(totals),
      order_bit_count_(select_order_bit_count(parameters)),
      bucket_count_(parameters.shard_count() << order_bit_count_),
      memory_bytes_(std::max<size_t>(parameters.span_bytes(), 2 * kPageBytesMin * bucket_count_)),
      lookups_(runtime, kLookupChannel, parameters.shard_count()),
      codec_(totals.token_width()),
      pages_(bucket_count_, memory_bytes_, /*release_pages=*/nullptr, kPageBytesMin),
      kept_key_counts_(bucket_count_, 0),
      first_destination_(totals.span_count()) {
  totals_.set_has_text_ids(true);
}

void LookupWriter::write_edges(std::span<const AccountEdge> edges) {
  for (size_t first = 0; first < edges.size(); first += kPartEdgeCount)
    store_edges(edges.subspan(first, std::min(kPartEdgeCount, edges.size() - first)));
}

// A round ends before a part and not after it, so every round has rows.
void LookupWriter::store_edges(std::span<const AccountEdge> edges) {
  const size_t token_width =
      get_byte_width(pack_edge_keys(edges, parameters_.key_format(), packed_text_, keys_));
  if (token_width > codec_.get_token_width()) {
    finish_round(/*ends_span=*/true);
    codec_ = KeyCodec(token_width);
    totals_.set_token_width(token_width);
  } else if (pages_.get_used_bytes() >= memory_bytes_ || row_count_ >= kRoundRowCountMax) {
    finish_round(/*ends_span=*/false);
  }
  if (!routes_) routes_.emplace(runtime_, kRouteChannel, first_destination_ + kRoundDestinationCount);

  buckets_.resize(keys_.size());
  const AccountKey* const keys = keys_.data();
  uint32_t* const buckets = buckets_.data();
  const uint32_t shard_count = parameters_.shard_count();
  for (uint32_t* bucket = buckets; const auto& [source, target] : edges) {
    *bucket++ = select_bucket(source.compute_hash(), shard_count);
    *bucket++ = select_bucket(target.compute_hash(), shard_count);
  }
  if (const int bit_count = order_bit_count_; bit_count > 0) {
    for (size_t i = 0; i < keys_.size(); ++i)
      buckets[i] = buckets[i] << bit_count | keys[i].compute_order_hash() >> (64 - bit_count);
  }
  const KeyCodec codec = codec_;
  for (size_t i = 0, count = keys_.size(); i < count; ++i) {
    const AccountKey key = keys[i];
    *codec.write_key(pages_.append_record(buckets[i], codec.get_encoded_size(key) + 1), key) = i % 2 == 0;
  }
  static_assert(ValueGroup::kSizeMax % 2 == 0, "a group has whole rows");
  write_route_values(kRowBuckets, buckets_);
  row_count_ += edges.size();
}

void LookupWriter::finish_round(bool ends_span) {
  if (row_count_ == 0) return;
  for (uint32_t bucket = 0; bucket < bucket_count_; ++bucket) {
    index_bucket(bucket);
    // The distinct keys are spread evenly over the buckets, so the first predicts all.
    if (bucket == 0) {
      const size_t kept_bytes = measure_distinct_bytes() + pages_.get_page_bytes() / 2;
      ends_span |= kept_bytes * bucket_count_ > kKeptMemoryShareMax * memory_bytes_;
    }
    pages_.release_bucket(bucket);
    ends_span ? send_distinct_keys(bucket) : keep_distinct_keys(bucket);
  }
  routes_->finish();
  routes_.reset();
  first_destination_ += kRoundDestinationCount;
  ++round_count_;
  totals_.set_count(totals_.count() + row_count_);
  totals_.set_lookup_row_count(totals_.lookup_row_count() + row_count_);
  totals_.set_round_row_count_max(std::max(totals_.round_row_count_max(), std::exchange(row_count_, 0)));
  if (!ends_span) return;
  totals_.set_span_count(totals_.span_count() + 1);
  totals_.add_lookup_round_counts(std::exchange(round_count_, 0));
  totals_.set_lookup_key_count(totals_.lookup_key_count() + key_count_);
  totals_.set_span_key_count_max(std::max(totals_.span_key_count_max(), std::exchange(key_count_, 0)));
}

void LookupWriter::index_bucket(uint32_t bucket) {
  ComputePool::run_pending_jobs();
  dictionary_.clear();
  is_source_.clear();
  size_t kept_count = std::exchange(kept_key_counts_[bucket], 0);
  std::array<uint32_t, 2> counts{};  // of `indices_`
  const auto write_indices = [&](bool is_source, size_t count) {
    Array<uint32_t>& indices = indices_[is_source];
    write_route_values(is_source ? kSourceIndices : kTargetIndices, std::span(indices).first(count));
    std::shift_left(indices.begin(), indices.end(), count);
    indices.resize(indices.size() - count);
    counts[is_source] += count;
  };
  const std::span<const ByteSpan> pages = pages_.list_pages(bucket);
  for (size_t page = 0; page < pages.size(); ++page) {
    const size_t count_max = pages[page].size() / (codec_.get_token_width() + 1);
    const size_t marked_count = std::max(is_source_.size(), dictionary_.size() + count_max);
    const size_t added_count = marked_count - is_source_.size();
    std::fill_n(is_source_.extend(added_count), added_count, 0);
    uint32_t* target_index = indices_[0].extend(count_max);
    uint32_t* source_index = indices_[1].extend(count_max);
    BucketPages::visit_records(pages[page], pages[std::min(page + 1, pages.size() - 1)].data(),
                               [&, codec = codec_, marks = is_source_.data()](const uint8_t*& input) {
                                 const uint32_t index =
                                     dictionary_.intern_key(codec.read_key<AccountKey>(input));
                                 const uint8_t is_source = *input++;
                                 marks[index] |= is_source;
                                 if (kept_count > 0) return void(--kept_count);
                                 *source_index = *target_index = index;
                                 source_index += is_source;
                                 target_index += 1 - is_source;
                               });
    indices_[0].resize(target_index - indices_[0].data());
    indices_[1].resize(source_index - indices_[1].data());
    for (const bool is_source : {false, true}) {
      const size_t size = indices_[is_source].size();
      write_indices(is_source, page + 1 == pages.size() ? size : size - size % ValueGroup::kSizeMax);
    }
  }
  write_route_values(kBucketCounts, std::array<uint32_t, 3>{static_cast<uint32_t>(dictionary_.size()),
                                                            counts[1], counts[0]});
}

size_t LookupWriter::measure_distinct_bytes() const {
  size_t size = 0;
  for (size_t index = 0; index < dictionary_.size(); ++index)
    size += codec_.get_encoded_size(dictionary_.get_key(index)) + 1;
  return size;
}

void LookupWriter::keep_distinct_keys(uint32_t bucket) {
  for (size_t index = 0; index < dictionary_.size(); ++index) {
    const AccountKey key = dictionary_.get_key(index);
    *codec_.write_key(pages_.append_record(bucket, codec_.get_encoded_size(key) + 1), key) =
        is_source_[index];
  }
  kept_key_counts_[bucket] = dictionary_.size();
}

void LookupWriter::send_distinct_keys(uint32_t bucket) {
  const Array<uint32_t> order = dictionary_.list_sorted_indices();
  write_route_values(kKeyOrder, order);
  const uint32_t shard = bucket >> order_bit_count_;
  uint64_t text_bytes = 0;
  for (const uint32_t index : order) {
    const AccountKey key = dictionary_.get_key(index);
    text_bytes += key.get_text_size();
    if (group_writer_.add_key(key, is_source_[index] != 0))
      group_writer_.write_group(lookups_, shard, totals_.span_count());
  }
  group_writer_.write_group(lookups_, shard, totals_.span_count());
  key_count_ += order.size();
  totals_.set_lookup_key_bytes(totals_.lookup_key_bytes() + text_bytes);
}

void LookupWriter::write_route_values(RoundDestination destination, std::span<const uint32_t> values) {
  for (ValueGroup group; !values.empty();) {
    values = group.append_prefix(values);
    uint8_t* output = routes_->reserve(first_destination_ + destination, group.get_encoded_bytes_max());
    routes_->commit(first_destination_ + destination, group.write_values(output));
  }
}

void LookupWriter::finish() {
  finish_round(/*ends_span=*/true);
  pages_.clear();
  lookups_.finish();
}

}  // namespace roundtrip
