#include "search/query/partition_query.h"

#include "search/query/key_server.h"
#include "search/query/long_row.h"
#include "search/query/meeting_scan.h"
#include "search/search.h"

namespace roundtrip {

Buffer answer_partition_query(const GraphPartition& partition, ByteSpan query) {
  const auto kind = ByteReader(query).read_value<QueryKind>();
  if (kind == QueryKind::kMeetings) return answer_meeting_scan(partition, query);
  if (kind == QueryKind::kLongRow) return answer_long_row(partition, query);
  ByteReader reader(query);
  const auto header = reader.read_value<QueryHeader>();
  if (kind == QueryKind::kRows) return answer_rows(partition, header, reader);
  if (kind == QueryKind::kAccounts) return answer_accounts(partition, header, reader);
  throw Error(ErrorCode::kCorrupt, "query has unknown kind {}", static_cast<uint32_t>(kind));
}

}  // namespace roundtrip
