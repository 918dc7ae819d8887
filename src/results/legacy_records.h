// Reads the records of block format versions 1 and 2 (results/block_format.h).
#pragma once

#include "base/bytes.h"
#include "results/cycle_graph.h"

namespace roundtrip {

// The vertices of the result are indexes below `account_count`, and its references are in range. Throws
// kCorrupt.
CycleGraph decode_legacy_records(uint8_t version, ByteReader records, size_t account_count);

}  // namespace roundtrip
