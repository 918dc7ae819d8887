// Derives a partition's local out-edges, whose targets it also owns, from its in-edges.
#pragma once

#include "graph/graph_partition.h"

namespace roundtrip {

// The memory of a transposition: about `spare_bytes`, and the pages of the forward table that are not
// resident.
struct TranspositionMemory {
  // The partition has both tables.
  TranspositionMemory(GraphPartition& partition, uint64_t spare_bytes);

  // Makes one of `part_count` parts of the memory resident, if there is room for all of it. A virtual machine
  // takes as long for that as for the transposition, and has idle cores while it fetches the in-edges.
  void prefault_part(size_t part_index, size_t part_count);

  uint64_t spare_bytes;
  Array<uint32_t> entries;
  std::span<uint8_t> prefaulted_rows;
};

// Requires the backward rows, and a forward table in which no row has been stored. Afterwards each forward
// row has its local targets.
void transpose_local_edges(GraphPartition& partition, TranspositionMemory memory,
                           const PieceLoop& for_each_piece);

}  // namespace roundtrip
