#include "partition/ranking.h"

#include <numeric>

#include "base/sort.h"
#include "exchange/all_to_all.h"
#include "graph/packed_key.h"

namespace roundtrip {
namespace {

// The high bits of an order key are the distance in floats from 2^64 down to a product, so it falls as the
// product rises. A bucket is an eighth of an octave.
constexpr uint32_t kProductBitsMax = std::bit_cast<uint32_t>(0x1p64f);
constexpr uint32_t kOrderKeyMax = kProductBitsMax - std::bit_cast<uint32_t>(1.0f);
constexpr unsigned kBucketShift = 20;
constexpr unsigned kDegreeBitCount = kBucketShift / 2;
// Above this product vertices are few, and their order decides much of the search's work.
constexpr uint64_t kGroupedProductMax = 1 << 16;

// Rises with `degree`, which is in [1, 2^16), and is exact up to 128.
uint32_t encode_degree(uint32_t degree) {
  return (std::bit_cast<uint32_t>(static_cast<float>(degree)) - std::bit_cast<uint32_t>(1.0f)) >>
         (27 - kDegreeBitCount);
}

uint32_t make_order_key(uint32_t out_degree, uint32_t in_degree, bool groups_degrees) {
  const uint64_t product = uint64_t{out_degree} * in_degree;
  const uint32_t key = kProductBitsMax - std::bit_cast<uint32_t>(static_cast<float>(product));
  if (!groups_degrees || product >= kGroupedProductMax) return key;
  return key >> kBucketShift << kBucketShift | encode_degree(out_degree) << kDegreeBitCount |
         (~encode_degree(in_degree) & ((1U << kDegreeBitCount) - 1));
}
uint32_t get_bucket(uint32_t order_key) { return order_key >> kBucketShift; }
double get_largest_product(uint32_t bucket) {
  return std::bit_cast<float>(kProductBitsMax - (bucket << kBucketShift));
}
uint32_t get_order_key(uint64_t key) { return get_high_half(key); }

// The vertices of one shard that have one order key.
struct OrderKeyRun {
  uint32_t order_key;
  uint32_t vertex_count;
};

// Returns, for each sender, the first rank of each of its runs. `next_ranks` has each bucket's first rank.
std::vector<Buffer> assign_first_ranks(const std::vector<Buffer>& requests,
                                       std::vector<uint64_t> next_ranks) {
  Array<uint64_t> keys;  // (order key, position in `values`)
  Array<uint32_t> values;
  for (const Buffer& request : requests) {
    for (ByteReader reader(request); !reader.is_at_end();) {
      const OrderKeyRun run = reader.read_value<OrderKeyRun>();
      keys.push_back(pack_key(run.order_key, values.size()));
      values.push_back(run.vertex_count);
    }
  }
  sort_keys(keys);
  for (const uint64_t key : keys) {
    uint64_t& next_rank = next_ranks[get_bucket(get_order_key(key))];
    next_rank += std::exchange(values[get_low_half(key)], static_cast<Vertex>(next_rank));
  }
  std::vector<Buffer> replies;
  ByteReader first_ranks(as_bytes(values));
  for (const Buffer& request : requests) {
    replies.emplace_back(first_ranks.read_bytes(request.size() / sizeof(OrderKeyRun) * sizeof(Vertex)));
  }
  return replies;
}

}  // namespace

Ranking rank_vertices(Exchange& exchange, const Adjacency& in_edges, const Array<uint32_t>& out_degrees,
                      bool groups_degrees) {
  Array<uint64_t> keys;  // (order key, local index)
  for (uint32_t index = 0; index < out_degrees.size(); ++index) {
    if (out_degrees[index] > 0)
      keys.push_back(
          pack_key(make_order_key(out_degrees[index], in_edges.get_degree(index), groups_degrees), index));
  }
  sort_keys(keys);

  const uint32_t worker_count = exchange.get_worker_count();
  Array<OrderKeyRun> runs;
  for (const uint64_t key : keys) {
    if (runs.empty() || runs.back().order_key != get_order_key(key)) runs.push_back({get_order_key(key), 0});
    ++runs.back().vertex_count;
  }
  std::vector<uint64_t> histogram(get_bucket(kOrderKeyMax) + 1);
  std::vector<Buffer> messages(worker_count);
  for (const OrderKeyRun& run : runs) {
    histogram[get_bucket(run.order_key)] += run.vertex_count;
    append_value(messages[get_bucket(run.order_key) % worker_count], run);
  }
  exchange.reduce_all(histogram, Reduction::kSum);

  Ranking ranking{.ranks = Array<Vertex>(out_degrees.size(), kNoVertex)};
  std::vector<uint64_t> first_ranks;
  for (uint32_t bucket = 0; bucket < histogram.size(); ++bucket) {
    first_ranks.push_back(ranking.vertex_count);
    ranking.vertex_count += histogram[bucket];
    if (histogram[bucket] > 0) ranking.buckets.push_back({histogram[bucket], get_largest_product(bucket)});
  }
  messages = exchange_buffers(exchange, std::move(messages));
  messages = exchange_buffers(exchange, assign_first_ranks(messages, std::move(first_ranks)));

  std::vector<ByteReader> replies(messages.begin(), messages.end());
  const uint64_t* key = keys.data();
  for (const OrderKeyRun& run : runs) {
    const Vertex first_rank = replies[get_bucket(run.order_key) % worker_count].read_value<Vertex>();
    for (uint32_t i = 0; i < run.vertex_count; ++i) ranking.ranks[get_low_half(*key++)] = first_rank + i;
  }
  return ranking;
}

}  // namespace roundtrip
