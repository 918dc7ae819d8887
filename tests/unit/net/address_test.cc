#include "net/address.h"

#include <gtest/gtest.h>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

TEST(Address, ParsesAndFormats) {
  EXPECT_EQ(parse_address("node-7.example:7400"), (Address{"node-7.example", 7400}));
  EXPECT_EQ(parse_address("[::1]:65535"), (Address{"::1", 65535}));
  for (const char* text : {"10.0.0.1:1", "[fe80::2]:80", "a:0"})
    EXPECT_EQ(format_address(parse_address(text)), text);
}

TEST(Address, RejectsMalformedText) {
  for (const char* text :
       {"", "a", "a:", ":1", "a:65536", "a:-1", "a:1x", "::1:80", "[a]:1", "[:1", "a,b:1", "a b:1"}) {
    EXPECT_EQ(catch_error_code([&] { parse_address(text); }), ErrorCode::kInvalidInput) << text;
  }
}

TEST(Address, RecognizesLoopbackAndWildcardHosts) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.8.7", "::1"})
    EXPECT_TRUE(is_loopback_host(host)) << host;
  for (const char* host : {"0.0.0.0", "::", "128.0.0.1", "127.0.0.1.example", "localhost.example"}) {
    EXPECT_FALSE(is_loopback_host(host)) << host;
  }
  EXPECT_TRUE(is_wildcard_host("0.0.0.0") && is_wildcard_host("::"));
  EXPECT_FALSE(is_wildcard_host("::1"));
}

}  // namespace
}  // namespace roundtrip
