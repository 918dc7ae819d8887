// Splits segment bytes into blocks. Concatenated segments are a valid segment, so a server can send raw
// blocks and leave the decoding to its client.
#pragma once

#include <functional>

#include "storage/blob_access.h"

namespace roundtrip {

// Returns false to stop. `block` is valid only during the call.
using BlockVisitor = std::function<bool(ByteSpan block)>;

// Reassembles blocks from a byte stream that arrives in arbitrary parts.
class BlockSplitter {
 public:
  // Visits every block that `bytes` completes. Returns false if `visit` did. Throws kCorrupt.
  bool append(ByteSpan bytes, const BlockVisitor& visit);
  // Throws kCorrupt if the stream ended inside a block.
  void finish() const;

 private:
  Buffer pending_;
};

// Visits the blocks of `segment` in order, holding about one block and 2 MiB. Returns false if `visit` did.
// A block starts at `begin_offset`.
bool visit_blocks(BlobSource& blobs, const BlobRef& segment, const BlockVisitor& visit,
                  uint64_t begin_offset = 0);

// Every `stride`-th block of a segment, from block `first` on. Blocks with very many cycles are neighbors, so
// this divides a segment more evenly than intervals do.
struct BlockSubset {
  uint32_t first = 0;
  uint32_t stride = 1;
};
// Reads only the headers of the other blocks.
bool visit_block_subset(BlobSource& blobs, const BlobRef& segment, BlockSubset subset,
                        const BlockVisitor& visit);

}  // namespace roundtrip
