// The encoding of transfers in shards, in chunks and in spill files.
//
//   record = header:u16 account neighbor time amount [size:varint attachment]
//   header = from the lowest bit: the byte counts of the four fields (3, 2, 4 and 4 bits; that of the
//            neighbor minus 1), the flags (2 bits), and whether there is an attachment
//
// The first three fields are XORed with those of the previous record, and lose their leading zero bytes. A
// sorted stream therefore takes almost no space for its accounts, and decoding has no branch per byte.
#pragma once

#include <cmath>

#include "base/bytes.h"
#include "base/padded_copy.h"
#include "graph/transfers/transfer_rule.h"
#include "graph/vertex.h"

namespace roundtrip {

// A transfer as one of its two accounts sees it.
struct TransferRecord {
  static constexpr uint8_t kAllFlags = 3;

  uint32_t account = 0;  // a local index in a shard, or a row in a piece
  Vertex neighbor = 0;
  Transfer transfer = {};
  uint8_t flags = 0;
  ByteSpan attachment;  // opaque, smaller than 64 KiB and padded like an Array; not owned
};

// In TransferRecord::flags, unless pruning has disproved it: in a qualifying cycle, the transfer can have a
// successor (kForward) or a predecessor (kBackward).
inline uint8_t get_chained_flag(Direction direction) { return 1 << direction; }

// An integer without its leading zero bytes. Loads and stores touch eight bytes.
struct TrimmedValue {
  static TrimmedValue from_integer(uint64_t value) {
    return {value, static_cast<unsigned>(std::bit_width(value) + 7) / 8};
  }
  // A whole number of hundredths takes fewer than eight bytes, and any other amount takes its eight.
  static TrimmedValue from_amount(double amount) {
    const double hundredths = std::nearbyint(amount * 100);
    if (hundredths >= 0 && hundredths < 1e15 && hundredths / 100 == amount)
      return from_integer(static_cast<int64_t>(hundredths));
    return {std::bit_cast<uint64_t>(amount), sizeof(double)};
  }
  // Advances `input`. `size` is at most 8.
  static TrimmedValue read_value(const uint8_t*& input, unsigned size) {
    const uint64_t mask = (uint64_t{1} << 4 * size << 4 * size) - 1;
    return {load_unaligned<uint64_t>(std::exchange(input, input + size)) & mask, size};
  }

  uint8_t* write_value(uint8_t* output) const {
    store_unaligned(output, bits);
    return output + size;
  }
  double to_amount() const {
    return size == sizeof(double) ? std::bit_cast<double>(bits)
                                  : static_cast<double>(static_cast<int64_t>(bits)) / 100;
  }

  uint64_t bits;
  unsigned size;
};

// The state of one stream, either for writing or for reading. The memory must be padded like an Array.
class TransferCodec {
 public:
  static size_t get_encoded_bytes_max(const TransferRecord& record) {
    return kFixedBytesMax + record.attachment.size();
  }

  // Returns the end of the record.
  [[gnu::always_inline]] uint8_t* write_record(uint8_t* output, const TransferRecord& record) {
    const auto account = TrimmedValue::from_integer(record.account ^ std::exchange(account_, record.account));
    auto neighbor = TrimmedValue::from_integer(record.neighbor ^ std::exchange(neighbor_, record.neighbor));
    neighbor.size = std::max(neighbor.size, 1U);
    const auto time =
        TrimmedValue::from_integer(record.transfer.time ^ std::exchange(time_, record.transfer.time));
    const auto amount = TrimmedValue::from_amount(record.transfer.amount);
    const ByteSpan attachment = record.attachment;
    store_unaligned<uint16_t>(output, account.size | (neighbor.size - 1) << 3 | time.size << 5 |
                                          amount.size << 9 | record.flags << 13 |
                                          (attachment.empty() ? 0 : kAttachmentBit));
    output += sizeof(uint16_t);
    for (const TrimmedValue field : {account, neighbor, time, amount}) output = field.write_value(output);
    return attachment.empty() ? output
                              : copy_padded_bytes(attachment, write_varint(output, attachment.size()));
  }
  void append_record(Buffer& buffer, const TransferRecord& record) {
    const uint8_t* end = write_record(buffer.extend(get_encoded_bytes_max(record)), record);
    buffer.resize(end - buffer.data());
  }

  // The attachment points into the bytes of `reader`. Throws kCorrupt.
  [[gnu::always_inline]] TransferRecord read_record(ByteReader& reader) {
    const unsigned header = reader.read_value<uint16_t>();
    const unsigned account_size = header & 7;
    const unsigned neighbor_size = (header >> 3 & 3) + 1;
    const unsigned time_size = header >> 5 & 15;
    const unsigned amount_size = header >> 9 & 15;
    if (account_size > sizeof(uint32_t) || std::max(time_size, amount_size) > sizeof(uint64_t)) [[unlikely]]
      throw Error(ErrorCode::kCorrupt, "a transfer has the invalid header {:#x}", header);
    const uint8_t* input = reader.read_bytes(account_size + neighbor_size + time_size + amount_size).data();
    account_ ^= TrimmedValue::read_value(input, account_size).bits;
    neighbor_ ^= TrimmedValue::read_value(input, neighbor_size).bits;
    time_ ^= static_cast<int64_t>(TrimmedValue::read_value(input, time_size).bits);
    return {account_,
            neighbor_,
            {time_, TrimmedValue::read_value(input, amount_size).to_amount()},
            static_cast<uint8_t>(header >> 13 & TransferRecord::kAllFlags),
            (header & kAttachmentBit) != 0 ? reader.read_bytes(reader.read_varint()) : ByteSpan()};
  }

 private:
  static constexpr size_t kFixedBytesMax = 2 + 4 + 4 + 8 + 8 + 3;
  static constexpr unsigned kAttachmentBit = 1 << 15;

  uint32_t account_ = 0;
  Vertex neighbor_ = 0;
  int64_t time_ = 0;
};

}  // namespace roundtrip
