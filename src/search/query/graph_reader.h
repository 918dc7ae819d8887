// Reads rows, single edges and accounts of the partitioned graph, with one query to each partition for a
// whole list of vertices.
#pragma once

#include <vector>

#include "search/query/partition_query.h"
#include "search/query/query_keys.h"
#include "search/query/row_kernels.h"
#include "search/search.h"

namespace roundtrip {

struct RowTotals {
  uint64_t neighbor_count = 0;  // omitted rows included
  bool has_omitted_row = false;
};

class GraphReader {
 public:
  GraphReader(PartitionClient& partitions, const GraphLayout& layout);

  // If so, the rows of one fetch are consecutive in memory.
  bool has_single_partition() const { return requests_.size() == 1; }

  // For the fingerprints of the following fetches, or 0. No row request may be pending.
  void set_fingerprint_bit_count(unsigned bit_count) { fingerprint_bit_count_ = bit_count; }
  RowCodec get_row_codec(bool has_fingerprints) const {
    return has_fingerprints ? RowCodec::for_fingerprints(fingerprint_bit_count_) : codec_;
  }

  // Adds rows to the next fetch_rows.
  void request_rows(std::span<const Vertex> vertices, Direction direction, bool wants_fingerprints = false);
  void request_row(Vertex vertex, Direction direction) { request_rows({&vertex, 1}, direction); }

  // Applies `filter`, of seed 0, to the rows of whole vertices requested since begin_filtered_requests. The
  // fetch must select no class.
  void begin_filtered_requests();
  void end_filtered_requests(const VertexFilter& filter);

  // Adds the neighbor at `index` in a row of `source` to the next fetch_rows.
  void request_target(Vertex source, Direction direction, uint32_t index);

  // Fetches the requested rows and targets. The rows stay valid until release_rows.
  void fetch_rows(const RowSelection& selection);
  // Fills `rows` with the next rows of the latest fetch, in the order of their requests.
  RowTotals read_rows(std::span<Row> rows, bool has_fingerprints = false);
  // Returns the next target of the latest fetch, whose request had `source`.
  Vertex read_target(Vertex source) {
    return codec_.load_vertex(
        cursors_[divider_.get_remainder(source)].targets.read_bytes(codec_.get_width()).data());
  }
  // Fetches all requested rows, and appends them to `rows`.
  void fetch_rows(const RowSelection& selection, Array<Row>& rows);
  size_t get_retained_fetch_count() const { return retained_answers_.size(); }
  size_t get_retained_bytes() const;
  void release_rows(size_t kept_fetch_count = 0) { retained_answers_.resize(kept_fetch_count); }

  // No other request may be pending.
  void fetch_accounts(std::span<const Vertex> vertices, AccountList& accounts);

 private:
  // The sections of the next query to one partition.
  struct Request {
    KeyWriter row_keys;
    KeyWriter edge_keys;
    Buffer edge_indexes;
    Buffer filter_runs;
    uint32_t run_first_key = 0;  // of the open run
    uint32_t run_end_key = 0;    // of the previous run
  };

  // The unread sections of one partition's latest answer.
  struct Cursor {
    ByteReader neighbors;
    ByteReader lengths;
    ByteReader targets;
  };

  Buffer take_query(Request& request, QueryKind kind, const RowSelection& selection) const;
  std::vector<Buffer> run_queries(QueryKind kind, const RowSelection& selection);

  PartitionClient& partitions_;
  Divider divider_;
  VertexCodec codec_;
  unsigned key_bit_count_;
  unsigned fingerprint_bit_count_ = 0;
  std::vector<Request> requests_;  // by partition
  Array<uint16_t> request_partitions_;
  Array<uint16_t> fetched_partitions_;
  size_t read_count_ = 0;  // of the latest fetch's rows
  std::vector<Cursor> cursors_;
  std::vector<std::vector<Buffer>> retained_answers_;
};

}  // namespace roundtrip
