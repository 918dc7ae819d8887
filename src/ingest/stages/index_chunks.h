// Chunks of integers that nearly ascend, which take about three bits more than their mean difference. A
// record is the varint of the largest descent, and a ValueGroup that ascends because i times that is added to
// value i.
#pragma once

#include "exchange/spill_queue.h"
#include "graph/value_group.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {

class IndexChunkWriter {
 public:
  static constexpr size_t kBytesPerDestination = 2 * sizeof(ValueGroup);

  IndexChunkWriter(TaskRuntime& runtime, uint32_t channel, uint32_t destination_count)
      : chunks_(runtime, channel, destination_count),
        groups_(destination_count),
        sizes_(destination_count, 0) {}

  void append_index(uint32_t destination, uint32_t index) {
    const uint32_t size = sizes_[destination]++;
    groups_[destination][size] = index;
    if (size + 1 == ValueGroup::kSizeMax) [[unlikely]]
      write_group(destination);
  }
  // After this, the indexes may start from 0 again at no cost.
  void flush_groups();
  void finish();

 private:
  void write_group(uint32_t destination);

  ChunkWriter chunks_;
  Array<ValueGroup> groups_;
  Array<uint32_t> sizes_;  // of `groups_`, in fewer cache lines
};

// Reads one record. The reader's bytes are padded like an Array.
void read_index_group(ByteReader& reader, ValueGroup& group);

// Fetches a task's chunks of one input at once, so that they can be read in step with another input.
class IndexChunkReader {
 public:
  // What exceeds `memory_bytes` spills.
  IndexChunkReader(TaskContext& context, uint32_t input_index, uint32_t destination, size_t memory_bytes);

  uint32_t read_index() {
    if (position_ == group_.size()) [[unlikely]]
      read_group();
    return group_[position_++];
  }
  bool is_at_end() const {
    return position_ == group_.size() && reader_.is_at_end() && blocks_.get_size_bytes() == 0;
  }

 private:
  void read_group();

  SpillQueue blocks_;
  Buffer block_;
  ByteReader reader_{block_};
  ValueGroup group_;
  size_t position_ = 0;
};

}  // namespace roundtrip
