#include "input/files/glob_pattern.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

namespace roundtrip {
namespace {

template <size_t kCount>
std::string draw_text(std::mt19937& random, const std::array<const char*, kCount>& elements) {
  std::string text;
  for (size_t count = random() % 5; count > 0; --count) text += elements[random() % kCount];
  return text;
}

TEST(GlobPatternTest, MatchesWholeCharacters) {
  for (const char* pattern : {"bank-?.csv", "bank-[aä].csv", "bank-[à-ö].csv", "bank-[!ö].csv",
                              "bank-[[:lower:]].csv", "*ä*", "bank-\\ä.csv"}) {
    EXPECT_TRUE(matches_glob(pattern, "bank-ä.csv")) << pattern;
  }
  for (const char* pattern : {"bank-??.csv", "bank-[!ä]*", "bank-[ö]*", "bank-[[:digit:]].csv", "*-?*?.csv"})
    EXPECT_FALSE(matches_glob(pattern, "bank-ä.csv")) << pattern;
  EXPECT_TRUE(matches_glob("a?b",
                           "a\xff"
                           "b"));
}

TEST(GlobPatternTest, AgreesWithFnmatchOnAscii) {
  constexpr std::array kPatternElements{"a",           "b",    "1",     "-",    "]",     "*",
                                        "?",           "[ab]", "[!a]",  "[^b]", "[a-c]", "[]a]",
                                        "[[:digit:]]", "[a-]", "[\\]]", "[[]",  "\\*",   "\\a"};
  constexpr std::array kNameElements{"a", "b", "c", "1", "-", "]", "[", "*"};
  std::mt19937 random(1);
  for (int index = 0; index < 200'000; ++index) {
    const std::string pattern = draw_text(random, kPatternElements);
    const std::string name = draw_text(random, kNameElements);
    ASSERT_EQ(matches_glob(pattern, name), fnmatch(pattern.c_str(), name.c_str(), 0) == 0)
        << pattern << " on " << name;
  }
  EXPECT_TRUE(matches_glob("a[b*", "a[bc"));
}

TEST(GlobPatternTest, EscapedNameMatchesOnlyItself) {
  for (const char* name : {"run[1]", "a*", "a?\\b", "[[]"}) {
    EXPECT_TRUE(matches_glob(escape_glob(name), name)) << name;
    EXPECT_EQ(try_unescape_glob(escape_glob(name)), name);
  }
  EXPECT_EQ(escape_glob("/a\\b/run[1]/"), "/a\\b/run[[]1]/");
  EXPECT_EQ(try_unescape_glob("run[[]*"), std::nullopt);
}

}  // namespace
}  // namespace roundtrip
