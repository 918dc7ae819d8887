// Reads rows and accounts of the partitioned graph, with one query to each partition for a whole list of
// vertices.
#pragma once

#include <vector>

#include "search/partition_query.h"
#include "search/row_kernels.h"
#include "search/search.h"

namespace roundtrip {

struct RowTotals {
  uint64_t neighbor_count = 0;  // omitted rows included
  bool has_omitted_row = false;
};

class GraphReader {
 public:
  GraphReader(PartitionClient& partitions, const GraphLayout& layout);

  // Adds rows to the next fetch_rows.
  void request_rows(std::span<const Vertex> vertices, Direction direction);
  void request_row(Vertex vertex, Direction direction) { request_rows({&vertex, 1}, direction); }

  // Applies `filter`, of seed 0, to the rows requested since begin_filtered_requests. The fetch must select
  // no class.
  void begin_filtered_requests();
  void end_filtered_requests(const VertexFilter& filter);

  // Fetches the requested rows. They stay valid until release_rows.
  void fetch_rows(const RowSelection& selection);
  // Fills `rows` with the next rows of the latest fetch, in the order of their requests.
  RowTotals read_rows(std::span<Row> rows);
  // Fetches all requested rows, and appends them to `rows`.
  void fetch_rows(const RowSelection& selection, Array<Row>& rows);
  size_t get_retained_fetch_count() const { return retained_answers_.size(); }
  size_t get_retained_bytes() const;
  void release_rows(size_t kept_fetch_count = 0) { retained_answers_.resize(kept_fetch_count); }

  // No row request may be pending.
  void fetch_accounts(std::span<const Vertex> vertices, AccountList& accounts);

 private:
  struct Cursor {
    ByteReader neighbors;
    ByteReader lengths;
  };

  std::vector<Buffer> run_queries(QueryKind kind, const RowSelection& selection);

  PartitionClient& partitions_;
  Divider divider_;
  unsigned key_width_;
  unsigned vertex_width_;
  std::vector<Buffer> queries_;  // by partition
  std::vector<Buffer> filter_runs_;
  std::vector<size_t> run_offsets_;      // where the open run starts in each query
  std::vector<size_t> run_end_offsets_;  // where the previous run ends
  Array<uint16_t> request_partitions_;
  Array<uint16_t> fetched_partitions_;
  size_t read_count_ = 0;  // of the latest fetch's rows
  std::vector<Cursor> cursors_;
  std::vector<std::vector<Buffer>> retained_answers_;
};

}  // namespace roundtrip
