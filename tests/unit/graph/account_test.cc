#include "graph/account.h"

#include <gtest/gtest.h>

#include "graph/vertex_index.h"

namespace roundtrip {
namespace {

// In shortlex order.
const std::vector<std::string> kAccounts = {"0",
                                            "7",
                                            "9",
                                            "a",
                                            "-1",
                                            "07",
                                            "10",
                                            "1e3",
                                            "123456789012",
                                            "12345678901:",
                                            "9223372036854775807",
                                            "9223372036854775808",
                                            "18446744073709551616"};

TEST(AccountTest, KeepsTextAndOrdersShortlex) {
  for (size_t i = 0; i < kAccounts.size(); ++i) {
    EXPECT_EQ(AccountView::parse_text(kAccounts[i]).to_string(), kAccounts[i]);
    for (size_t j = 0; j < kAccounts.size(); ++j) {
      EXPECT_EQ(AccountView::parse_text(kAccounts[i]) <=> AccountView::parse_text(kAccounts[j]), i <=> j);
      EXPECT_EQ(AccountView::parse_text(kAccounts[i]) == AccountView::parse_text(kAccounts[j]), i == j);
    }
  }
}

TEST(AccountTest, ListsSurviveEncoding) {
  for (const std::vector<std::string>& texts : {kAccounts,
                                                {},
                                                {"5"},
                                                {"0", "9223372036854775807"},
                                                {"100000000001", "649755813887", "100000000000"}}) {
    AccountList list;
    for (const std::string& text : texts) list.push_back(AccountView::parse_text(text));
    Buffer buffer;
    list.append_encoded(buffer);
    ByteReader reader(buffer);
    const AccountList decoded = AccountList::read_encoded(reader);
    EXPECT_TRUE(reader.is_at_end());
    ASSERT_EQ(decoded.size(), texts.size());
    for (size_t i = 0; i < texts.size(); ++i) EXPECT_EQ(decoded[i].to_string(), texts[i]);
  }
}

TEST(VertexTest, HandlesVerticesAboveTwoToTheThirtyOne) {
  const VertexCodec codec(uint64_t{kNoVertex});
  Buffer buffer(codec.get_width());
  VertexIndex index;
  for (const bool is_repeat : {false, true}) {
    for (uint32_t i = 0; i < 1000; ++i) {
      const Vertex vertex = kNoVertex - 1 - i * 1'000'003;
      codec.store_vertex(buffer.data(), vertex);
      EXPECT_EQ(codec.load_vertex(buffer.data()), vertex);
      EXPECT_EQ(index.find_or_insert(vertex, is_repeat ? 5000 : i), i);
    }
  }
}

}  // namespace
}  // namespace roundtrip
