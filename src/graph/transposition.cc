// A stable radix sort by source, in two steps whose write positions stay in the cache. The first divides the
// edges of an interval of targets among buckets of consecutive sources. The second moves a bucket's edges to
// their rows. Both visit the targets in descending order, so the rows need no sorting.
//
// Between the steps an edge takes 4 bytes. Pages of the forward table that are not yet written are not
// resident, so a pass takes as many buckets as fit their memory. The passes shrink geometrically.
#include "graph/transposition.h"

#include <tmmintrin.h>

#include <atomic>
#include <numeric>
#include <ranges>

#include "base/scatter_loop.h"
#include "base/sort.h"

namespace roundtrip {
namespace {

constexpr int kBucketIndexBitCountMax = 11;
constexpr int kBucketRowBitCountMin = 11;
constexpr uint64_t kIntervalEdgeCount = 1 << 18;
constexpr size_t kPageBytes = 4096;
constexpr size_t kEntriesPerCacheLine = 16;
constexpr size_t kPrefetchedEntryCountMax = 512;

using Vector = uint32_t __attribute__((vector_size(16)));
constexpr size_t kLaneCount = 4;
// The edges between partitions are removed from a batch before it is scattered, so no branch depends on them.
constexpr size_t kBatchSize = 1024;
// A row's target is written this many times at once, also beyond the row's end.
constexpr size_t kFillStep = 16;
using Batch = std::array<uint32_t, kBatchSize + kFillStep>;
// Digit i is the number of bits that are set in i.
constexpr uint64_t kLaneCounts = 0x4332'3221'3221'2110;

template <size_t kWidth>
Vector load_vertices(const uint8_t* source) {
  if constexpr (kWidth == sizeof(Vertex)) return load_unaligned<Vector>(source);
  return Vector{load_vertex<kWidth>(source), load_vertex<kWidth>(source + kWidth),
                load_vertex<kWidth>(source + 2 * kWidth), load_vertex<kWidth>(source + 3 * kWidth)};
}

// Moves the lanes whose bit is set in `mask` to the front.
Vector compress_lanes(Vector vector, unsigned mask) {
  static constexpr auto kShuffles = [] {
    std::array<std::array<uint8_t, sizeof(Vector)>, 1 << kLaneCount> shuffles{};
    for (size_t lanes = 0; lanes < shuffles.size(); ++lanes) {
      for (size_t byte = 0, size = 0; byte < sizeof(Vector); ++byte) {
        if ((lanes >> byte / sizeof(uint32_t) & 1) != 0) shuffles[lanes][size++] = byte;
      }
    }
    return shuffles;
  }();
  return std::bit_cast<Vector>(
      _mm_shuffle_epi8(std::bit_cast<__m128i>(vector), load_unaligned<__m128i>(kShuffles[mask].data())));
}

// Maps a vertex of one partition to its key, and any other vertex to a value above all keys. It divides by
// multiplying with the inverse modulo 2^32 (Granlund and Montgomery, 1994).
class KeyMapping {
 public:
  KeyMapping(uint32_t partition_index, uint32_t partition_count)
      : partition_index_(partition_index), shift_(std::countr_zero(partition_count)) {
    const uint32_t odd_factor = partition_count >> shift_;
    while (inverse_ * odd_factor != 1) inverse_ *= 2 - inverse_ * odd_factor;
  }

  Vector get_keys(Vector vertices) const {
    const Vector products = (vertices - partition_index_) * inverse_;
    return products >> shift_ | products << (-shift_ & 31);
  }

 private:
  uint32_t partition_index_;
  int shift_;
  uint32_t inverse_ = 1;
};

// An entry has the source's index in its bucket in the high bits, and the target's in the interval in the
// low.
struct TargetInterval {
  uint32_t first_key;
  uint32_t end_key;
  Array<uint32_t> bucket_offsets;  // one per bucket and one more, counted in edges
  uint32_t* entries = nullptr;     // of the buckets of the current pass
};

template <size_t kWidth>
class Transposition {
 public:
  Transposition(GraphPartition& partition, const PieceLoop& for_each_piece)
      : partition_(partition),
        for_each_piece_(for_each_piece),
        in_rows_(partition.rows[kBackward]),
        out_rows_(partition.rows[kForward]),
        key_count_(count_interleaved_vertices(partition.layout, partition.index,
                                              partition.layout.partition_count())),
        row_bit_count_(
            std::max<int>(std::bit_width(key_count_) - kBucketIndexBitCountMax, kBucketRowBitCountMin)),
        bucket_count_(divide_rounding_up(key_count_, uint64_t{1} << row_bit_count_)) {}

  void transpose_edges(uint64_t spare_bytes, Array<uint32_t>& entries) {
    divide_targets();
    run_in_parallel(intervals_.size(), [&](size_t index) { count_edges(intervals_[index]); });
    std::vector<uint64_t> edge_offsets(bucket_count_ + 1);  // by bucket
    for (const TargetInterval& interval : intervals_)
      std::ranges::transform(edge_offsets, interval.bucket_offsets, edge_offsets.begin(), std::plus());

    while (end_bucket_ < bucket_count_) {
      first_bucket_ = end_bucket_++;
      const auto count_entries = [&](uint32_t end) {
        return edge_offsets[end] - edge_offsets[first_bucket_];
      };
      while (end_bucket_ < bucket_count_ && count_entries(end_bucket_ + 1) * sizeof(uint32_t) <=
                                                spare_bytes + get_bytes_from_bucket(end_bucket_ + 1)) {
        ++end_bucket_;
      }
      entries.resize(count_entries(end_bucket_));
      entries.shrink_to_fit();
      run_pass(entries.data());
    }
  }

 private:
  // The sources whose edges a step takes. Vertex 0 is not among them, because it also pads the rows.
  struct SourceFilter {
    KeyMapping mapping;
    uint32_t first_key;
    uint32_t key_count;
  };

  uint32_t get_first_key(uint32_t bucket) const {
    return std::min<uint64_t>(uint64_t{bucket} << row_bit_count_, key_count_);
  }
  uint64_t get_bytes_from_bucket(uint32_t bucket) const {
    return out_rows_.get_row_bytes(get_first_key(bucket), key_count_).size();
  }
  SourceFilter make_filter(uint32_t first_bucket, uint32_t end_bucket) const {
    const uint32_t first_key = std::max<uint32_t>(get_first_key(first_bucket), partition_.index == 0);
    return {{partition_.index, partition_.layout.partition_count()},
            first_key,
            get_first_key(end_bucket) - first_key};
  }

  void run_in_parallel(size_t count, const std::function<void(size_t)>& visit) const {
    std::atomic<size_t> next_index = 0;
    for_each_piece_([&](size_t) {
      for (size_t index = next_index++; index < count; index = next_index++) visit(index);
    });
  }

  void divide_targets() {
    const uint64_t key_count_max = uint64_t{1} << (32 - row_bit_count_);
    for (uint32_t first_key = 0; first_key < key_count_; first_key = intervals_.back().end_key) {
      const uint32_t end_key = std::min<uint64_t>(first_key + key_count_max, key_count_);
      const uint64_t end_offset = in_rows_.find_row(first_key).offset + kIntervalEdgeCount;
      const auto keys = std::views::iota(first_key, end_key);
      const auto end = std::ranges::partition_point(
          keys, [&](uint32_t key) { return in_rows_.find_row(key).offset < end_offset; });
      intervals_.push_back({first_key, first_key + static_cast<uint32_t>(end - keys.begin())});
    }
  }

  // Appends the keys that `filter` accepts to `keys`, and the elements of `values` at their indexes to
  // `selected_values`. Returns their number. The outputs need room for kLaneCount more.
  static size_t select_keys(SourceFilter filter, const uint8_t* sources, size_t count, const uint32_t* values,
                            uint32_t* keys, uint32_t* selected_values) {
    size_t selected_count = 0;
    for (size_t index = 0; index < count; index += kLaneCount) {
      const Vector lane_keys = filter.mapping.get_keys(load_vertices<kWidth>(sources + index * kWidth));
      const auto is_accepted = (lane_keys - filter.first_key < filter.key_count) &
                               (Vector{0, 1, 2, 3} < static_cast<uint32_t>(count - index));
      const unsigned mask = _mm_movemask_ps(std::bit_cast<__m128>(is_accepted));
      store_unaligned(reinterpret_cast<uint8_t*>(keys + selected_count), compress_lanes(lane_keys, mask));
      if (values != nullptr) {
        store_unaligned(
            reinterpret_cast<uint8_t*>(selected_values + selected_count),
            compress_lanes(load_unaligned<Vector>(reinterpret_cast<const uint8_t*>(values + index)), mask));
      }
      selected_count += kLaneCounts >> 4 * mask & 15;
    }
    return selected_count;
  }

  void count_edges(TargetInterval& interval) const {
    const SourceFilter filter = make_filter(0, bucket_count_);
    const int row_bit_count = row_bit_count_;
    interval.bucket_offsets.assign(bucket_count_ + 1, 0);
    uint32_t* const counts = interval.bucket_offsets.data() + 1;
    const ByteSpan sources = in_rows_.get_row_bytes(interval.first_key, interval.end_key);
    Batch keys;
    for (size_t offset = 0; offset < sources.size(); offset += kBatchSize * kWidth) {
      const size_t count =
          select_keys(filter, &sources[offset], std::min((sources.size() - offset) / kWidth, kBatchSize),
                      nullptr, keys.data(), nullptr);
      for (size_t index = 0; index < count; ++index) ++counts[keys[index] >> row_bit_count];
    }
    std::inclusive_scan(counts, counts + bucket_count_, counts);
  }

  void run_pass(uint32_t* entries) {
    for (TargetInterval& interval : intervals_) {
      interval.entries = entries;
      entries = find_entries(interval, end_bucket_);
    }
    run_in_parallel(intervals_.size(), [&](size_t index) { write_entries(intervals_[index]); });
    run_in_parallel(end_bucket_ - first_bucket_, [&](size_t index) { write_rows(first_bucket_ + index); });
  }

  uint32_t* find_entries(const TargetInterval& interval, uint32_t bucket) const {
    return interval.entries + (interval.bucket_offsets[bucket] - interval.bucket_offsets[first_bucket_]);
  }

  // Visits the targets in ascending order, and fills each bucket from its end.
  void write_entries(const TargetInterval& interval) const {
    const SourceFilter filter = make_filter(first_bucket_, end_bucket_);
    const int row_bit_count = row_bit_count_;
    std::array<uint32_t*, 1 << kBucketIndexBitCountMax> positions;
    for (uint32_t bucket = first_bucket_; bucket < end_bucket_; ++bucket)
      positions[bucket] = find_entries(interval, bucket + 1);
    // A sequential pass brings the lines into the cache faster than the scattered writes would.
    std::fill(interval.entries, find_entries(interval, end_bucket_), 1);
    const ByteSpan sources = in_rows_.get_row_bytes(interval.first_key, interval.end_key);
    uint32_t next_target = interval.first_key;
    size_t remaining_count = 0;  // of the row before `next_target`
    Batch targets;
    Batch keys;
    Batch selected_targets;
    for (size_t offset = 0; offset < sources.size(); offset += kBatchSize * kWidth) {
      const size_t batch_size = std::min((sources.size() - offset) / kWidth, kBatchSize);
      for (size_t filled_count = 0; filled_count < batch_size;) {
        if (remaining_count == 0) remaining_count = in_rows_.find_row(next_target++).size;
        const size_t count = std::min(remaining_count, batch_size - filled_count);
        for (size_t index = 0; index < count; index += kFillStep)
          std::fill_n(&targets[filled_count + index], kFillStep, next_target - 1 - interval.first_key);
        filled_count += count;
        remaining_count -= count;
      }
      const size_t count = select_keys(filter, &sources[offset], batch_size, targets.data(), keys.data(),
                                       selected_targets.data());
      run_scatter_loop(
          count, -1, [&](size_t index) { return &positions[keys[index] >> row_bit_count]; },
          [&](size_t index, uint32_t* end) {
            end[-1] = keys[index] << (32 - row_bit_count) | selected_targets[index];
          });
    }
  }

  void write_rows(uint32_t bucket) const {
    const uint32_t first_key = get_first_key(bucket);
    Array<uint8_t*> row_ends(get_first_key(bucket + 1) - first_key);
    for (uint32_t row = 0; row < row_ends.size(); ++row)
      row_ends[row] = out_rows_.get_row_bytes(first_key + row).data();
    std::ranges::fill(out_rows_.get_row_bytes(first_key, get_first_key(bucket + 1)), 0);

    const int target_bit_count = 32 - row_bit_count_;
    const uint32_t partition_count = partition_.layout.partition_count();
    uint8_t** const ends = row_ends.data();
    const auto list_entries = [&](size_t index) {
      return std::span(find_entries(intervals_[index], bucket), find_entries(intervals_[index], bucket + 1));
    };
    for (size_t index = intervals_.size(); index-- > 0;) {
      const std::span<const uint32_t> next_entries = list_entries(index - (index > 0));
      for (size_t i = 0; i < std::min(next_entries.size(), kPrefetchedEntryCountMax);
           i += kEntriesPerCacheLine)
        __builtin_prefetch(&next_entries[i]);
      const Vertex first_target = intervals_[index].first_key * partition_count + partition_.index;
      const std::span<const uint32_t> entries = list_entries(index);
      run_scatter_loop(
          entries.size(), kWidth, [=](size_t i) { return ends + (entries[i] >> target_bit_count); },
          [=](size_t i, uint8_t* end) {
            const Vertex target = first_target + entries[i] % (1U << target_bit_count) * partition_count;
            std::memcpy(end, &target, kWidth);
          });
    }
  }

  const GraphPartition& partition_;
  const PieceLoop& for_each_piece_;
  RowTable& in_rows_;
  RowTable& out_rows_;
  uint32_t key_count_;
  int row_bit_count_;  // of a bucket
  uint32_t bucket_count_;
  std::vector<TargetInterval> intervals_;
  // Of the current pass.
  uint32_t first_bucket_ = 0;
  uint32_t end_bucket_ = 0;
};

// The edges from and to vertex 0, which a table cannot tell from padding.
void transpose_edges_of_vertex_zero(GraphPartition& partition) {
  const VertexCodec codec(partition.layout.vertex_count());
  const uint32_t partition_count = partition.layout.partition_count();
  const uint32_t piece_count = partition.layout.piece_count();
  Array<Vertex> targets;
  for (uint32_t piece = 0; piece < partition.pieces.size(); ++piece) {
    for (const uint32_t row : partition.pieces[piece].rows_with_vertex_zero[kBackward])
      targets.push_back(row * piece_count + piece * partition_count);
  }
  sort_keys(targets);
  Buffer row;
  for (const Vertex target : targets | std::views::reverse)
    codec.store_vertex(row.extend(codec.get_width()), target);
  partition.rows[kForward].store_row(0, row);

  const auto add_source = [&](Vertex source) {
    if (source % partition_count != 0) return;
    partition.pieces[source % piece_count / partition_count].rows_with_vertex_zero[kForward].push_back(
        source / piece_count);
  };
  if (!targets.empty() && targets[0] == 0) add_source(0);
  const ByteSpan sources = partition.rows[kBackward].get_row_above_zero(0);
  for (size_t i = sources.size() / codec.get_width(); i-- > 0;)
    add_source(codec.load_vertex(sources.data(), i));
}

}  // namespace

TranspositionMemory::TranspositionMemory(GraphPartition& partition, uint64_t spare_bytes)
    : spare_bytes(spare_bytes) {
  const GraphLayout& layout = partition.layout;
  const std::span<uint8_t> rows = partition.rows[kForward].get_row_bytes(
      0, count_interleaved_vertices(layout, partition.index, layout.partition_count()));
  const size_t entry_count_max = rows.size() / VertexCodec(layout.vertex_count()).get_width();
  if (entry_count_max * sizeof(uint32_t) > spare_bytes) return;
  prefaulted_rows = rows;
  entries.resize(static_cast<size_t>(static_cast<double>(entry_count_max) * (1 - layout.cut_edge_share())));
}

void TranspositionMemory::prefault_part(size_t part_index, size_t part_count) {
  const auto write_pages = [&](auto values) {
    const size_t end = values.size() * (part_index + 1) / part_count;
    for (size_t i = values.size() * part_index / part_count; i < end; i += kPageBytes / sizeof(values[0]))
      values[i] = 0;
  };
  write_pages(prefaulted_rows);
  write_pages(std::span(entries));
}

void transpose_local_edges(GraphPartition& partition, TranspositionMemory memory,
                           const PieceLoop& for_each_piece) {
  VertexCodec(partition.layout.vertex_count()).visit_width([&]<size_t kWidth> {
    Transposition<kWidth>(partition, for_each_piece).transpose_edges(memory.spare_bytes, memory.entries);
  });
  if (partition.index == 0 && partition.layout.vertex_count() > 0) transpose_edges_of_vertex_zero(partition);
}

}  // namespace roundtrip
