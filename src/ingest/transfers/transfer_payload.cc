#include "ingest/transfers/transfer_payload.h"

#include "graph/transfers/decimal.h"
#include "graph/transfers/transfer_stream.h"

namespace roundtrip {
namespace {

// The sizes, two TrimmedValues and two varints.
constexpr size_t kFieldBytesMax = 1 + 2 * sizeof(uint64_t) + 2 * kVarintBytesMax;

size_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

ExactTime from_record(const ExactTimeRecord& record) { return {record.whole(), record.fraction()}; }

void store_time(ExactTime time, ExactTimeRecord& record) {
  record.set_whole(time.whole);
  record.set_fraction(time.fraction);
}

}  // namespace

void PayloadEncoder::encode_batch(const KeptTransfers& transfers) {
  const size_t count = transfers.times.size();
  payloads_.resize(count * (kVarintBytesMax + kFieldBytesMax) + transfers.details.size());
  offsets_.assign(count + 1, 0);
  uint8_t* output = payloads_.data();
  for (size_t index = 0; index < count; ++index) {
    const ExactTime time = transfers.times[index];
    earliest_ = std::min(earliest_, time);
    latest_ = std::max(latest_, time);
    const auto whole = TrimmedValue::from_integer(static_cast<uint64_t>(time.whole) << 1 ^ time.whole >> 63);
    const auto amount = TrimmedValue::from_amount(transfers.amounts[index]);
    const uint64_t nanoseconds = time.fraction / kNanosecondFraction;
    const uint64_t rest = time.fraction % kNanosecondFraction;
    const bool has_fraction = time.fraction != 0;
    const size_t fraction_bytes = has_fraction ? get_varint_size(nanoseconds) + get_varint_size(rest) : 0;
    const ByteSpan details = transfers.get_details(index);
    output = write_varint(output, 2 * (1 + whole.size + amount.size + fraction_bytes + details.size()) +
                                      (has_fraction ? 1 : 0));
    *output = whole.size | amount.size << 4;
    output = amount.write_value(whole.write_value(output + 1));
    if (has_fraction) {
      if (time.fraction % kPowersOfTen[kTimeFractionDigits - fraction_digits_] != 0)
        fraction_digits_ = count_fraction_digits(time.fraction);
      output = write_varint(write_varint(output, nanoseconds), rest);
    }
    output = copy_padded_bytes(details, output);
    offsets_[index + 1] = output - payloads_.data();
  }
  total_bytes_ += offsets_.back();
}

PayloadTotals PayloadEncoder::get_totals() const {
  PayloadTotals totals;
  totals.set_bytes(total_bytes_);
  store_time(earliest_, *totals.mutable_earliest());
  store_time(latest_, *totals.mutable_latest());
  totals.set_fraction_digits(fraction_digits_);
  return totals;
}

void add_payload_totals(PayloadTotals& sum, const PayloadTotals& part) {
  if (part.bytes() == 0) return;
  if (sum.bytes() == 0 || from_record(part.earliest()) < from_record(sum.earliest()))
    *sum.mutable_earliest() = part.earliest();
  if (sum.bytes() == 0 || from_record(part.latest()) > from_record(sum.latest()))
    *sum.mutable_latest() = part.latest();
  sum.set_bytes(sum.bytes() + part.bytes());
  sum.set_fraction_digits(std::max(sum.fraction_digits(), part.fraction_digits()));
}

TimeScale select_time_scale(const PayloadTotals& totals) {
  return make_time_scale(from_record(totals.earliest()), from_record(totals.latest()),
                         totals.fraction_digits());
}

}  // namespace roundtrip
