#include "input/text/plain_rows.h"

#include <gmock/gmock.h>

#include <random>

#include "base/bytes.h"
#include "input/text/text_rows.h"
#include "unit/support/instruction_sets.h"

namespace roundtrip {
namespace {

class PlainRowsTest : public testing::Test {
 protected:
  bool try_split(std::string_view text, size_t column_count = 2) {
    buffer_ = Buffer(as_bytes(text));
    std::fill_n(buffer_.end(), kArrayPaddingBytes, ',');
    return rows.try_split_text(as_text(buffer_), ',', column_count);
  }

  PlainRows rows;

 private:
  Buffer buffer_;
};

TEST_F(PlainRowsTest, DeclinesTextThatNeedsTheFullParser) {
  using namespace std::string_view_literals;
  for (const std::string_view text : {"\"1\",2\n"sv, "1,2\r3,4\n"sv, "1,\0002\n"sv, "1,2\n\n"sv,
                                      "1,2,3\n4\n"sv, "1\n2,3,4\n"sv, "1,2\n# a,b\n"sv, "% a,b\n"sv}) {
    EXPECT_FALSE(try_split(text)) << text;
  }
}

TEST_F(PlainRowsTest, AgreesWithTheFullParserOnRandomText) {
  run_with_each_instruction_set([&] {
    std::mt19937 random(1);
    for (size_t column_count = 2; column_count < 40; ++column_count) {
      std::string text;
      for (size_t field = 1; field <= 50 * column_count; ++field) {
        for (size_t size = random() % (1 + 100 / column_count); size > 0; --size)
          text += "01 a'\\\t"[random() % 7];
        text += field % column_count != 0 ? "," : random() % 2 == 0 ? "\n" : "\r\n";
      }
      ASSERT_TRUE(try_split(text, column_count));
      ASSERT_EQ(rows.get_row_count(), 50);
      for (size_t row = 0, offset = 0; row < rows.get_row_count(); ++row) {
        const TextRow expected =
            try_parse_row(std::string_view(text).substr(offset), {.delimiter = ','}).value_or(TextRow());
        offset += expected.size;
        for (size_t column = 0; column < column_count; ++column)
          ASSERT_EQ(rows.get_field(row, column), expected.fields.at(column));
      }
    }
  });
}

TEST_F(PlainRowsTest, ParsesOnlyCanonicalIntegers) {
  Array<int64_t> values;
  ASSERT_TRUE(try_split("a,0\r\nb,9999999999999999\nc,1234567890123\r\nd,70\ne,8\n"));
  ASSERT_TRUE(rows.try_parse_integers(1, values));
  EXPECT_THAT(values, testing::ElementsAre(0, 9999999999999999, 1234567890123, 70, 8));
  for (const char* field : {"", "07", "-1", "1 ", "1:", "/", "1.0", "\xB1", "12345678901234567"}) {
    ASSERT_TRUE(try_split(fmt::format("a,1\nb,{}\nc,2\n", field)));
    EXPECT_FALSE(rows.try_parse_integers(1, values)) << field;
  }
}

}  // namespace
}  // namespace roundtrip
