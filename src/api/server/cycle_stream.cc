#include "api/server/cycle_stream.h"

#include "results/block_stream.h"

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

bool CycleStream::write_blocks(const PartRequest& request, const PartResult& result) {
  if (result.blocks().empty()) return true;
  return writer_.write_units(result.blocks_size(), [&](int index, const TextSink& sink) {
    const BlockLocation& location = result.blocks(index);
    Buffer block(location.size());
    blobs_.read_range(request.inputs().at(static_cast<int>(location.input_index())).blob(), location.offset(),
                      block);
    return write_block(block, sink);
  });
}

// A formatter per block, so that a preempted block leaves nothing counted.
bool CycleStream::write_block(ByteSpan block, const TextSink& sink) {
  CycleTextOptions block_options = options_;
  block_options.cycle_count_max -= cycle_count_;
  CycleFormatter formatter(std::move(block_options), sink);
  const bool is_below_limit = formatter.add_block(block);
  cycle_count_ += formatter.finish();
  return is_below_limit;
}

}  // namespace roundtrip
