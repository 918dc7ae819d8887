// Serves rows and accounts. Each key costs two dependent cache misses, so the loops are software pipelines
// that keep many misses in flight.
#include "search/partition_query.h"
#include "search/search.h"

namespace roundtrip {
namespace {

constexpr size_t kPrefetchDistance = 16;
constexpr size_t kRingSize = 4 * kPrefetchDistance;
constexpr size_t kRowBytesExpected = 48;

struct RowLocation {
  const GraphPiece* piece;
  uint32_t index;
  Direction direction;
};

class KeyList {
 public:
  KeyList(const GraphPartition& partition, ByteSpan keys)
      : pieces_(partition.pieces.data()),
        piece_divider_(static_cast<uint32_t>(partition.pieces.size())),
        vertex_count_(
            (partition.layout.vertex_count() + partition.layout.partition_count() - 1 - partition.index) /
            partition.layout.partition_count()),
        width_(get_key_width(partition.layout)),
        keys_(keys) {
    if (keys.size() % width_ != 0) {
      throw Error(ErrorCode::kCorrupt, "query has {} bytes of {}-byte keys", keys.size(), width_);
    }
  }

  size_t get_count() const { return keys_.size() / width_; }

  RowLocation locate_key(size_t index) const {
    // The load ends at the key's last byte; the query's header precedes the first key.
    const uint64_t key =
        load_unaligned<uint64_t>(keys_.data() + (index + 1) * width_ - 8) >> (64 - 8 * width_);
    if (key / 2 >= vertex_count_) [[unlikely]] {
      throw Error(ErrorCode::kCorrupt, "query names vertex {} of a partition of {}", key / 2, vertex_count_);
    }
    const auto vertex = static_cast<uint32_t>(key / 2);
    return {pieces_ + piece_divider_.get_remainder(vertex), piece_divider_.get_quotient(vertex),
            static_cast<Direction>(key % 2)};
  }

 private:
  const GraphPiece* pieces_;
  Divider piece_divider_;
  uint64_t vertex_count_;
  size_t width_;
  ByteSpan keys_;
};

// The length of the prefix of a descending row that is at least `min_vertex`.
uint32_t count_at_least(VertexCodec codec, const uint8_t* row, uint32_t size, Vertex min_vertex) {
  uint32_t count = 0;
  if (size == 0) return 0;
  for (; size > 1; size -= size / 2) {
    count += codec.load_vertex(row, count + size / 2) >= min_vertex ? size / 2 : 0;
  }
  return count + (codec.load_vertex(row, count) >= min_vertex ? 1 : 0);
}

// Returns the number of neighbors appended.
uint32_t append_neighbors(VertexCodec codec, const uint8_t* row, uint32_t size, VertexClass vertex_class,
                          Buffer& answer) {
  const size_t bytes = size_t{size} * codec.get_width();
  uint8_t* target = answer.extend(bytes);
  if (vertex_class.mask == 0) {
    // Both arrays are padded, and a copy of constant size has no branch to mispredict.
    std::memcpy(target, row, kArrayPaddingBytes);
    if (bytes > kArrayPaddingBytes) std::memcpy(target, row, bytes);
    return size;
  }
  uint32_t count = 0;
  for (uint32_t i = 0; i < size; ++i) {
    const Vertex vertex = codec.load_vertex(row, i);
    codec.store_vertex(target + size_t{count} * codec.get_width(), vertex);
    count += vertex_class.contains(vertex) ? 1 : 0;
  }
  answer.resize(answer.size() - size_t{size - count} * codec.get_width());
  return count;
}

Buffer answer_rows(const VertexCodec codec, const KeyList keys, const RowSelection selection) {
  struct PendingRow {
    const uint32_t* offsets;
    const uint8_t* neighbors;
    uint32_t size;
  };
  std::array<PendingRow, kRingSize> ring{};
  const size_t key_count = keys.get_count();
  Buffer answer;
  answer.reserve(sizeof(uint32_t) + key_count * kRowBytesExpected);
  answer.resize(sizeof(uint32_t));
  Buffer lengths(key_count * kVarintBytesMax / 2);
  uint8_t* lengths_end = lengths.data();
  uint32_t free_count = selection.neighbor_count_max;

  for (size_t step = 0; step < key_count + 2 * kPrefetchDistance; ++step) {
    if (step < key_count) {
      const RowLocation location = keys.locate_key(step);
      const PackedRows& rows = location.piece->rows[location.direction];
      ring[step % kRingSize] = {&rows.offsets[location.index], rows.neighbors.data(), 0};
      __builtin_prefetch(&rows.offsets[location.index]);
    }
    if (const size_t index = step - kPrefetchDistance; index < key_count) {
      PendingRow& row = ring[index % kRingSize];
      row.neighbors += size_t{row.offsets[0]} * codec.get_width();
      row.size = row.offsets[1] - row.offsets[0];
      __builtin_prefetch(row.neighbors);
      __builtin_prefetch(row.neighbors + kArrayPaddingBytes - 1);
    }
    if (const size_t index = step - 2 * kPrefetchDistance; index < key_count) {
      const PendingRow& row = ring[index % kRingSize];
      uint32_t size = count_at_least(codec, row.neighbors, row.size, selection.min_vertex);
      const uint32_t skip_count = std::min(size, selection.skip_count);
      size = std::min(size - skip_count, selection.take_count);
      if (size > free_count) {
        lengths_end = write_varint(lengths_end, 2 * uint64_t{size} + 1);
        continue;
      }
      if (row.size != 0) {
        size = append_neighbors(codec, row.neighbors + size_t{skip_count} * codec.get_width(), size,
                                selection.vertex_class, answer);
      }
      free_count -= size;
      lengths_end = write_varint(lengths_end, 2 * uint64_t{size});
    }
  }
  store_unaligned(answer.data(), static_cast<uint32_t>(answer.size() - sizeof(uint32_t)));
  answer.append({lengths.data(), lengths_end});
  return answer;
}

Buffer answer_accounts(const KeyList keys) {
  AccountList accounts;
  const size_t key_count = keys.get_count();
  for (size_t i = 0; i < key_count; ++i) {
    if (i + 2 * kPrefetchDistance < key_count) {
      const RowLocation later = keys.locate_key(i + 2 * kPrefetchDistance);
      later.piece->accounts.prefetch_account(later.index);
      const RowLocation sooner = keys.locate_key(i + kPrefetchDistance);
      sooner.piece->accounts.prefetch_text(sooner.index);
    }
    const RowLocation location = keys.locate_key(i);
    accounts.push_back(location.piece->accounts[location.index]);
  }
  Buffer answer;
  accounts.append_encoded(answer);
  return answer;
}

}  // namespace

Buffer answer_partition_query(const GraphPartition& partition, ByteSpan query) {
  const auto header = ByteReader(query).read_value<QueryHeader>();
  const KeyList keys(partition, query.subspan(sizeof(QueryHeader)));
  switch (header.kind) {
    case QueryKind::kRows:
      return answer_rows(VertexCodec(partition.layout.vertex_count()), keys, header.selection);
    case QueryKind::kAccounts:
      return answer_accounts(keys);
  }
  throw Error(ErrorCode::kCorrupt, "query has unknown kind {}", static_cast<uint32_t>(header.kind));
}

}  // namespace roundtrip
