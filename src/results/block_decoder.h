#pragma once

#include "base/bytes.h"
#include "results/cycle_graph.h"

namespace roundtrip {

// Decodes the records of a block (results/block_format.h) that has `account_count` accounts. The vertices of
// the result are account indexes. Throws kCorrupt unless the result meets the contract of CycleGraph.
CycleGraph decode_block_records(uint8_t version, ByteReader records, size_t account_count);

}  // namespace roundtrip
