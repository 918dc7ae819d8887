// Reads rows and accounts of the partitioned graph, with one query to each partition for a whole list of
// vertices.
#pragma once

#include <vector>

#include "search/partition_query.h"
#include "search/search.h"

namespace roundtrip {

struct Row {
  bool is_omitted() const { return neighbors == nullptr; }

  const uint8_t* neighbors;  // descending, in the graph's VertexCodec
  uint32_t size;             // of an omitted row: before the class filter
};

class GraphReader {
 public:
  GraphReader(PartitionClient& partitions, const GraphLayout& layout);

  // Adds a row to the next fetch_rows.
  void request_row(Vertex vertex, Direction direction) {
    const uint32_t partition = divider_.get_remainder(vertex);
    store_unaligned(queries_[partition].extend(key_width_),
                    2 * uint64_t{divider_.get_quotient(vertex)} + direction);
    request_partitions_.push_back(partition);
  }

  // Applies the RowFilter `words` to the rows requested since begin_filtered_requests.
  void begin_filtered_requests();
  void end_filtered_requests(ByteSpan words);

  // Appends the requested rows to `rows`, in order. They stay valid until release_rows.
  void fetch_rows(const RowSelection& selection, Array<Row>& rows);
  size_t get_retained_fetch_count() const { return retained_answers_.size(); }
  void release_rows(size_t kept_fetch_count = 0) { retained_answers_.resize(kept_fetch_count); }

  // No row request may be pending.
  void fetch_accounts(std::span<const Vertex> vertices, AccountList& accounts);

 private:
  std::vector<Buffer> run_queries(QueryKind kind, const RowSelection& selection);

  PartitionClient& partitions_;
  Divider divider_;
  unsigned key_width_;
  unsigned vertex_width_;
  std::vector<Buffer> queries_;  // by partition
  std::vector<Buffer> filter_runs_;
  std::vector<size_t> run_offsets_;  // where the open run starts in each query
  Array<uint32_t> request_partitions_;
  std::vector<std::vector<Buffer>> retained_answers_;
};

}  // namespace roundtrip
