#include "graph/transfers/transfer_details.h"

#include <algorithm>
#include <array>

#include "graph/account.h"

namespace roundtrip {
namespace {

enum FieldKind : uint8_t { kEmptyField, kVarintField, kTextField, kUuidField };
enum KindShift : uint8_t { kIdShift = 0, kTimeShift = 2, kAmountShift = 4, kCurrencyShift = 6 };
constexpr unsigned kAmountScaleCount = 8;

uint8_t* write_text(uint8_t* target, std::string_view text) {
  return std::ranges::copy(as_bytes(text), write_varint(target, text.size())).out;
}

constexpr size_t kUuidTextSize = 36;
constexpr std::array<uint8_t, 4> kHyphenOffsets = {8, 13, 18, 23};
// Of the two digits of each byte.
constexpr std::array<uint8_t, 16> kUuidByteOffsets = {0,  2,  4,  6,  9,  11, 14, 16,
                                                      19, 21, 24, 26, 28, 30, 32, 34};
constexpr size_t kUuidFieldBytes = 1 + kUuidByteOffsets.size();
// In lower and in upper case.
constexpr std::array<std::string_view, 2> kHexDigits = {"0123456789abcdef", "0123456789ABCDEF"};

// By character: its value, and from kCaseShift on a bit for each case in which it is no digit.
constexpr int kCaseShift = 4;
constexpr auto kHexValues = [] {
  std::array<uint8_t, 256> values{};
  values.fill(3 << kCaseShift);
  for (size_t letter_case = 0; letter_case < kHexDigits.size(); ++letter_case) {
    for (size_t digit = 0; digit < kHexDigits[letter_case].size(); ++digit) {
      uint8_t& value = values[kHexDigits[letter_case][digit]];
      value = (value & ~(1 << (kCaseShift + letter_case))) | digit;
    }
  }
  return values;
}();

// Overwrites kUuidFieldBytes also if it returns false.
bool try_write_uuid(uint8_t*& target, ByteSpan text) {
  if (text.size() != kUuidTextSize ||
      !std::ranges::all_of(kHyphenOffsets, [text](size_t offset) { return text[offset] == '-'; }))
    return false;
  unsigned value_bits = 0;
  for (uint8_t* output = target + 1; const size_t offset : kUuidByteOffsets) {
    const unsigned high = kHexValues[text[offset]];
    const unsigned low = kHexValues[text[offset + 1]];
    *output++ = high << 4 | low % 16;
    value_bits |= high | low;
  }
  if (value_bits >> kCaseShift == 3) return false;
  *target = value_bits >> kCaseShift & 1;
  target += kUuidFieldBytes;
  return true;
}

std::string format_uuid(ByteSpan field) {
  std::string text(kUuidTextSize, '-');
  const std::string_view digits = kHexDigits[field[0] % 2];
  for (const uint8_t* input = &field[1]; const size_t offset : kUuidByteOffsets) {
    text[offset] = digits[*input / 16];
    text[offset + 1] = digits[*input++ % 16];
  }
  return text;
}

[[gnu::always_inline]] inline FieldKind write_field(uint8_t*& target, std::string_view text,
                                                    std::optional<uint64_t> number) {
  if (text.empty()) return kEmptyField;
  target = number ? write_varint(target, *number) : write_text(target, text);
  return number ? kVarintField : kTextField;
}

// A field has a `number` or a `text`, or neither.
struct EncodedField {
  std::optional<uint64_t> number;
  std::string_view text;
};

EncodedField read_field(ByteReader& reader, unsigned kind) {
  if (kind == kEmptyField) return {};
  const uint64_t number = reader.read_varint();
  if (kind == kVarintField) return {number, {}};
  return {std::nullopt, as_text(reader.read_bytes(number))};
}

struct EncodedDetails : TransferFields<EncodedField> {
  ByteSpan uuid;  // replaces `id` unless it is empty
  std::optional<IsoSpelling> spelling;
};

EncodedDetails read_fields(ByteReader& reader) {
  const auto kinds = reader.read_value<uint8_t>();
  EncodedDetails details;
  if (const unsigned id_kind = kinds >> kIdShift & 3; id_kind == kUuidField) {
    details.uuid = reader.read_bytes(kUuidFieldBytes);
  } else {
    details.id = read_field(reader, id_kind);
  }
  const auto time_kind = static_cast<TimeKind>(kinds >> kTimeShift & 3);
  if (time_kind == TimeKind::kUsualIsoTime) {
    details.spelling = reader.read_value<IsoSpelling>();
  } else if (time_kind != TimeKind::kShortestNumber) {
    details.time = read_field(reader, kTextField);
  }
  details.amount = read_field(reader, kinds >> kAmountShift & 3);
  details.currency = read_field(reader, kinds >> kCurrencyShift & 3);
  return details;
}

}  // namespace

void append_transfer_details(Buffer& buffer, const TransferFields<std::string_view>& fields,
                             const TransferTime& time, const std::optional<Decimal>& plain_amount) {
  uint8_t* const kinds = buffer.extend(1 + 4 * kVarintBytesMax + fields.id.size() + fields.time.size() +
                                       fields.amount.size() + fields.currency.size());
  uint8_t* target = kinds + 1;
  std::optional<uint64_t> id_number;
  if (const AccountView id = AccountView::parse_text(fields.id); !fields.id.empty() && id.is_integer())
    id_number = id.get_integer();
  const FieldKind id_kind =
      try_write_uuid(target, as_bytes(fields.id)) ? kUuidField : write_field(target, fields.id, id_number);
  if (time.kind == TimeKind::kUsualIsoTime) {
    store_unaligned(target, time.spelling);
    target += sizeof(IsoSpelling);
  } else if (time.kind != TimeKind::kShortestNumber) {
    target = write_text(target, fields.time);
  }
  std::optional<uint64_t> amount_number;
  if (plain_amount && plain_amount->fraction_digits < kAmountScaleCount &&
      plain_amount->units < int64_t{1} << 61)
    amount_number =
        static_cast<uint64_t>(plain_amount->units) * kAmountScaleCount + plain_amount->fraction_digits;
  const FieldKind amount_kind = write_field(target, fields.amount, amount_number);
  const FieldKind currency_kind = write_field(target, fields.currency, std::nullopt);
  *kinds = id_kind << kIdShift | static_cast<unsigned>(time.kind) << kTimeShift |
           amount_kind << kAmountShift | currency_kind << kCurrencyShift;
  buffer.resize(target - buffer.data());
}

ByteSpan read_transfer_details(ByteReader& reader) {
  ByteReader end = reader;
  read_fields(end);
  return reader.read_bytes(reader.get_remaining_size() - end.get_remaining_size());
}

void decode_transfer_details(ByteSpan bytes, ExactTime time, TransferDetails& details) {
  ByteReader reader(bytes);
  const EncodedDetails fields = read_fields(reader);
  details.id = fields.id.text;
  if (!fields.uuid.empty()) details.id = format_uuid(fields.uuid);
  if (fields.id.number) append_decimal_text(details.id, {static_cast<int64_t>(*fields.id.number), 0});
  details.time = fields.time.text;
  if (fields.spelling) {
    append_iso_time(details.time, {to_decimal(time), *fields.spelling});
  } else if (details.time.empty()) {
    append_decimal_text(details.time, to_decimal(time));
  }
  details.amount = fields.amount.text;
  if (const auto number = fields.amount.number) {
    append_decimal_text(details.amount, {static_cast<int64_t>(*number / kAmountScaleCount),
                                         static_cast<uint8_t>(*number % kAmountScaleCount)});
  }
  details.currency = fields.currency.text;
}

bool has_calendar_time(ByteSpan details) {
  const auto kinds = ByteReader(details).read_value<uint8_t>();
  return TransferTime{.kind = static_cast<TimeKind>(kinds >> kTimeShift & 3)}.is_calendar_time();
}

bool has_usual_iso_time(ByteSpan details) {
  const auto kinds = ByteReader(details).read_value<uint8_t>();
  return static_cast<TimeKind>(kinds >> kTimeShift & 3) == TimeKind::kUsualIsoTime;
}

}  // namespace roundtrip
