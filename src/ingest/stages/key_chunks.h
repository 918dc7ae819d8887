// Chunks whose records start with an AccountKey. The token width starts at one byte. In place of a record,
// the token 0 and one byte set the width for the rest of the chunk.
#pragma once

#include "ingest/stages/account_key.h"
#include "pipeline/chunk_writer.h"

namespace roundtrip {

class KeyChunkWriter : public ChunkWriter {
 public:
  KeyChunkWriter(TaskRuntime& runtime, uint32_t channel, uint32_t destination_count)
      : ChunkWriter(runtime, channel, destination_count), destination_count_(destination_count) {}

  // Returns the codec for all records until the next call. `token_bits` is the bitwise OR of their tokens.
  KeyCodec select_codec(uint64_t token_bits) {
    const size_t old_width = codec_.get_token_width();
    const size_t new_width = get_byte_width(token_bits);
    if (new_width <= old_width) return codec_;
    std::array<uint8_t, sizeof(uint64_t)> record{};
    record[old_width] = new_width;
    for (uint32_t destination = 0; destination < destination_count_; ++destination) {
      append_record(destination, {record.data(), old_width + 1});
    }
    return codec_ = KeyCodec(new_width);
  }

  // Appends a record that is only a key.
  void append_key(uint32_t destination, auto key) {
    const KeyCodec codec = select_codec(key.get_token());
    commit(destination, codec.write_key(reserve(destination, codec.get_encoded_size(key)), key));
  }

 private:
  uint32_t destination_count_;
  KeyCodec codec_;
};

// The part of a record after its first key.
struct RecordTail {
  uint32_t producer;
  KeyCodec codec;
  const uint8_t* input;

  uint32_t read_varint() {
    if (*input < 0x80) [[likely]]
      return *input++;
    ByteReader reader({input, kVarintBytesMax});
    const uint64_t value = reader.read_varint();
    input += kVarintBytesMax - reader.get_remaining_size();
    return value;
  }
};

// Calls `visit(Key, RecordTail&)` for each record. It must advance the tail's `input` to the record's
// end.
template <class Key, class Visitor>
void read_key_records(TaskRuntime& runtime, uint32_t input_index, uint32_t destination,
                      const Visitor& visit) {
  RecordTail last_tail{0, KeyCodec()};
  runtime.read_chunks(input_index, destination, [&](uint32_t producer, ByteSpan block) {
    // The compiler keeps these copies in registers, although the visitor stores bytes.
    const Visitor visit_record = visit;
    RecordTail tail{producer, producer == last_tail.producer ? last_tail.codec : KeyCodec(), block.data()};
    const uint8_t* const end = block.data() + block.size();
    while (tail.input < end) {
      if (tail.codec.peek_token(tail.input) == 0) [[unlikely]] {
        tail.input += tail.codec.get_token_width();
        tail.codec = KeyCodec(*tail.input++);
        continue;
      }
      visit_record(tail.codec.read_key<Key>(tail.input), tail);
    }
    check_invariant(tail.input == end, "a block ends with a record");
    last_tail = tail;
  });
}

}  // namespace roundtrip
