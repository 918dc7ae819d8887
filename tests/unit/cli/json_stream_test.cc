#include "cli/commands/json_stream.h"

#include <gtest/gtest.h>

#include "api/protocol/json.h"

namespace roundtrip {
namespace {

TEST(JsonElementWriterTest, ConvertsQuotedCsvThatIsSplitAnywhere) {
  const std::string csv = "account,rank\n007,1\n\"a,\"\"b\"\"\n\",2\n\"\"\"\",3\n";
  const Json expected = Json::parse(
      R"([{"account": "007", "rank": 1}, {"account": "a,\"b\"\n", "rank": 2}, {"account": "\"", "rank": 3}])");
  for (size_t split = 0; split <= csv.size(); ++split) {
    JsonElementWriter writer;
    std::string elements = writer.convert_csv(csv.substr(0, split));
    elements += writer.convert_csv(csv.substr(split));
    EXPECT_EQ(Json::parse('[' + elements + ']'), expected) << split;
  }
}

TEST(JsonElementWriterTest, SeparatesJsonLinesAcrossCalls) {
  JsonElementWriter writer;
  std::string elements;
  for (const char* lines : {"", "1\n2\n", "", "3\n"}) elements += writer.convert_json_lines(lines);
  EXPECT_EQ(Json::parse('[' + elements + ']'), Json({1, 2, 3}));
}

}  // namespace
}  // namespace roundtrip
