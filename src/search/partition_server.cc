// Serves rows and accounts. Each key costs two dependent cache and TLB misses. Keys are processed in chunks,
// with each kind of miss in a tight loop of its own: the processor overlaps page walks only within its
// reorder window.
#include "search/partition_query.h"
#include "search/row_filter.h"
#include "search/search.h"

namespace roundtrip {
namespace {

constexpr size_t kChunkSize = 128;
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

// Steps through the filter runs of a query.
class FilterRuns {
 public:
  explicit FilterRuns(ByteReader reader) : reader_(reader) {}

  // Returns the RowFilter of a key, or an empty span. `key_index` grows by one from call to call.
  ByteSpan get_filter(size_t key_index) {
    if (key_index >= end_key_) [[unlikely]] {
      read_run();
    }
    return key_index >= first_key_ ? words_ : ByteSpan();
  }

 private:
  void read_run() {
    if (reader_.is_at_end()) {
      first_key_ = end_key_ = SIZE_MAX;
      return;
    }
    first_key_ = reader_.read_varint();
    end_key_ = first_key_ + reader_.read_varint();
    words_ = reader_.read_bytes(reader_.read_varint());
    if (words_.size() % RowFilter::kWordBytes != 0) {
      throw Error(ErrorCode::kCorrupt, "query has a filter of {} bytes", words_.size());
    }
  }

  ByteReader reader_;
  size_t first_key_ = 0;
  size_t end_key_ = 0;
  ByteSpan words_;
};

template <class Predicate>
uint32_t copy_neighbors_if(VertexCodec codec, const uint8_t* row, uint32_t size, uint8_t* target,
                           Predicate is_selected) {
  uint32_t count = 0;
  for (uint32_t i = 0; i < size; ++i) {
    const Vertex vertex = codec.load_vertex(row, i);
    codec.store_vertex(target + size_t{count} * codec.get_width(), vertex);
    count += is_selected(vertex) ? 1 : 0;
  }
  return count;
}

// Returns the number of neighbors appended. A query has filters or a class, never both.
uint32_t append_neighbors(VertexCodec codec, const uint8_t* row, uint32_t size, VertexClass vertex_class,
                          ByteSpan filter, Buffer& answer) {
  const size_t bytes = size_t{size} * codec.get_width();
  uint8_t* target = answer.extend(bytes);
  uint32_t count = size;
  if (!filter.empty()) {
    count = copy_neighbors_if(codec, row, size, target,
                              [filter](Vertex vertex) { return RowFilter::contains(filter, vertex); });
  } else if (!vertex_class.contains_all()) {
    count = copy_neighbors_if(codec, row, size, target,
                              [vertex_class](Vertex vertex) { return vertex_class.contains(vertex); });
  } else {
    // Both arrays are padded, and a copy of constant size has no branch to mispredict.
    std::memcpy(target, row, kArrayPaddingBytes);
    if (bytes > kArrayPaddingBytes) std::memcpy(target, row, bytes);
  }
  answer.resize(answer.size() - size_t{size - count} * codec.get_width());
  return count;
}

struct StoredRow {
  const uint8_t* neighbors;
  uint32_t size;
};

// Fills `rows` with those of the keys from `first_key` on, and starts loading them.
void find_rows(const VertexCodec codec, const KeyList keys, size_t first_key, std::span<StoredRow> rows) {
  std::array<const uint32_t*, kChunkSize> offsets;
  for (size_t i = 0; i < rows.size(); ++i) {
    const RowLocation location = keys.locate_key(first_key + i);
    const PackedRows& packed = location.piece->rows[location.direction];
    offsets[i] = &packed.offsets[location.index];
    rows[i].neighbors = packed.neighbors.data();
  }
  for (size_t i = 0; i < rows.size(); ++i) __builtin_prefetch(offsets[i]);
  for (size_t i = 0; i < rows.size(); ++i) {
    rows[i] = {rows[i].neighbors + size_t{offsets[i][0]} * codec.get_width(), offsets[i][1] - offsets[i][0]};
  }
  for (const StoredRow& row : rows) {
    const size_t bytes = size_t{row.size} * codec.get_width();
    __builtin_prefetch(row.neighbors);
    __builtin_prefetch(row.neighbors + std::max(bytes / 2, kArrayPaddingBytes - 1));
  }
}

Buffer answer_rows(const VertexCodec codec, const KeyList keys, const RowSelection selection,
                   FilterRuns filters) {
  const size_t key_count = keys.get_count();
  Buffer answer;
  answer.reserve(sizeof(uint32_t) + key_count * kRowBytesExpected);
  answer.resize(sizeof(uint32_t));
  Buffer lengths(key_count * kVarintBytesMax / 2);
  uint8_t* lengths_end = lengths.data();
  uint32_t free_count = selection.neighbor_count_max;

  std::array<StoredRow, kChunkSize> chunk;
  for (size_t first_key = 0; first_key < key_count; first_key += kChunkSize) {
    const std::span rows = std::span(chunk).first(std::min(kChunkSize, key_count - first_key));
    find_rows(codec, keys, first_key, rows);
    for (size_t key_index = first_key; const StoredRow& row : rows) {
      const ByteSpan filter = filters.get_filter(key_index++);
      uint32_t size = count_at_least(codec, row.neighbors, row.size, selection.min_vertex);
      const uint32_t skip_count = std::min(size, selection.skip_count);
      size = std::min(size - skip_count, selection.take_count);
      if (size > free_count) {
        lengths_end = write_varint(lengths_end, 2 * uint64_t{size} + 1);
        continue;
      }
      if (row.size != 0) {
        size = append_neighbors(codec, row.neighbors + size_t{skip_count} * codec.get_width(), size,
                                selection.vertex_class, filter, answer);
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
  std::array<RowLocation, kChunkSize> chunk;
  for (size_t first_key = 0; first_key < keys.get_count(); first_key += kChunkSize) {
    const std::span locations = std::span(chunk).first(std::min(kChunkSize, keys.get_count() - first_key));
    for (size_t i = 0; i < locations.size(); ++i) locations[i] = keys.locate_key(first_key + i);
    for (const RowLocation& location : locations) location.piece->accounts.prefetch_account(location.index);
    for (const RowLocation& location : locations) location.piece->accounts.prefetch_text(location.index);
    for (const RowLocation& location : locations)
      accounts.push_back(location.piece->accounts[location.index]);
  }
  Buffer answer;
  accounts.append_encoded(answer);
  return answer;
}

}  // namespace

Buffer answer_partition_query(const GraphPartition& partition, ByteSpan query) {
  ByteReader reader(query);
  const auto header = reader.read_value<QueryHeader>();
  const KeyList keys(partition, reader.read_bytes(header.key_bytes));
  switch (header.kind) {
    case QueryKind::kRows:
      return answer_rows(VertexCodec(partition.layout.vertex_count()), keys, header.selection,
                         FilterRuns(reader));
    case QueryKind::kAccounts:
      return answer_accounts(keys);
  }
  throw Error(ErrorCode::kCorrupt, "query has unknown kind {}", static_cast<uint32_t>(header.kind));
}

}  // namespace roundtrip
