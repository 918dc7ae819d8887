#include "graph/transfers/transfer_details.h"

#include <gmock/gmock.h>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

std::string format_decimal(std::optional<Decimal> number) {
  std::string text;
  if (number) append_decimal_text(text, *number);
  return text;
}

TEST(DecimalTest, PlainFormIsReproduced) {
  for (const char* text : {"0", "7", "0.50", "13.00", "1767225600.123456789", "9223372036854775807"})
    EXPECT_EQ(format_decimal(try_parse_plain_decimal(text)), text);
  for (const char* text : {"", "007", "1.", ".5", "-1", "+1", "1e3", "1.2.3", "1,5", "9223372036854775808",
                           "18446744073709551617"})
    EXPECT_FALSE(try_parse_plain_decimal(text)) << text;
}

TEST(DecimalTest, OtherFormsAreExactOrRefused) {
  const std::vector<std::pair<const char*, const char*>> cases{{"-1.50", "-1.5"},
                                                               {"+007", "7"},
                                                               {".5", "0.5"},
                                                               {"1.7672256e+12", "1767225600000"},
                                                               {"25E-3", "0.025"},
                                                               {"0E-10", "0"},
                                                               {"1.5000000000000000000000000", "1.5"},
                                                               {"1e19", ""},
                                                               {"1e-19", ""},
                                                               {"nan", ""},
                                                               {".", ""},
                                                               {"--1", ""},
                                                               {"1e", ""}};
  for (const auto& [text, expected] : cases)
    EXPECT_EQ(format_decimal(try_parse_decimal(text)), expected) << text;
}

TEST(DecimalTest, ConvertsToAndFromExactTime) {
  EXPECT_EQ(to_exact_time({-125, 2}), (ExactTime{-2, kTimeFractionScale / 4 * 3}));
  for (const char* text : {"0", "-3", "-1.25", "0.000000000000000001", "1767225600.123456789"})
    EXPECT_EQ(format_decimal(to_decimal(to_exact_time(try_parse_decimal(text).value_or(Decimal{})))), text);
}

TEST(DecimalTest, ParsesDurations) {
  const auto expect_duration = [](const char* text, ExactTime length, bool has_unit) {
    EXPECT_THAT(try_parse_duration(text), testing::Optional(testing::FieldsAre(length, has_unit))) << text;
  };
  expect_duration("90s", {90}, true);
  expect_duration("30m", {1800}, true);
  expect_duration("1.5h", {5400}, true);
  expect_duration("5d", {432'000}, true);
  expect_duration("0.5", {0, kTimeFractionScale / 2}, false);
  for (const char* text : {"", "d", "-1s", "5 d", "5ms", "1w", "9e18d"})
    EXPECT_FALSE(try_parse_duration(text)) << text;
}

TEST(IsoTimeTest, UsualSpellingsAreReproduced) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"2026-01-01", "1767225600"},
      {"2026-01-01T00:01", "1767225660"},
      {"2026-01-01 00:00:01.500", "1767225601.5"},
      {"2026-01-01T00:00:00.000000001Z", "1767225600.000000001"},
      {"2026-01-01T05:45:00+05:45", "1767225600"},
      {"2025-12-31 16:00:00.25-08", "1767225600.25"},
      {"1969-12-31T23:59:59.75+00:00", "-0.25"},
      {"1678-01-01T00:00:00.000000001+23", "-9214642799.999999999"},
      {"2261-12-31T23:59:59.999999999-23", "9214729199.999999999"}};
  for (const auto& [text, seconds] : cases) {
    const IsoTime time = try_parse_usual_iso_time(text).value_or(IsoTime{});
    EXPECT_EQ(format_decimal(time.seconds), seconds) << text;
    std::string reproduced_text;
    append_iso_time(reproduced_text, time);
    EXPECT_EQ(reproduced_text, text);
  }
  for (const char* text :
       {"2026-02-29", "2026-1-1", "2026-01-01Z", "2026-01-01T24:00", "2026-01-01T00:00:00.",
        "2026-01-01T00:00-00:00", "2026-01-01T00:00+01:10", "2026-01-01T00:00:00.0000000001"})
    EXPECT_FALSE(try_parse_usual_iso_time(text)) << text;
}

Buffer encode_details(const TransferFields<std::string_view>& fields, const TransferTime& time) {
  Buffer bytes;
  append_transfer_details(bytes, fields, time, try_parse_plain_decimal(fields.amount));
  return bytes;
}

TEST(TransferDetailsTest, UuidTakesSeventeenBytes) {
  EXPECT_EQ(encode_details({.id = "01234567-89ab-cdef-0123-456789abcdef"}, {}).size(),
            encode_details({}, {}).size() + 17);
}

TEST(TransferDetailsTest, ReproducesEveryText) {
  const TransferTime time{{15, 1}, TimeKind::kOtherNumber};
  for (const char* id : {"", "0", "007", "9223372036854775807", "9223372036854775808", "TX,1",
                         "01234567-89ab-cdef-0123-456789abcdef", "FEDCBA98-7654-3210-FEDC-BA9876543210",
                         "01234567-89ab-CDEF-0123-456789abcdef", "01234567-89ab-cdef-0123-456789abcdeg",
                         "01234567-89ab-cdef-0123_456789abcdef"}) {
    for (const char* amount : {"", "0", "13.00", "0.12345678", "9223372036854775807", "-5", "1.234,50"}) {
      Buffer bytes = encode_details({id, "1.50", amount, "SEK"}, time);
      const size_t size = bytes.size();
      bytes.push_back(0xFF);
      ByteReader reader(bytes);
      EXPECT_EQ(read_transfer_details(reader).size(), size);
      TransferDetails details{"stale", "stale", "stale", "stale"};
      decode_transfer_details(bytes, to_exact_time(time.value), details);
      EXPECT_THAT(details, testing::FieldsAre(id, "1.50", amount, "SEK"));
      EXPECT_EQ(
          catch_error_code([&] { decode_transfer_details(ByteSpan(bytes).first(size - 1), {}, details); }),
          ErrorCode::kCorrupt);
    }
  }
}

TEST(TransferDetailsTest, UsualTransferTakesEightBytes) {
  EXPECT_EQ(encode_details({"200000000", "1767225600", "1234.56", ""}, {{1767225600, 0}}).size(), 8);
}

}  // namespace
}  // namespace roundtrip
