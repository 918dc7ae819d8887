#include "index/account_index.h"

#include <gmock/gmock.h>

#include "index/cycle_key.h"
#include "unit/index/indexed_results.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

class AccountIndexTest : public testing::TestWithParam<uint64_t> {
 protected:
  // The parameter is a task's memory. A small one takes many shards.
  const PipelineShape shape{2, 4, GetParam(), 64 << 20};
  IndexedResults results;
  const std::vector<BlobRef> index_blobs = results.build_index(shape);
  const AccountIndex index{results.blobs, index_blobs, results.segment_digest};
};

TEST_P(AccountIndexTest, HasTheCountsOfEveryAccount) {
  const auto expected = results.count_cycles_by_account();
  std::map<std::string, std::vector<uint64_t>> listed;
  uint64_t previous_hash = 0;
  uint64_t hash_first = 0;
  do {
    hash_first = 1 + index.visit_rows(hash_first, [&](const CountRow& row) {
      EXPECT_LE(std::exchange(previous_hash, row.account.compute_hash()), row.account.compute_hash());
      listed[row.account.to_string()].assign(row.counts.begin(),
                                             row.counts.begin() + IndexedResults::kMaxLength);
    });
  } while (hash_first != 0);
  EXPECT_TRUE(listed == expected);
  for (const auto& [id, counts] : expected)
    EXPECT_TRUE(std::ranges::equal(
        std::span<const uint64_t>(index.find_postings(id).counts).first(counts.size()), counts));
  EXPECT_EQ(sum_counts(index.find_postings("absent").counts), 0);
}

TEST_P(AccountIndexTest, AFirstPageOfAHubNeedsFewOfItsBlocks) {
  const AccountPostings postings = index.find_postings(results.accounts[2]);
  unsigned max_length = 0;
  const size_t block_count = index.select_blocks(postings, "", UINT64_MAX, max_length).size();
  EXPECT_GT(block_count, 100);
  // All cycles of length 2, and the first of length 3.
  const size_t page_block_count =
      index.select_blocks(postings, "", postings.counts[1] + 1, max_length).size();
  EXPECT_EQ(max_length, 3);
  EXPECT_LT(page_block_count,
            postings.lists[1].block_numbers.size() + postings.lists[2].block_numbers.size() / 2);
}

TEST_P(AccountIndexTest, AnExcerptHasTheShortCyclesOfItsBlock) {
  const auto read_cycles = [&](const IndexedBlock& block, unsigned max_length) {
    Buffer bytes(block.size);
    results.blobs.read_range(
        block.is_excerpt ? index.get_shard(block.blob_index) : results.segments[block.blob_index].blob,
        block.offset, bytes);
    BlockReader reader(bytes);
    std::multiset<std::string> keys;
    reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
      for (std::string key; length <= max_length && !indexes.empty(); indexes = indexes.subspan(length)) {
        append_cycle_key(key, reader.get_accounts(), indexes.first(length));
        keys.insert(std::exchange(key, {}));
      }
    });
    return keys;
  };
  size_t excerpt_count = 0;
  for (uint32_t number = 0; number < IndexedResults::kSegmentCount * IndexedResults::kBlocksPerSegment;
       ++number) {
    for (unsigned length = 1; length <= IndexedResults::kMaxLength; ++length) {
      const IndexedBlock& block = index.get_block(number, length);
      if (!block.is_excerpt) continue;
      ++excerpt_count;
      EXPECT_EQ(read_cycles(block, length), read_cycles(index.get_block(number), length));
      EXPECT_LT(block.size, index.get_block(number).size / 2);
    }
  }
  EXPECT_GT(excerpt_count, 10);
}

TEST_P(AccountIndexTest, RefusesOtherSegmentsAndAMissingShard) {
  EXPECT_THAT([&] { AccountIndex(results.blobs, index_blobs, results.segment_digest + 1); },
              throws_error(ErrorCode::kCorrupt, "other segments"));
  EXPECT_THAT(
      [&] {
        AccountIndex(results.blobs, {index_blobs.begin(), index_blobs.end() - 1}, results.segment_digest);
      },
      throws_error(ErrorCode::kCorrupt, "number of shards"));
}

INSTANTIATE_TEST_SUITE_P(TaskMemory, AccountIndexTest, testing::Values(8 << 10, 64 << 20));

TEST(CycleKeyTest, OrdersAsTheCyclesAndDecodes) {
  const IndexedResults results;
  std::string previous_key;
  for (const AccountNames& cycle : results.cycles) {
    AccountList accounts;
    std::vector<uint32_t> indexes;
    for (const std::string& id : cycle) {
      indexes.push_back(accounts.size());
      accounts.push_back(AccountView::parse_text(id));
    }
    std::string key;
    append_cycle_key(key, accounts, indexes);
    ASSERT_LT(previous_key, key);
    AccountList decoded;
    decode_cycle_key(key, decoded);
    ASSERT_TRUE(std::is_eq(compare_cycle(accounts, indexes, decoded)));
    previous_key = key;
  }
  AccountList accounts;
  previous_key.pop_back();
  EXPECT_THAT([&] { decode_cycle_key(previous_key, accounts); },
              throws_error(ErrorCode::kCorrupt, "truncated"));
}

TEST(AccountCountTableTest, KeepsAccountsWithEqualHashesApart) {
  AccountCountTable table(1);
  for (int round = 0; round < 2; ++round) {
    for (uint32_t value = 0; value < 3; ++value)
      EXPECT_EQ(
          table.find_or_add_account(AccountView::parse_text(std::array{"7", "a", "b"}[value]), /*hash=*/7),
          value);
  }
}

TEST(TopAccountsTest, KeepsTheFirstAccountsThatFitItsBytes) {
  TopAccounts top_accounts(1000, std::nullopt, /*bytes_max=*/20'000);
  for (uint64_t cycle_count = 1; cycle_count <= 500; ++cycle_count) {
    const std::string id = std::string(1000, 'a') + std::to_string(cycle_count);
    top_accounts.add_row({AccountView::parse_text(id), {cycle_count}});
  }
  const auto& entries = top_accounts.get_entries();
  EXPECT_TRUE(top_accounts.is_full());
  ASSERT_GE(entries.size(), 10);
  EXPECT_LT(entries.size(), 20);
  EXPECT_EQ(entries.begin()->cycle_count, 500);
  EXPECT_EQ(entries.rbegin()->cycle_count, 501 - entries.size());
}

}  // namespace
}  // namespace roundtrip
