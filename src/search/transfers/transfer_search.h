// The search of a time-ordered job. See transfer_search.cc.
#pragma once

#include "search/query/query_format.h"
#include "search/search.h"

namespace roundtrip {

// Like run_search, for a layout with transfers. The worker is alone in its group.
SearchResult search_transfers(WorkerContext& context, PartitionClient& partitions,
                              const SearchRequest& request, size_t memory_bytes);

// Like answer_partition_query, for a partition with transfers. `query` is positioned after its kind.
Buffer answer_transfer_query(const GraphPartition& partition, QueryKind kind, ByteReader query);

}  // namespace roundtrip
