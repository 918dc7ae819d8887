#include "ingest/stages/index_chunks.h"

namespace roundtrip {
namespace {

// Modulo 2^32, like the differences of a ValueGroup, so any values are restored exactly.
void add_slope(ValueGroup& group, uint32_t slope) {
  if (slope == 0) return;
  for (uint32_t term = 0; uint32_t& value : group) value += std::exchange(term, term + slope);
}

}  // namespace

void IndexChunkWriter::flush_groups() {
  for (uint32_t destination = 0; destination < sizes_.size(); ++destination) {
    if (sizes_[destination] > 0) write_group(destination);
  }
}

void IndexChunkWriter::finish() {
  flush_groups();
  chunks_.finish();
}

void IndexChunkWriter::write_group(uint32_t destination) {
  ValueGroup& group = groups_[destination];
  group.resize(std::exchange(sizes_[destination], 0));
  int32_t descent = 0;
  for (size_t i = 1; i < group.size(); ++i)
    descent = std::max(descent, static_cast<int32_t>(group[i - 1] - group[i]));
  add_slope(group, descent);
  uint8_t* output = chunks_.reserve(destination, kVarintBytesMax + group.get_encoded_bytes_max());
  chunks_.commit(destination, group.write_ascending(write_varint(output, descent)));
}

void read_index_group(ByteReader& reader, ValueGroup& group) {
  const uint32_t descent = reader.read_varint();
  group.read_ascending(reader);
  add_slope(group, -descent);
}

IndexChunkReader::IndexChunkReader(TaskContext& context, uint32_t input_index, uint32_t destination,
                                   size_t memory_bytes)
    : blocks_(context, memory_bytes) {
  context.runtime.read_chunks(input_index, destination,
                              [this](uint32_t, ByteSpan block) { blocks_.push_batch(block); });
}

void IndexChunkReader::read_group() {
  if (reader_.is_at_end()) {
    check_invariant(blocks_.try_pop_batch(block_), "no more indexes are read than were written");
    reader_ = ByteReader(block_);
  }
  read_index_group(reader_, group_);
  position_ = 0;
}

}  // namespace roundtrip
