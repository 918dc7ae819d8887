#include "search/phases/cut_index.h"

#include <spdlog/spdlog.h>

#include "base/compute_pool.h"
#include "base/grouped_loop.h"
#include "base/sort.h"
#include "graph/packed_key.h"
#include "search/search.h"

namespace roundtrip {
namespace {

// A filter then admits about 1.5% of the other keys.
constexpr double kKeysPerFilterWord = 2.5;
constexpr size_t kChunkSize = 4096;
// For the detours, and for a partition with more cut edges than the others.
constexpr double kPlannedMemoryFactor = 1.25;

uint64_t count_keys(const GraphLayout& layout, uint32_t partition_index = 0) {
  return (layout.vertex_count() + layout.partition_count() - 1 - partition_index) / layout.partition_count();
}

}  // namespace

SparseRows::SparseRows(uint64_t key_count, uint64_t value_count)
    : key_count_(key_count), codec_(value_count), filter_(key_count) {}

void SparseRows::append_value(uint32_t key, uint32_t value) {
  while (bucket_offsets_.size() <= key >> kLowBitCount) bucket_offsets_.push_back(low_bits_.size());
  low_bits_.push_back(static_cast<uint8_t>(key));
  codec_.store_vertex(values_.extend(codec_.get_width()), value);
}

void SparseRows::finish_rows() {
  if (low_bits_.size() > UINT32_MAX)
    throw Error(ErrorCode::kOutOfMemory, "two partitions share {} edges, more than 2^32", low_bits_.size());
  while (bucket_offsets_.size() <= (key_count_ >> kLowBitCount) + 1)
    bucket_offsets_.push_back(low_bits_.size());
  bucket_offsets_.shrink_to_fit();
  low_bits_.shrink_to_fit();
  values_.shrink_to_fit();
  Array<uint32_t> keys;
  visit_all_rows([&](uint32_t key, uint32_t) {
    if (keys.empty() || keys.back() != key) keys.push_back(key);
  });
  const auto word_count = 1 + static_cast<size_t>(static_cast<double>(keys.size()) / kKeysPerFilterWord);
  word_count < key_count_ / 32 ? filter_.reset(word_count, VertexFilter::kProbeCountMax, /*seed=*/0)
                               : filter_.reset_as_bitmap();
  filter_.insert_vertices(keys);
}

size_t SparseRows::get_memory_bytes() const {
  return bucket_offsets_.size_bytes() + low_bits_.size() + values_.size() +
         get_filter().word_count * VertexFilter::kWordBytes;
}

double SparseRows::estimate_memory_bytes(uint64_t key_count, double edge_count, uint32_t table_count) {
  return edge_count *
             (1 + VertexCodec(key_count).get_width() + VertexFilter::kWordBytes / kKeysPerFilterWord) +
         static_cast<double>(((key_count >> kLowBitCount) + 2) * sizeof(uint32_t) * table_count);
}

const CutIndex& CutIndex::get_or_build(const GraphPartition& partition, const Poller& poll,
                                       const DirectionLoop& for_each_side) {
  std::unique_lock lock(partition.derived->mutex, std::defer_lock);
  if (!lock.try_lock()) {
    const ComputePool::BlockingScope blocking_scope;
    lock.lock();
  }
  std::shared_ptr<const CutIndex>& index = partition.derived->cut_index;
  if (!index) {
    const DirectionLoop serial_loop = [](const auto& visit) { std::ranges::for_each(kDirections, visit); };
    index = std::make_shared<CutIndex>(partition, poll, for_each_side ? for_each_side : serial_loop);
    spdlog::info("cut_index_built partition={} memory_bytes={} planned_bytes={}", partition.index,
                 index->get_memory_bytes(), estimate_memory_bytes(partition.layout));
  }
  return *index;
}

uint64_t CutIndex::estimate_memory_bytes(const GraphLayout& layout) {
  const double edge_count =
      static_cast<double>(layout.edge_count()) * get_cut_edge_share(layout) / layout.partition_count();
  return static_cast<uint64_t>(
      kPlannedMemoryFactor * kDirections.size() *
      SparseRows::estimate_memory_bytes(count_keys(layout), edge_count, layout.partition_count()));
}

CutIndex::CutIndex(const GraphPartition& partition, const Poller& poll, const DirectionLoop& for_each_side) {
  for (size_t side = 0; side < kDirections.size(); ++side)
    detours_.emplace_back(count_keys(partition.layout), partition.layout.vertex_count());
  for_each_side([&](Direction side) { add_neighbors(partition, side, poll); });
  for_each_side([&](Direction side) { add_detours(partition.layout, side, poll); });
}

// A branch on the partition of each neighbor would often be mispredicted, so a loop without one collects the
// cut edges first.
void CutIndex::add_neighbors(const GraphPartition& partition, Direction side, const Poller& poll) {
  const GraphLayout& layout = partition.layout;
  std::vector<SparseRows>& tables = neighbors_[side];
  for (uint32_t other = 0; other < layout.partition_count(); ++other)
    tables.emplace_back(count_keys(layout), count_keys(layout));
  const VertexCodec codec(layout.vertex_count());
  const Divider partitions(layout.partition_count());
  const uint32_t own_index = partition.index;
  Array<uint64_t> edges(kChunkSize);
  size_t count = 0;
  const auto flush_edges = [&] {
    size_t cut_count = 0;
    run_grouped_loop(
        std::exchange(count, 0), [&](size_t i) { return edges[i]; },
        [&](size_t, uint64_t edge) {
          edges[cut_count] = edge;
          cut_count += partitions.get_remainder(get_low_half(edge)) != own_index;
        });
    for (const uint64_t edge : std::span(edges).first(cut_count)) {
      const Vertex neighbor = get_low_half(edge);
      tables[partitions.get_remainder(neighbor)].append_value(get_high_half(edge),
                                                              partitions.get_quotient(neighbor));
    }
    poll();
  };
  for (uint64_t key = 0, end = count_keys(layout, own_index); key < end; ++key) {
    const ByteSpan row = partition.rows[side].get_row_above_zero(key);
    for (size_t offset = 0; offset < row.size(); offset += codec.get_width()) {
      edges[count++] = pack_key(key, codec.load_vertex(&row[offset]));
      if (count == kChunkSize) flush_edges();
    }
  }
  flush_edges();
  for (SparseRows& table : tables) {
    table.finish_rows();
    poll();
  }
}

void CutIndex::add_detours(const GraphLayout& layout, Direction side, const Poller& poll) {
  Array<uint64_t> edges;
  std::vector<bool> is_opposite_neighbor;
  for (uint32_t other = 0; other < layout.partition_count(); ++other) {
    is_opposite_neighbor.assign(count_keys(layout), false);
    get_neighbors(get_opposite(side), other).visit_all_rows([&](uint32_t, uint32_t index) {
      is_opposite_neighbor[index] = true;
    });
    get_neighbors(side, other).visit_all_rows([&](uint32_t key, uint32_t index) {
      if (is_opposite_neighbor[index])
        edges.push_back(pack_key(key, index * layout.partition_count() + other));
    });
    poll();
  }
  sort_keys(edges);
  SparseRows& table = detours_[side];
  for (const uint64_t edge : edges) table.append_value(get_high_half(edge), get_low_half(edge));
  table.finish_rows();
}

size_t CutIndex::get_memory_bytes() const {
  size_t bytes = 0;
  for (const Direction side : kDirections) {
    bytes += detours_[side].get_memory_bytes();
    for (const SparseRows& table : neighbors_[side]) bytes += table.get_memory_bytes();
  }
  return bytes;
}

}  // namespace roundtrip
