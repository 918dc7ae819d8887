// What a report shows of a transfer besides its accounts: the ID, time, amount and currency as the input
// spells them. The search never reads these, so they travel as opaque bytes.
//
//   details  = kinds:u8 id time amount currency       kinds has two bits for each, from the lowest
//   id       = nothing | varint | text | uuid         an integer without leading zeros is a varint
//   time     = nothing | text | IsoSpelling | text    the first two are numbers, the others calendar times
//   amount   = nothing | varint | text                the varint is units * 8 + fraction digits
//   currency = nothing | text                         the kinds are 0 and 2
//   uuid     = is_upper_case:u8 bytes:16              for the usual form, with hyphens and in one case
//   text     = size:varint bytes
//
// The value of the time is not included, because it is stored beside the details. The bytes delimit
// themselves, and depend only on the row's texts, so their lexicographic order can break ties alike in every
// run. A nine-digit ID, an integer time and an amount such as 1234.56 take eight or nine bytes. Witness
// blocks store this format.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "graph/transfers/time_text.h"

namespace roundtrip {

// A longer ID, time, amount or currency makes a bad row.
inline constexpr size_t kTransferFieldBytesMax = 1024;
inline constexpr size_t kTransferDetailsBytesMax = 1 + 4 * (2 + kTransferFieldBytesMax);

enum class TimeKind : uint8_t {
  kShortestNumber,  // append_decimal_text of the normalized value reproduces the text
  kOtherNumber,
  kUsualIsoTime,  // append_iso_time reproduces the text
  kOtherCalendarTime,
};

struct TransferTime {
  Decimal value;  // normalized
  TimeKind kind = TimeKind::kShortestNumber;
  IsoSpelling spelling = {};  // only for kUsualIsoTime

  bool is_calendar_time() const { return kind >= TimeKind::kUsualIsoTime; }
};

template <class Text>
struct TransferFields {
  Text id;
  Text time;
  Text amount;
  Text currency;
};
using TransferDetails = TransferFields<std::string>;

// `time` is the parsed `fields.time`, and `plain_amount` is try_parse_plain_decimal(fields.amount). No field
// is longer than kTransferFieldBytesMax.
void append_transfer_details(Buffer& buffer, const TransferFields<std::string_view>& fields,
                             const TransferTime& time, const std::optional<Decimal>& plain_amount);

// The following functions throw kCorrupt.

// Returns the bytes of the details that `reader` is at, and advances it.
ByteSpan read_transfer_details(ByteReader& reader);

// Replaces `details`. `time` is that of the transfer.
void decode_transfer_details(ByteSpan bytes, ExactTime time, TransferDetails& details);

// Whether the time of the transfer is a calendar time, and not a number.
bool has_calendar_time(ByteSpan details);
// Whether it is a TimeKind::kUsualIsoTime, which no time in a --time-format is.
bool has_usual_iso_time(ByteSpan details);

}  // namespace roundtrip
