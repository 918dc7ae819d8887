// In a time-ordered job, each key of kTargetChannel is followed by the rest of its transfer:
//
//   payload = size:varint sizes:u8 whole amount [nanoseconds:varint rest:varint] details
//
// `size` is twice the number of bytes after it, plus 1 if the time has a fraction. `sizes` has the byte
// counts of the time's whole part, in zigzag form, and of the amount; both are TrimmedValues. The time stays
// exact, because the job's tick is known only when all input has been read.
#pragma once

#include <optional>

#include "graph/time_scale.h"
#include "graph/transfers/transfer_stream.h"
#include "ingest/stages/tasks.pb.h"
#include "input/row_filter.h"

namespace roundtrip {

inline constexpr uint64_t kNanosecondFraction = kTimeFractionScale / 1'000'000'000;

struct TransferPayload {
  ExactTime time;
  double amount;
  ByteSpan details;
};

// Encodes the payloads of one read task, a batch at a time.
class PayloadEncoder {
 public:
  void encode_batch(const KeptTransfers& transfers);
  // Of the last batch.
  ByteSpan get_payload(size_t index) const {
    return {payloads_.data() + offsets_[index], payloads_.data() + offsets_[index + 1]};
  }
  // Of all batches.
  PayloadTotals get_totals() const;

 private:
  Buffer payloads_;
  Array<uint32_t> offsets_;
  uint64_t total_bytes_ = 0;
  ExactTime earliest_{INT64_MAX, 0};
  ExactTime latest_{INT64_MIN, 0};
  uint32_t fraction_digits_ = 0;
};

// The whole payload that starts at `input`.
inline ByteSpan get_encoded_payload(const uint8_t* input) {
  ByteReader reader({input, kVarintBytesMax});
  const uint64_t size = reader.read_varint() / 2;
  return {input, reader.read_bytes(0).data() + size};
}

// Advances `input`, which is padded, and into which the details point.
[[gnu::always_inline]] inline TransferPayload read_payload(const uint8_t*& input) {
  const ByteSpan bytes = get_encoded_payload(input);
  input += bytes.size();
  ByteReader reader(bytes);
  const bool has_fraction = reader.read_varint() % 2 != 0;
  const unsigned sizes = reader.read_value<uint8_t>();
  const uint8_t* fields = reader.read_bytes(sizes % 16 + sizes / 16).data();
  const uint64_t whole = TrimmedValue::read_value(fields, sizes % 16).bits;
  TransferPayload payload{{static_cast<int64_t>(whole >> 1 ^ -(whole & 1))},
                          TrimmedValue::read_value(fields, sizes / 16).to_amount()};
  if (has_fraction) {
    payload.time.fraction = reader.read_varint() * kNanosecondFraction;
    payload.time.fraction += reader.read_varint();
  }
  payload.details = reader.read_bytes(reader.get_remaining_size());
  return payload;
}

void add_payload_totals(PayloadTotals& sum, const PayloadTotals& part);
// Throws kInvalidInput if the times are too far apart for their precision.
TimeScale select_time_scale(const PayloadTotals& totals);

}  // namespace roundtrip
