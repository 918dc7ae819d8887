// Shared by the two ends of the queries that go to a single partition.
#pragma once

#include "search/row_kernels.h"
#include "search/search.h"

namespace roundtrip {

// Returns the answer of the partition of `vertex`. `query` is unchanged afterwards, unless this throws.
inline Buffer query_owner(PartitionClient& partitions, const GraphLayout& layout, Vertex vertex,
                          Buffer& query) {
  const uint32_t index = vertex % layout.partition_count();
  if (const GraphPartition* partition = partitions.find_local_partition(index))
    return answer_partition_query(*partition, query);
  std::vector<Buffer> queries(layout.partition_count());
  std::vector<Buffer> answers(layout.partition_count());
  queries[index].swap(query);
  partitions.query_partitions(queries, answers, [] {});
  queries[index].swap(query);
  return std::move(answers[index]);
}

class RowLocator {
 public:
  explicit RowLocator(const GraphPartition& partition)
      : pieces_(partition.pieces.data()),
        piece_divider_(partition.layout.piece_count()),
        partition_divider_(partition.layout.partition_count()),
        vertex_width_(VertexCodec(partition.layout.vertex_count()).get_width()) {}

  // `vertex` must be in the partition.
  Row find_row(Vertex vertex, Direction direction) const {
    const PackedRows& rows =
        pieces_[partition_divider_.get_quotient(piece_divider_.get_remainder(vertex))].rows[direction];
    const uint32_t* offsets = &rows.offsets[piece_divider_.get_quotient(vertex)];
    return {rows.neighbors.data() + size_t{offsets[0]} * vertex_width_, offsets[1] - offsets[0]};
  }

 private:
  const GraphPiece* pieces_;
  Divider piece_divider_;
  Divider partition_divider_;
  uint32_t vertex_width_;
};

}  // namespace roundtrip
