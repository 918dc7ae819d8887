// Reads the accounts of vertices, with one query to each partition that is not in this node's memory.
//
//   query  = QueryKind count:varint key*        as bit fields
//   answer = a list of results/accounts/account_packing.h
#pragma once

#include "search/search.h"

namespace roundtrip {

// Replaces `accounts` with those of `vertices`, in order.
void fetch_accounts(PartitionClient& client, const GraphLayout& layout, std::span<const Vertex> vertices,
                    AccountList& accounts);

// `query` is positioned after its kind. Thread-safe. Throws kCorrupt.
Buffer answer_account_query(const GraphPartition& partition, ByteReader query);

}  // namespace roundtrip
