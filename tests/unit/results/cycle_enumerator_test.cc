// Compares counting and listing with a direct enumeration, on random blocks of every path encoding.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "graph/digest.h"
#include "results/accounts/account_digests.h"
#include "results/block_stream.h"
#include "results/segment_reader.h"
#include "unit/results/random_block.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/instruction_sets.h"

namespace roundtrip {
namespace {

TEST(AccountDigestsTest, EqualTheScalarDigestsForEveryDigitCount) {
  std::mt19937_64 random(1);
  std::vector<AccountList> lists;
  for (uint64_t power = 1; power <= 1'000'000'000'000'000'000; power *= 10) {
    AccountList& accounts = lists.emplace_back();
    for (int i = 0; i < 300; ++i) accounts.push_back(AccountView::from_integer(random() % power));
    for (const uint64_t value : {power - 1, power, power + 1})
      accounts.push_back(AccountView::from_integer(value));
  }
  for (const char* id : {"007", "9223372036854775807", "9223372036854775808", "0", "DE89"}) {
    lists.back().push_back(AccountView::parse_text(id));
  }
  lists.emplace_back().push_back(AccountView::parse_text("text"));
  for (size_t length = 1; length < 40; ++length)
    lists.back().push_back(AccountView::parse_text(std::string(1 + random() % length, 'a' + length % 26)));
  run_with_each_instruction_set([&] {
    for (const AccountList& accounts : lists) {
      const Array<uint64_t> digests = digest_accounts(accounts);
      ASSERT_EQ(digests.size(), accounts.size());
      for (size_t i = 0; i < accounts.size(); ++i) {
        ASSERT_EQ(digests[i], digest_account(accounts[i])) << accounts[i].to_string();
      }
    }
  });
}

std::multiset<Cycle> list_block_cycles(BlockReader&& reader) {
  const AccountList& accounts = reader.get_accounts();
  std::multiset<Cycle> cycles;
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    for (; !indexes.empty(); indexes = indexes.subspan(length)) {
      Cycle cycle;
      for (const uint32_t index : indexes.first(length)) cycle.push_back(accounts[index].to_string());
      cycles.insert(cycle);
    }
  });
  return cycles;
}

class RandomBlockTest : public testing::TestWithParam<BlockShape> {};

TEST_P(RandomBlockTest, CountsAndDigestsTheSimpleCycles) {
  const RandomBlock block(GetParam());
  ASSERT_EQ(block.expected_totals.count_by_length_size(), GetParam().head_depth + GetParam().tail_depth + 2);
  EXPECT_EQ(block.written_totals.ShortDebugString(), block.expected_totals.ShortDebugString());
  run_with_each_instruction_set([&] {
    EXPECT_EQ(BlockReader(block.bytes).compute_totals().ShortDebugString(),
              block.expected_totals.ShortDebugString());
  });
}

TEST_P(RandomBlockTest, ListsTheSimpleCyclesInCanonicalRotation) {
  const RandomBlock block(GetParam());
  EXPECT_TRUE(list_block_cycles(BlockReader(block.bytes)) == block.expected_cycles);
  for (const std::string& id : *std::ranges::max_element(block.expected_cycles, {}, &Cycle::size)) {
    std::multiset<Cycle> expected;
    std::ranges::copy_if(block.expected_cycles, std::inserter(expected, expected.end()),
                         [&](const Cycle& cycle) { return std::ranges::count(cycle, id) > 0; });
    EXPECT_TRUE(list_block_cycles(BlockReader(block.bytes, select_account_cycles(id))) == expected) << id;
  }
}

TEST_P(RandomBlockTest, SelectsTheCyclesOfSeveralAccountsByLength) {
  const RandomBlock block(GetParam());
  const auto is_selected = [](const std::string& id) { return id.back() == '3'; };
  CycleSelection selection{[&](const AccountList& accounts, std::span<uint8_t> is_marked) {
    for (size_t index = 0; index < accounts.size(); ++index)
      is_marked[index] = is_selected(accounts[index].to_string());
  }};
  for (unsigned length = 1; length <= GetParam().head_depth + GetParam().tail_depth + 2; ++length) {
    selection.min_length = length;
    selection.max_length = length + 1;
    std::multiset<Cycle> expected;
    std::ranges::copy_if(block.expected_cycles, std::inserter(expected, expected.end()),
                         [&](const Cycle& cycle) {
                           return (cycle.size() == length || cycle.size() == length + 1) &&
                                  std::ranges::any_of(cycle, is_selected);
                         });
    EXPECT_TRUE(list_block_cycles(BlockReader(block.bytes, selection)) == expected) << length;
  }
  EXPECT_TRUE(list_block_cycles(BlockReader(block.bytes, select_account_cycles("absent"))).empty());
}

// The selection skips long stretches of each column, whose lists have one to three entries.
TEST(CycleSelectionTest, KeepsAFewPairingsOfALargeBlock) {
  std::mt19937 random(1);
  SegmentBuilder builder;
  size_t account_count = 0;
  for (size_t start_count = 1; start_count <= 200; ++start_count) {
    std::vector<AccountNames> layers;
    for (size_t length = 2 + random() % 4; layers.size() < length; account_count += layers.back().size())
      layers.push_back(make_numbered_names(account_count, layers.empty() ? 1 : 1 + random() % 3));
    start_count < 200 ? builder.add_start(layers) : builder.add_block(layers);
  }
  std::map<std::string, std::multiset<Cycle>> cycles_by_account;
  for (const Cycle& cycle : list_block_cycles(BlockReader(builder.get_bytes()))) {
    for (const std::string& id : cycle) cycles_by_account[id].insert(cycle);
  }
  ASSERT_EQ(cycles_by_account.size(), account_count);
  for (const auto& [id, expected] : cycles_by_account)
    ASSERT_EQ(list_block_cycles(BlockReader(builder.get_bytes(), select_account_cycles(id))), expected) << id;
}

INSTANTIATE_TEST_SUITE_P(Shapes, RandomBlockTest, testing::ValuesIn(list_block_shapes()),
                         [](const auto& info) { return std::to_string(info.index); });

}  // namespace
}  // namespace roundtrip
