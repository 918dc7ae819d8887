// The wire format of the queries that answer_partition_query serves, except those of search/long_row.h and
// search/meeting_scan.h.
//
//   query           = QueryHeader key* run*
//   run             = gap:varint key_count:varint shape:varint words    a VertexFilter for consecutive keys
//   gap             = the keys since the previous run; shape = bytes of words + probe count
//   key             = 2 * (vertex / partition_count) + Direction, in get_key_width bytes
//   answer (rows)   = neighbor_bytes:u32 neighbor* length*      neighbors in the graph's VertexCodec
//   length          = varint(2 * neighbors sent), or varint(2 * neighbors stored + 1) for an omitted row
//   answer (accounts) = AccountList
#pragma once

#include "graph/graph.pb.h"
#include "search/slice.h"

namespace roundtrip {

// Which part of each row is sent. The fields apply in this order.
struct RowSelection {
  Vertex min_vertex = 0;
  // A row is omitted if, together with the neighbors already in the answer, it would exceed this count.
  uint32_t neighbor_count_max = 0;
  VertexClass vertex_class;
};

enum class QueryKind : uint32_t { kRows = 1, kAccounts = 2, kMeetings = 3, kLongRow = 4 };

struct QueryHeader {
  QueryKind kind;
  uint32_t key_bytes;
  RowSelection selection;
};
static_assert(sizeof(QueryHeader) == 24);

inline unsigned get_key_width(const GraphLayout& layout) {
  return get_byte_width(2 * ((layout.vertex_count() - 1) / layout.partition_count()) + 1);
}

}  // namespace roundtrip
