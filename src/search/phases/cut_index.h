// The cut edges of a partition, by the partition of their other end. The crossing phase looks up a few of a
// row's neighbors here instead of reading the row. The index is derived from the rows in memory, and is never
// stored. It has no edge to vertex 0, to which no search extends a walk.
#pragma once

#include "base/divider.h"
#include "graph/graph_partition.h"
#include "search/query/vertex_filter.h"

namespace roundtrip {

// Short lists of values for a few of a partition's vertices. A key is a vertex's index in the partition.
class SparseRows {
 public:
  SparseRows(uint64_t key_count, uint64_t value_count);

  // The keys must ascend.
  void append_value(uint32_t key, uint32_t value);
  // After the last value.
  void finish_rows();

  // Admits at least the keys that have a value.
  const VertexFilter& get_filter() const { return filter_.get_filter(); }
  // Calls `visit(item, value)` for the values of the key `get_key(item)` of each item. A lookup misses the
  // cache three times in a row, so each step is a loop over a group of items that prefetches for the next
  // one.
  void visit_rows(std::span<const uint32_t> items, auto get_key, auto visit) const {
    std::array<uint32_t, kGroupSize> keys;
    std::array<uint32_t, kGroupSize> positions;
    for (size_t first = 0; first < items.size(); first += kGroupSize) {
      const size_t count = std::min(kGroupSize, items.size() - first);
      for (size_t i = 0; i < count; ++i) {
        keys[i] = get_key(items[first + i]);
        __builtin_prefetch(low_bits_.data() + bucket_offsets_[keys[i] >> kLowBitCount]);
      }
      for (size_t i = 0; i < count; ++i) {
        positions[i] = find_position(keys[i]);
        __builtin_prefetch(values_.data() + size_t{positions[i]} * codec_.get_width());
      }
      for (size_t i = 0; i < count; ++i) {
        const uint32_t end = bucket_offsets_[(keys[i] >> kLowBitCount) + 1];
        for (uint32_t position = positions[i];
             position < end && low_bits_[position] == static_cast<uint8_t>(keys[i]); ++position)
          visit(items[first + i], codec_.load_vertex(values_.data(), position));
      }
    }
  }
  // Calls `visit(key, value)` for all values.
  void visit_all_rows(auto visit) const {
    for (uint32_t bucket = 0, position = 0; position < low_bits_.size(); ++bucket) {
      for (; position < bucket_offsets_[bucket + 1]; ++position)
        visit(bucket << kLowBitCount | low_bits_[position], codec_.load_vertex(values_.data(), position));
    }
  }
  size_t get_memory_bytes() const;
  // For `edge_count` values in `table_count` objects.
  static double estimate_memory_bytes(uint64_t key_count, double edge_count, uint32_t table_count);

 private:
  static constexpr unsigned kLowBitCount = 8;
  static constexpr size_t kGroupSize = 64;

  // Of the first value of `key`, if it has one. A binary search without a branch.
  uint32_t find_position(uint32_t key) const {
    const auto low_bits = static_cast<uint8_t>(key);
    uint32_t position = bucket_offsets_[key >> kLowBitCount];
    for (uint32_t count = bucket_offsets_[(key >> kLowBitCount) + 1] - position; count > 1;
         count -= count / 2)
      position += count / 2 & -uint32_t{low_bits_[position + count / 2 - 1] < low_bits};
    return position;
  }

  uint64_t key_count_;
  VertexCodec codec_;
  Array<uint32_t> bucket_offsets_;  // by the high bits of the key, and one more
  Buffer low_bits_;                 // of the key of each value
  Buffer values_;
  FilterBuilder filter_;
};

class CutIndex {
 public:
  // Called about once a millisecond while an index is built. It may throw.
  using Poller = std::function<void()>;

  // Calls its argument with each Direction, on any threads, and returns when both calls have.
  using DirectionLoop = std::function<void(const std::function<void(Direction)>&)>;

  // The first call for a partition builds its index, while other threads wait. Without `for_each_side`, it
  // uses only the calling thread.
  static const CutIndex& get_or_build(const GraphPartition& partition, const Poller& poll,
                                      const DirectionLoop& for_each_side = {});
  // Of a usual partition, with some slack.
  static uint64_t estimate_memory_bytes(const GraphLayout& layout);

  CutIndex(const GraphPartition& partition, const Poller& poll, const DirectionLoop& for_each_side);

  // The neighbors on `side` that are in the other partition `neighbor_partition`, as their indexes in it.
  const SparseRows& get_neighbors(Direction side, uint32_t neighbor_partition) const {
    return neighbors_[side][neighbor_partition];
  }
  // The neighbors on `side` that are detours: vertices of other partitions with edges both from and to this
  // one.
  const SparseRows& get_detours(Direction side) const { return detours_[side]; }
  size_t get_memory_bytes() const;

 private:
  void add_neighbors(const GraphPartition& partition, Direction side, const Poller& poll);
  void add_detours(const GraphLayout& layout, Direction side, const Poller& poll);

  // By Direction.
  std::array<std::vector<SparseRows>, 2> neighbors_;
  std::vector<SparseRows> detours_;
};

}  // namespace roundtrip
