// Formats stored cycles for one HTTP stream. Blocks are read and decoded only under the writer's memory
// share, with a checkpoint after each.
#pragma once

#include <optional>
#include <span>

#include "api/server/preemptible_writer.h"
#include "cluster/status.pb.h"
#include "results/witness/witness_filter.h"

namespace roundtrip {

class CycleStream {
 public:
  CycleStream(BlobSource& blobs, CycleTextOptions options, PreemptibleWriter& writer,
              std::optional<ClosedSince> closed_since = std::nullopt)
      : blobs_(blobs), options_(options), writer_(writer), closed_since_(closed_since) {}

  void write_segments(std::span<const RangeSegment> segments);

  uint64_t get_cycle_count() const { return cycle_count_; }
  // Cycles, or their transfers.
  uint64_t get_row_count() const { return row_count_; }
  // The cycles that `closed_since` has left out.
  uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  bool write_block(ByteSpan block, const TextSink& sink);

  BlobSource& blobs_;
  const CycleTextOptions options_;
  PreemptibleWriter& writer_;
  const std::optional<ClosedSince> closed_since_;

  // Of the completed blocks.
  uint64_t cycle_count_ = 0;
  uint64_t row_count_ = 0;
  uint64_t skipped_count_ = 0;
};

}  // namespace roundtrip
