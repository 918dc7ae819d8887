// Finds the vertices that have an edge to vertex 0, which a row cannot tell from its padding
// (graph/row_table.h). Sends one query to each partition that is not in this node's memory.
//
//   query  = QueryKind key_blocks
//   answer = has_edge:u8*               by key
#pragma once

#include "search/search.h"

namespace roundtrip {

// By element of `vertices`: 1 if it has the edge, and otherwise 0.
Buffer fetch_zero_edges(PartitionClient& client, const GraphLayout& layout, std::span<const Vertex> vertices);

// `query` is positioned after its kind. Thread-safe. Throws kCorrupt.
Buffer answer_zero_edge_query(const GraphPartition& partition, ByteReader query);

}  // namespace roundtrip
