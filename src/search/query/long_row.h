// Transfers a long row as the gaps between its sorted neighbors. Every slice of a hub fetches the hub's own
// row, from the few replicas of one partition; with 4 million of 17 million vertices it takes 5 bits per
// neighbor.
//
//   query  = LongRowQuery
//   answer = next_index:u32 block* 0:7bits                in a bit stream
//   block  = count:7bits width:6bits gap:width[count]     the first gap is from the graph's vertex count
#pragma once

#include <functional>

#include "search/query/partition_query.h"
#include "search/query/row_kernels.h"
#include "search/search.h"

namespace roundtrip {

// Selects the neighbors with an index in [first_index, end_index) that are in `vertex_class`.
struct LongRowQuery {
  QueryKind kind = QueryKind::kLongRow;
  Vertex vertex = 0;
  uint32_t direction = kForward;
  uint32_t first_index = 0;
  uint32_t end_index = 0;
  VertexClass vertex_class;
  uint32_t answer_bytes_target = 0;  // the answer ends soon after it has this size
};

// Thread-safe. Throws kCorrupt.
Buffer answer_long_row(const GraphPartition& partition, ByteSpan query);

// Calls `visit` with consecutive non-empty parts of the selection, in as many queries as it takes. Stops and
// returns false as soon as `visit` does.
bool visit_long_row(PartitionClient& partitions, const GraphLayout& layout, LongRowQuery query,
                    const std::function<bool(Row)>& visit);

}  // namespace roundtrip
