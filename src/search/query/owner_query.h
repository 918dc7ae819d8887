#pragma once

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

}  // namespace roundtrip
