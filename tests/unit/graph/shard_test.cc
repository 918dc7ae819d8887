#include "graph/shard.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/adjacency.h"
#include "unit/support/error_code.h"
#include "unit/support/memory_blobs.h"

namespace roundtrip {
namespace {

// Several frames of both kinds, with empty rows, a row that spans frames, and sources up to 2^32 - 2.
class ShardTest : public testing::Test {
 protected:
  void SetUp() override {
    std::mt19937_64 random(1);
    ShardWriter writer(blobs, 0);
    for (uint32_t index = 0; index < 40000; ++index) {
      accounts.push_back(index < 20000 ? std::to_string(index * 7) : fmt::format("IBAN{}", index));
      writer.append_account(AccountView::parse_text(accounts.back()));
      rows.emplace_back(index == 100 ? 400000 : random() % 4);
      for (Vertex& source : rows.back()) {
        source = random() % (index < 30000 ? 70000 : kNoVertex);
        writer.append_in_edges({{make_in_edge_key(index, source)}});
      }
    }
    shard = writer.finish();
  }

  MemoryBlobs blobs;
  std::vector<std::string> accounts;
  std::vector<std::vector<Vertex>> rows;
  GraphShard shard;
};

TEST_F(ShardTest, ReadsBackAccountsAndEdges) {
  std::vector<std::string> scanned;
  scan_accounts(blobs, shard, [&](uint32_t first_index, const AccountList& run) {
    EXPECT_EQ(first_index, scanned.size());
    for (size_t i = 0; i < run.size(); ++i) scanned.push_back(run[i].to_string());
  });
  EXPECT_TRUE(scanned == accounts);
  const Adjacency in_edges = load_in_edges(blobs, shard);
  ASSERT_EQ(in_edges.get_row_count(), rows.size());
  for (uint32_t index = 0; index < rows.size(); ++index) {
    ASSERT_TRUE(std::ranges::equal(in_edges.get_row(index), rows[index])) << index;
  }
}

TEST_F(ShardTest, RejectsATruncatedBlob) {
  shard.mutable_in_edges()->set_size(shard.in_edges().size() - 1);
  EXPECT_EQ(catch_error_code([&] { load_in_edges(blobs, shard); }), ErrorCode::kCorrupt);
}

TEST_F(ShardTest, RejectsTheWrongKindOfBlob) {
  *shard.mutable_in_edges() = shard.accounts();
  EXPECT_EQ(catch_error_code([&] { load_in_edges(blobs, shard); }), ErrorCode::kCorrupt);
}

TEST_F(ShardTest, RejectsATargetWithoutAnAccount) {
  shard.set_account_count(50);
  EXPECT_EQ(catch_error_code([&] { load_in_edges(blobs, shard); }), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace roundtrip
