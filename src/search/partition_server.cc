// Serves rows and accounts. Each key costs two dependent cache and TLB misses. Keys are processed in chunks,
// with each kind of miss in a tight loop of its own: the processor overlaps page walks only within its
// reorder window.
#include "base/compute_pool.h"
#include "search/long_row.h"
#include "search/meeting_scan.h"
#include "search/partition_query.h"
#include "search/row_kernels.h"
#include "search/search.h"

namespace roundtrip {
namespace {

constexpr size_t kChunkSize = 128;
constexpr uint32_t kShortRowSizeMax = 512;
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

  // Returns the filter of a key, and lowers `end_key` to the end of the keys that share it. `key_index` must
  // not decrease from call to call.
  VertexFilter get_filter(size_t key_index, size_t& end_key) {
    while (key_index >= end_key_) read_run();
    end_key = std::min(end_key, key_index < first_key_ ? first_key_ : end_key_);
    return key_index < first_key_ ? VertexFilter() : filter_;
  }

 private:
  void read_run() {
    if (reader_.is_at_end()) {
      first_key_ = end_key_ = SIZE_MAX;
      return;
    }
    first_key_ = end_key_ + reader_.read_varint();
    end_key_ = first_key_ + reader_.read_varint();
    const uint64_t shape = reader_.read_varint();
    filter_ = {reader_.read_bytes(shape - shape % VertexFilter::kWordBytes),
               static_cast<unsigned>(shape % VertexFilter::kWordBytes)};
  }

  ByteReader reader_;
  size_t first_key_ = 0;
  size_t end_key_ = 0;
  VertexFilter filter_;
};

// Fills `rows` with those of the keys from `first_key` on.
void find_rows(const VertexCodec codec, const KeyList keys, size_t first_key, std::span<Row> rows) {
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
  // The lines that the first one or two vectors of copy_rows touch.
  const size_t second_vector_end = 16 * codec.get_width() + 63;
  for (const Row& row : rows) {
    __builtin_prefetch(row.neighbors);
    __builtin_prefetch(row.neighbors + 63);
    __builtin_prefetch(row.neighbors + (row.size > 16 ? second_vector_end : 63));
  }
}

class RowAnswer {
 public:
  RowAnswer(VertexCodec codec, const RowSelection& selection, size_t key_count)
      : codec_(codec),
        selection_(selection),
        free_count_(selection.neighbor_count_max),
        lengths_(key_count * kVarintBytesMax / 2),
        lengths_end_(lengths_.data()) {
    answer_.reserve(sizeof(uint32_t) + key_count * kRowBytesExpected);
    answer_.resize(sizeof(uint32_t));
  }

  // Rows that certainly fit are copied in one call, which finds the end of the selected prefix on the way.
  void append_rows(std::span<Row> rows, const VertexFilter& filter) {
    const NeighborPredicate predicate{selection_.min_vertex, selection_.vertex_class, filter};
    while (!rows.empty()) {
      size_t count = 0;
      size_t size = 0;
      while (count < rows.size() && rows[count].size <= kShortRowSizeMax &&
             size + rows[count].size <= free_count_)
        size += rows[count++].size;
      if (count == 0) {
        count = 1;
        append_long_row(rows[0], predicate);
      } else {
        append_selected(rows.first(count), size, predicate);
      }
      rows = rows.subspan(count);
    }
  }

  Buffer finish() {
    store_unaligned(answer_.data(), static_cast<uint32_t>(answer_.size() - sizeof(uint32_t)));
    answer_.append({lengths_.data(), lengths_end_});
    return std::move(answer_);
  }

 private:
  void append_long_row(Row row, const NeighborPredicate& predicate) {
    row.size = count_at_least(codec_, row.neighbors, row.size, selection_.min_vertex);
    if (row.size <= free_count_) return append_selected({&row, 1}, row.size, predicate);
    lengths_end_ = write_varint(lengths_end_, 2 * uint64_t{row.size} + 1);
  }

  void append_selected(std::span<Row> rows, size_t size, const NeighborPredicate& predicate) {
    uint8_t* target = answer_.extend(size * codec_.get_width());
    answer_.resize(copy_rows(codec_, rows, predicate, target) - answer_.data());
    uint8_t* lengths_end = lengths_end_;
    uint32_t copied_count = 0;
    for (const Row& row : rows) {
      copied_count += row.size;
      lengths_end = write_varint(lengths_end, 2 * uint64_t{row.size});
    }
    lengths_end_ = lengths_end;
    free_count_ -= copied_count;
  }

  VertexCodec codec_;
  RowSelection selection_;
  uint32_t free_count_;
  Buffer answer_;
  Buffer lengths_;
  uint8_t* lengths_end_;
};

Buffer answer_rows(const VertexCodec codec, const KeyList keys, const RowSelection selection,
                   FilterRuns filters) {
  RowAnswer answer(codec, selection, keys.get_count());
  std::array<Row, kChunkSize> chunk;
  for (size_t first_key = 0; first_key < keys.get_count(); first_key += kChunkSize) {
    ComputePool::run_pending_jobs();
    const std::span rows = std::span(chunk).first(std::min(kChunkSize, keys.get_count() - first_key));
    find_rows(codec, keys, first_key, rows);
    for (size_t key_index = first_key; key_index < first_key + rows.size();) {
      size_t end_key = first_key + rows.size();
      const VertexFilter filter = filters.get_filter(key_index, end_key);
      answer.append_rows(rows.subspan(key_index - first_key, end_key - key_index), filter);
      key_index = end_key;
    }
  }
  return answer.finish();
}

Buffer answer_accounts(const KeyList keys) {
  AccountList accounts;
  std::array<RowLocation, kChunkSize> chunk;
  for (size_t first_key = 0; first_key < keys.get_count(); first_key += kChunkSize) {
    ComputePool::run_pending_jobs();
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
  const auto kind = ByteReader(query).read_value<QueryKind>();
  if (kind == QueryKind::kMeetings) return answer_meeting_scan(partition, query);
  if (kind == QueryKind::kLongRow) return answer_long_row(partition, query);
  ByteReader reader(query);
  const auto header = reader.read_value<QueryHeader>();
  const KeyList keys(partition, reader.read_bytes(header.key_bytes));
  if (kind == QueryKind::kRows)
    return answer_rows(VertexCodec(partition.layout.vertex_count()), keys, header.selection,
                       FilterRuns(reader));
  if (kind == QueryKind::kAccounts) return answer_accounts(keys);
  throw Error(ErrorCode::kCorrupt, "query has unknown kind {}", static_cast<uint32_t>(kind));
}

}  // namespace roundtrip
