// The wire format of the queries that answer_partition_query serves, except those of search/query/long_row.h
// and search/query/meeting_scan.h. Keys are those of search/query/query_keys.h.
//
//   query    = QueryHeader row_keys edge_keys index:varint* run*    an edge is an index into a key's row
//   run      = gap:varint key_count:varint shape:varint words       a VertexFilter for consecutive row keys
//   gap      = the keys since the previous run
//   shape    = 2 * (bytes of words + probe count) + (1 if the filter holds fingerprints)
//   answer (rows)     = RowAnswerHeader target* row* length*
//   row      = neighbors in the graph's VertexCodec, or their fingerprints (search/query/row_codec.h)
//   target   = the neighbor that an edge names, in the graph's VertexCodec
//   length   = varint(2 * neighbors sent), or varint(2 * neighbors stored + 1) for an omitted row
//   answer (accounts) = AccountList, of the row keys
#pragma once

#include "search/slice.h"

namespace roundtrip {

// Which part of each row is sent. The fields apply in this order.
struct RowSelection {
  Vertex min_vertex = 0;
  // A row is omitted if, together with the rows already in the answer, it would exceed this size.
  uint32_t neighbor_bytes_max = 0;
  VertexClass vertex_class;  // like a filter, it does not apply to fingerprints
};

enum class QueryKind : uint32_t { kRows = 1, kAccounts = 2, kMeetings = 3, kLongRow = 4 };

struct QueryHeader {
  QueryKind kind;
  uint32_t row_count = 0;
  uint32_t edge_count = 0;
  uint32_t fingerprint_bit_count = 0;  // 0 if the query has no use for fingerprints
  RowSelection selection;
};
static_assert(sizeof(QueryHeader) == 32);

struct RowAnswerHeader {
  uint32_t target_bytes = 0;
  uint32_t neighbor_bytes = 0;
};
static_assert(sizeof(RowAnswerHeader) == 8);

}  // namespace roundtrip
