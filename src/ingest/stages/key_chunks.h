// Chunks whose records start with an AccountKey. The token width starts at one byte. In place of a record,
// the token 0 and one byte set the width for the rest of the chunk. If that byte is 0, four more set the
// section number instead.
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

  // The same for keys that the selected codec can write.
  template <class Key>
  void append_keys(uint32_t destination, std::span<const Key> keys) {
    constexpr size_t kKeysPerReservation = 16;
    const KeyCodec codec = codec_;
    for (size_t first = 0; first < keys.size(); first += kKeysPerReservation) {
      const auto part = keys.subspan(first, std::min(kKeysPerReservation, keys.size() - first));
      size_t size = 0;
      for (const Key key : part) size += codec.get_encoded_size(key);
      uint8_t* output = reserve(destination, size);
      for (const Key key : part) output = codec.write_key(output, key);
      commit(destination, output);
    }
  }

  // Sets RecordTail::section for the following records of `destination`.
  void start_section(uint32_t destination, uint32_t section) {
    const size_t zero_count = codec_.get_token_width() + 1;
    uint8_t* output = std::fill_n(reserve(destination, zero_count + sizeof(section)), zero_count, 0);
    store_unaligned(output, section);
    commit(destination, output + sizeof(section));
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
  uint32_t section;
};

// Calls `visit(Key, RecordTail&)` for each record. It must advance the tail's `input` to the record's
// end. Keys and tails are valid until the next call of `end_block`.
template <class Key, class Visitor>
void read_key_records(TaskRuntime& runtime, uint32_t input_index, uint32_t destination, const Visitor& visit,
                      const std::function<void()>& end_block = {}) {
  RecordTail last_tail{0, KeyCodec()};
  runtime.read_chunks(input_index, destination, [&](uint32_t producer, ByteSpan block) {
    // The compiler keeps these copies in registers, although the visitor stores bytes.
    const Visitor visit_record = visit;
    RecordTail tail = producer == last_tail.producer ? last_tail : RecordTail{producer, KeyCodec()};
    tail.input = block.data();
    const uint8_t* const end = block.data() + block.size();
    while (tail.input < end) {
      if (tail.codec.peek_token(tail.input) == 0) [[unlikely]] {
        tail.input += tail.codec.get_token_width();
        if (const size_t width = *tail.input++; width != 0) {
          tail.codec = KeyCodec(width);
        } else {
          tail.section = load_unaligned<uint32_t>(std::exchange(tail.input, tail.input + sizeof(uint32_t)));
        }
        continue;
      }
      visit_record(tail.codec.read_key<Key>(tail.input), tail);
    }
    check_invariant(tail.input == end, "a block ends with a record");
    last_tail = tail;
    if (end_block) end_block();
  });
}

}  // namespace roundtrip
