// Converts between a CycleGraph and the bytes of a block (results/block_format.h). The vertices of the graph
// are indexes into the block's accounts.
#pragma once

#include "graph/account.h"
#include "results/cycle_graph.h"

namespace roundtrip {

// Replaces `block`. It is smallest if CycleGraph::number_vertices has numbered the vertices of `graph`, and
// if the entries of each layer are in the order of their first references.
void encode_block(const CycleGraph& graph, const AccountList& accounts, Buffer& block);

// Decodes what follows the `account_count` accounts of a block. Throws kCorrupt unless all indexes are in
// range.
CycleGraph decode_block_graph(uint8_t version, ByteReader bytes, size_t account_count);

// Throws kCorrupt unless a decoded graph meets the rest of the contract of CycleGraph. Pairings may be
// removed first.
void check_block_graph(const CycleGraph& graph);

}  // namespace roundtrip
