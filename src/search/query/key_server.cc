// Each key costs two dependent cache and TLB misses. Keys are processed in chunks, with each kind of miss in
// a tight loop of its own: the processor overlaps page walks only within its reorder window.
#include "search/query/key_server.h"

#include "base/compute_pool.h"
#include "search/query/query_keys.h"
#include "search/query/row_kernels.h"

namespace roundtrip {
namespace {

constexpr size_t kChunkSize = 128;
constexpr uint32_t kShortRowSizeMax = 512;
constexpr size_t kRowBytesExpected = 48;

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
  FilterRuns(ByteReader reader, Vertex fingerprint_mask)
      : reader_(reader), fingerprint_mask_(fingerprint_mask) {}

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
    const auto probe_count = static_cast<unsigned>(shape / 2 % VertexFilter::kWordBytes);
    filter_ = {reader_.read_bytes(shape / 2 - probe_count),
               probe_count,
               {.vertex_mask = shape % 2 != 0 ? fingerprint_mask_ : UINT32_MAX}};
  }

  ByteReader reader_;
  Vertex fingerprint_mask_;
  size_t first_key_ = 0;
  size_t end_key_ = 0;
  VertexFilter filter_;
};

// The rows of up to kChunkSize consecutive keys.
struct RowChunk {
  void find_rows(const VertexCodec codec, const KeyReader keys, size_t first_key) {
    ComputePool::run_pending_jobs();
    const size_t count = size = std::min(kChunkSize, keys.get_count() - first_key);
    std::array<const uint32_t*, kChunkSize> offsets;
    for (size_t i = 0; i < count; ++i) {
      const RowKey key = keys.read_key(first_key + i);
      const PackedRows& packed = key.piece->rows[key.direction];
      offsets[i] = &packed.offsets[key.index];
      rows[i].neighbors = packed.neighbors.data();
      wants_fingerprints[i] = key.wants_fingerprints;
    }
    for (size_t i = 0; i < count; ++i) __builtin_prefetch(offsets[i]);
    for (size_t i = 0; i < count; ++i) {
      rows[i] = {rows[i].neighbors + size_t{offsets[i][0]} * codec.get_width(),
                 offsets[i][1] - offsets[i][0]};
    }
  }

  // Loads the lines that the first one or two vectors of a copy touch.
  void prefetch_rows(const VertexCodec codec) const {
    const size_t second_vector_end = 16 * codec.get_width() + 63;
    for (const Row& row : std::span(rows).first(size)) {
      __builtin_prefetch(row.neighbors);
      __builtin_prefetch(row.neighbors + 63);
      __builtin_prefetch(row.neighbors + (row.size > 16 ? second_vector_end : 63));
    }
  }

  size_t size = 0;
  std::array<Row, kChunkSize> rows;
  std::array<bool, kChunkSize> wants_fingerprints;
};

void append_targets(const VertexCodec codec, const KeyReader keys, ByteReader& indexes, Buffer& answer) {
  uint8_t* target = answer.extend(keys.get_count() * codec.get_width());
  RowChunk chunk;
  for (size_t first_key = 0; first_key < keys.get_count(); first_key += chunk.size) {
    chunk.find_rows(codec, keys, first_key);
    const std::span rows = std::span(chunk.rows).first(chunk.size);
    for (Row& row : rows) {
      const uint64_t index = indexes.read_varint();
      if (index >= row.size) [[unlikely]] {
        throw Error(ErrorCode::kCorrupt, "query names neighbor {} of a row of {}", index, row.size);
      }
      row.neighbors += index * codec.get_width();
    }
    for (const Row& row : rows) __builtin_prefetch(row.neighbors);
    for (const Row& row : rows) target = codec.store_vertex(target, codec.load_vertex(row.neighbors));
  }
}

// Appends rows to an answer, and at last their lengths.
class RowWriter {
 public:
  RowWriter(VertexCodec codec, const QueryHeader& header, Buffer& answer)
      : codec_(codec),
        fingerprint_codec_(RowCodec::for_fingerprints(header.fingerprint_bit_count)),
        selection_(header.selection),
        answer_(answer),
        answer_size_max_(answer.size() + selection_.neighbor_bytes_max),
        lengths_(size_t{header.row_count} * kVarintBytesMax / 2),
        lengths_end_(lengths_.data()) {}

  // Rows that certainly fit are copied in one call, which finds the end of the selected prefix on the way.
  void append_rows(std::span<Row> rows, const VertexFilter& filter, bool wants_fingerprints) {
    const NeighborPredicate predicate{selection_.min_vertex, selection_.vertex_class, filter};
    const RowCodec codec = wants_fingerprints ? fingerprint_codec_ : codec_;
    while (!rows.empty()) {
      const size_t free_bytes = answer_size_max_ - answer_.size();
      size_t count = 0;
      size_t bytes = 0;
      for (; count < rows.size() && rows[count].size <= kShortRowSizeMax; ++count) {
        const size_t row_bytes = codec.get_row_bytes(rows[count].size);
        if (bytes + row_bytes > free_bytes) break;
        bytes += row_bytes;
      }
      if (count == 0) {
        count = 1;
        rows[0].size = count_at_least(codec_, rows[0].neighbors, rows[0].size, selection_.min_vertex);
        bytes = codec.get_row_bytes(rows[0].size);
      }
      if (bytes <= free_bytes) {
        append_selected(rows.first(count), bytes, predicate, wants_fingerprints);
      } else {
        lengths_end_ = write_varint(lengths_end_, 2 * uint64_t{rows[0].size} + 1);
      }
      rows = rows.subspan(count);
    }
  }

  void append_lengths() { answer_.append({lengths_.data(), lengths_end_}); }

 private:
  void append_selected(std::span<Row> rows, size_t bytes_max, const NeighborPredicate& predicate,
                       bool wants_fingerprints) {
    uint8_t* target = answer_.extend(bytes_max);
    const uint8_t* end =
        wants_fingerprints ? copy_fingerprints(codec_, rows, predicate.min_vertex, fingerprint_codec_, target)
                           : copy_rows(codec_, rows, predicate, target);
    answer_.resize(end - answer_.data());
    uint8_t* lengths_end = lengths_end_;
    for (const Row& row : rows) lengths_end = write_varint(lengths_end, 2 * uint64_t{row.size});
    lengths_end_ = lengths_end;
  }

  VertexCodec codec_;
  RowCodec fingerprint_codec_;
  RowSelection selection_;
  Buffer& answer_;
  size_t answer_size_max_;
  Buffer lengths_;
  uint8_t* lengths_end_;
};

void write_rows(const VertexCodec codec, const KeyReader keys, FilterRuns filters, RowWriter& writer) {
  RowChunk chunk;
  for (size_t first_key = 0; first_key < keys.get_count(); first_key += chunk.size) {
    chunk.find_rows(codec, keys, first_key);
    chunk.prefetch_rows(codec);
    for (size_t first = 0, end = 0; first < chunk.size; first = end) {
      size_t end_key = first_key + chunk.size;
      const VertexFilter filter = filters.get_filter(first_key + first, end_key);
      const bool wants_fingerprints = chunk.wants_fingerprints[first];
      while (end < end_key - first_key && chunk.wants_fingerprints[end] == wants_fingerprints) ++end;
      writer.append_rows(std::span(chunk.rows).subspan(first, end - first), filter, wants_fingerprints);
    }
  }
}

}  // namespace

Buffer answer_rows(const GraphPartition& partition, const QueryHeader& header, ByteReader query) {
  const unsigned bit_count = header.fingerprint_bit_count;
  if (bit_count != 0 &&
      (bit_count % 2 != 0 || bit_count < kFingerprintBitCountMin || bit_count > kFingerprintBitCountMax)) {
    throw Error(ErrorCode::kCorrupt, "query has unsupported fingerprint_bit_count {}", bit_count);
  }
  const VertexCodec codec(partition.layout.vertex_count());
  const KeyReader row_keys(partition, query, header.row_count, bit_count != 0);
  const KeyReader edge_keys(partition, query, header.edge_count, false);
  Buffer answer;
  answer.reserve(sizeof(RowAnswerHeader) + edge_keys.get_count() * codec.get_width() +
                 row_keys.get_count() * kRowBytesExpected);
  answer.resize(sizeof(RowAnswerHeader));
  append_targets(codec, edge_keys, query, answer);
  const size_t rows_offset = answer.size();
  RowWriter writer(codec, header, answer);
  write_rows(codec, row_keys, FilterRuns(query, RowCodec::for_fingerprints(bit_count).get_mask()), writer);
  store_unaligned(answer.data(), RowAnswerHeader{static_cast<uint32_t>(rows_offset - sizeof(RowAnswerHeader)),
                                                 static_cast<uint32_t>(answer.size() - rows_offset)});
  writer.append_lengths();
  return answer;
}

Buffer answer_accounts(const GraphPartition& partition, const QueryHeader& header, ByteReader query) {
  const KeyReader keys(partition, query, header.row_count, false);
  AccountList accounts;
  std::array<RowKey, kChunkSize> chunk;
  for (size_t first_key = 0; first_key < keys.get_count(); first_key += kChunkSize) {
    ComputePool::run_pending_jobs();
    const std::span chunk_keys = std::span(chunk).first(std::min(kChunkSize, keys.get_count() - first_key));
    for (size_t i = 0; i < chunk_keys.size(); ++i) chunk_keys[i] = keys.read_key(first_key + i);
    for (const RowKey& key : chunk_keys) key.piece->accounts.prefetch_account(key.index);
    for (const RowKey& key : chunk_keys) key.piece->accounts.prefetch_text(key.index);
    for (const RowKey& key : chunk_keys) accounts.push_back(key.piece->accounts[key.index]);
  }
  Buffer answer;
  accounts.append_encoded(answer);
  return answer;
}

}  // namespace roundtrip
