#include "api/server/cycle_stream.h"

#include "cluster/job_status.h"
#include "results/block_stream.h"
#include "results/witness/witness_filter.h"

namespace roundtrip {

void CycleStream::write_segments(std::span<const RangeSegment> segments) {
  uint64_t block_offset = 0;  // in the first of the remaining `segments`
  writer_.run_producer([&](const TextSink& sink) {
    const auto write_next_block = [&](ByteSpan block) {
      const bool is_below_limit = write_block(block, sink);
      block_offset += block.size();
      writer_.mark_checkpoint();
      return is_below_limit;
    };
    while (!segments.empty() && visit_blocks(blobs_, segments[0].blob(), write_next_block, block_offset)) {
      segments = segments.subspan(1);
      block_offset = 0;
    }
  });
}

// A formatter per block, so that a preempted block leaves nothing counted.
bool CycleStream::write_block(ByteSpan block, const TextSink& sink) {
  CycleTextOptions block_options = options_;
  block_options.cycle_count_max -= cycle_count_;
  CycleFormatter formatter(block_options, sink);
  WitnessFilter filter(closed_since_);
  const bool is_below_limit =
      filter.filter_block(block, [&](ByteSpan kept_block) { return formatter.add_block(kept_block); });
  cycle_count_ += formatter.finish();
  row_count_ += formatter.get_row_count();
  skipped_count_ += count_cycles(filter.get_skipped_totals());
  return is_below_limit;
}

}  // namespace roundtrip
