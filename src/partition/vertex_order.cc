#include "partition/vertex_order.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <numeric>

#include "base/sort.h"
#include "graph/shard.h"
#include "partition/rank_mapping.h"

namespace roundtrip {
namespace {

// The high bits of an order key are the distance in floats from 2^64 down to a product, so it falls as the
// product rises. A bucket is an eighth of an octave.
constexpr uint32_t kProductBitsMax = std::bit_cast<uint32_t>(0x1p64f);
constexpr uint32_t kFloatOneBits = std::bit_cast<uint32_t>(1.0f);
constexpr unsigned kOctaveShift = 23;
constexpr unsigned kBucketShift = 20;
constexpr unsigned kDegreeBitCount = kBucketShift / 2;
// Moves the key of a listed account into the first bucket.
constexpr unsigned kListedKeyShift = 32 - kBucketShift;
// Above this product vertices are few, and their order decides much of the search's work.
constexpr uint64_t kGroupedProductMax = 1 << 16;
constexpr uint32_t kShardsPerSequence = 6;
constexpr uint32_t kSequenceCountMax = 20;

// Rises with `degree`, which is in [1, 2^16), and is exact up to 128.
uint32_t encode_degree(uint32_t degree) {
  return (std::bit_cast<uint32_t>(static_cast<float>(degree)) - kFloatOneBits) >> (27 - kDegreeBitCount);
}

uint32_t make_order_key(uint32_t out_degree, uint32_t in_degree, bool groups_degrees) {
  const uint64_t product = uint64_t{out_degree} * in_degree;
  const uint32_t key = kProductBitsMax - std::bit_cast<uint32_t>(static_cast<float>(product));
  if (!groups_degrees || product >= kGroupedProductMax) return key;
  return key >> kBucketShift << kBucketShift | encode_degree(out_degree) << kDegreeBitCount |
         (~encode_degree(in_degree) & ((1U << kDegreeBitCount) - 1));
}

// The last sequences have one octave each, and the first has the rest.
uint32_t select_sequence(uint32_t order_key, uint32_t sequence_count) {
  const uint32_t octave = ((kProductBitsMax - kFloatOneBits) >> kOctaveShift) - (order_key >> kOctaveShift);
  return sequence_count - 1 - std::min(octave, sequence_count - 1);
}

double get_largest_product(uint32_t bucket) {
  return std::bit_cast<float>(kProductBitsMax - (bucket << kBucketShift));
}

// The local indexes, in the order that breaks ties.
Array<uint32_t> list_tie_order(const PartitionTask& task) {
  Array<uint32_t> indexes(task.get_shard().account_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  if (task.get_parameters().layout().groups_degrees()) return indexes;
  const AccountList accounts = task.load_shard_accounts();
  std::ranges::sort(indexes, {}, [&](uint32_t index) {
    return std::pair(get_low_half(accounts[index].compute_hash()), accounts[index]);
  });
  return indexes;
}

// A run is the vertices of one shard and sequence that have one order key. A record has the keys and the
// lengths of a group of runs. `keys` are (order key, position in the order of ties), ascending.
void write_key_runs(std::span<const uint64_t> keys, uint32_t sequence, ChunkWriter& writer,
                    Array<uint32_t>& run_lengths) {
  ValueGroup order_keys;
  ValueGroup lengths;
  for (size_t begin = 0, end = 0; begin < keys.size(); begin = end) {
    while (end < keys.size() && get_high_half(keys[end]) == get_high_half(keys[begin])) ++end;
    order_keys.push_back(get_high_half(keys[begin]));
    lengths.push_back(end - begin);
    if (!lengths.is_full() && end < keys.size()) continue;
    run_lengths.append(lengths);
    uint8_t* record = writer.reserve(sequence, 2 * lengths.get_encoded_bytes_max());
    writer.commit(sequence, lengths.write_values(order_keys.write_ascending(record)));
  }
}

template <class Visit>
void read_key_runs(const PartitionTask& task, Visit visit) {
  ValueGroup order_keys;
  ValueGroup lengths;
  task.read_records(PartitionChannel::kKeyRuns, [&](uint32_t shard, ByteReader& reader) {
    order_keys.read_ascending(reader);
    lengths.read_values(reader);
    visit(shard, order_keys, lengths);
  });
}

}  // namespace

uint32_t select_sequence_count(uint32_t shard_count) {
  return std::clamp(shard_count / kShardsPerSequence, 1U, kSequenceCountMax);
}

void send_key_runs(const PartitionTask& task, const ShardDegrees& degrees,
                   std::span<const uint32_t> partitions, const std::vector<bool>& is_listed) {
  const uint32_t sequence_count = task.get_parameters().sequence_count();
  const bool groups_degrees = task.get_parameters().layout().groups_degrees();
  std::vector<Array<uint64_t>> keys(sequence_count);
  const Array<uint32_t> tie_order = list_tie_order(task);
  for (uint32_t position = 0; position < tie_order.size(); ++position) {
    const uint32_t index = tie_order[position];
    if (degrees[kForward][index] == 0) continue;
    uint32_t order_key = make_order_key(degrees[kForward][index], degrees[kBackward][index], groups_degrees);
    if (!is_listed.empty())
      order_key = is_listed[index] ? order_key >> kListedKeyShift : std::max(order_key, 1U << kBucketShift);
    const uint32_t sequence =
        partitions.empty() ? select_sequence(order_key, sequence_count) : partitions[index];
    keys[sequence].push_back(pack_key(order_key, position));
  }
  Array<uint32_t> order;
  Array<uint32_t> run_lengths;
  ChunkWriter writer = task.open_writer(PartitionChannel::kKeyRuns, sequence_count);
  for (uint32_t sequence = 0; sequence < sequence_count; ++sequence) {
    sort_keys(keys[sequence]);
    write_key_runs(keys[sequence], sequence, writer, run_lengths);
    std::ranges::transform(keys[sequence], order.extend(keys[sequence].size()),
                           [&](uint64_t key) { return tie_order[get_low_half(key)]; });
  }
  writer.finish();
  task.save_array(PartitionChannel::kVertexOrder, order);
  task.save_array(PartitionChannel::kRunLengths, run_lengths);
}

// The runs are read twice, because they are up to shard_count times as many as the keys.
KeyHistogram position_key_runs(const PartitionTask& task) {
  boost::unordered_flat_map<uint32_t, uint32_t> positions;  // by order key; at first the vertex counts
  read_key_runs(task, [&](uint32_t, const ValueGroup& order_keys, const ValueGroup& lengths) {
    for (size_t i = 0; i < lengths.size(); ++i) positions[order_keys[i]] += lengths[i];
  });
  Array<uint32_t> distinct_keys;
  for (const auto& [order_key, count] : positions) distinct_keys.push_back(order_key);
  sort_keys(distinct_keys);

  KeyHistogram histogram;
  uint32_t position = 0;
  for (const uint32_t order_key : distinct_keys) {
    if (position == 0 || *histogram.buckets().rbegin() != order_key >> kBucketShift) {
      histogram.add_buckets(order_key >> kBucketShift);
      histogram.add_vertex_counts(0);
    }
    const uint32_t count = std::exchange(positions[order_key], position);
    *histogram.mutable_vertex_counts()->rbegin() += count;
    position += count;
  }

  ChunkWriter writer = task.open_writer(PartitionChannel::kRunPositions, task.get_shard_count());
  ValueGroup reply;
  read_key_runs(task, [&](uint32_t shard, const ValueGroup& order_keys, const ValueGroup& lengths) {
    for (size_t i = 0; i < lengths.size(); ++i) {
      uint32_t& next_position = positions[order_keys[i]];
      reply.push_back(std::exchange(next_position, next_position + lengths[i]));
    }
    flush_group(reply, writer, shard);
  });
  writer.finish();
  return histogram;
}

Array<Vertex> receive_ranks(const PartitionTask& task) {
  const RankMapping mapping(task.get_parameters());
  const Array<uint32_t> order = task.load_array(PartitionChannel::kVertexOrder);
  const Array<uint32_t> run_lengths = task.load_array(PartitionChannel::kRunLengths);
  Array<Vertex> ranks(task.get_shard().account_count(), kNoVertex);
  const uint32_t* index = order.begin();
  const uint32_t* run_length = run_lengths.begin();
  ValueGroup positions;
  task.read_records(PartitionChannel::kRunPositions, [&](uint32_t sequence, ByteReader& reader) {
    positions.read_values(reader);
    for (uint32_t position : positions) {
      for (const uint32_t* end = index + *run_length++; index != end; ++index) {
        ranks[*index] = mapping.get_rank(sequence, position++);
      }
    }
  });
  check_invariant(index == order.end(), "every run has a position");
  return ranks;
}

std::vector<DegreeBucket> list_degree_buckets(const KeyHistogram& histogram) {
  std::vector<DegreeBucket> buckets;
  for (int i = 0; i < histogram.buckets_size(); ++i) {
    buckets.push_back({histogram.vertex_counts(i), get_largest_product(histogram.buckets(i))});
  }
  return buckets;
}

}  // namespace roundtrip
