#include "api/protocol/url.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace roundtrip {
namespace {

TEST(UrlTest, EveryByteSurvivesFormattingAndParsing) {
  std::string text;
  for (int byte = 0; byte < 256; ++byte) text += static_cast<char>(byte);
  const RequestTarget target = {{"v1", text}, {{"account", text}, {"account", ""}}};
  const RequestTarget parsed = parse_request_target(format_request_target(target));
  EXPECT_EQ(parsed.path_segments, target.path_segments);
  EXPECT_EQ(parsed.parameters, target.parameters);
}

TEST(UrlTest, PlusIsASpaceOnlyInTheQuery) {
  const RequestTarget target = parse_request_target("/a+b?name=c+d=e");
  EXPECT_EQ(target.path_segments, std::vector<std::string>{"a+b"});
  EXPECT_EQ(target.require_text("name"), "c d=e");
}

TEST(UrlTest, RefusesMalformedEscapes) {
  for (const char* text : {"/%", "/%4", "/%4g", "/?a=%-1"})
    EXPECT_THROW(parse_request_target(text), Error) << text;
}

TEST(UrlTest, RefusesValuesOutOfRangeOrRepeated) {
  const RequestTarget target = parse_request_target("/?a=5&b=-1&c=5x&d=nan&e=yes&f=1&f=2");
  EXPECT_EQ(target.get_integer("a", 9, 5, 5), 5);
  EXPECT_EQ(target.get_integer("absent", 9), 9);
  EXPECT_THROW(target.get_integer("a", 0, 0, 4), Error);
  EXPECT_THROW(target.get_integer("b", 0), Error);
  EXPECT_THROW(target.get_integer("c", 0), Error);
  EXPECT_THROW(target.get_number("d", 60), Error);
  EXPECT_THROW(target.get_flag("e"), Error);
  EXPECT_THROW(target.find_text("f"), Error);
  EXPECT_THROW(target.require_text("absent"), Error);
}

}  // namespace
}  // namespace roundtrip
