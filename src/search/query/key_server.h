// Answers the queries that list keys (search/query/partition_query.h): the other end of a GraphReader.
#pragma once

#include "graph/graph_piece.h"
#include "search/query/partition_query.h"

namespace roundtrip {

// `query` is positioned after `header`. Thread-safe. Throw kCorrupt.
Buffer answer_rows(const GraphPartition& partition, const QueryHeader& header, ByteReader query);
Buffer answer_accounts(const GraphPartition& partition, const QueryHeader& header, ByteReader query);

}  // namespace roundtrip
