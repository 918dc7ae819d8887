// Formats stored cycles for one HTTP stream. Blocks are read and decoded only under the writer's memory
// share, with a checkpoint after each.
#pragma once

#include <span>

#include "api/bulk/part.pb.h"
#include "api/server/preemptible_writer.h"

namespace roundtrip {

class CycleStream {
 public:
  CycleStream(BlobSource& blobs, CycleTextOptions options, PreemptibleWriter& writer)
      : blobs_(blobs), options_(std::move(options)), writer_(writer) {}

  void write_segments(std::span<const RangeSegment> segments);
  // Writes the blocks that a PART_FIND_ACCOUNT_BLOCKS found. Returns false once `cycle_count_max` is reached.
  bool write_blocks(const PartRequest& request, const PartResult& result);

  uint64_t get_cycle_count() const { return cycle_count_; }

 private:
  bool write_block(ByteSpan block, const TextSink& sink);

  BlobSource& blobs_;
  const CycleTextOptions options_;
  PreemptibleWriter& writer_;
  uint64_t cycle_count_ = 0;  // of the completed blocks
};

}  // namespace roundtrip
