#include "results/witness/witness_block.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <deque>
#include <map>

#include "graph/transfers/transfer_details.h"
#include "results/segment_reader.h"
#include "results/text_output.h"
#include "results/witness/witness_filter.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

// Each cycle is a list of sources and times. The ID of a transfer is "t" and its time.
Buffer make_block(const std::vector<std::vector<std::pair<std::string, int64_t>>>& cycles) {
  WitnessBatch batch;
  std::map<std::string, uint32_t> account_indexes;
  std::deque<Buffer> details;
  for (const auto& cycle : cycles) {
    batch.lengths.push_back(cycle.size());
    for (const auto& [source, time] : cycle) {
      const auto [entry, is_new] = account_indexes.emplace(source, account_indexes.size());
      if (is_new) batch.accounts.push_back(AccountView::parse_text(source));
      append_transfer_details(details.emplace_back(),
                              {fmt::format("t{}", time), std::to_string(time), "9.50", "EUR"}, {{time, 0}},
                              Decimal{950, 2});
      batch.hops.push_back({entry->second, {time}, details.back()});
    }
  }
  Buffer block;
  encode_witness_block(batch, block);
  return block;
}

Buffer make_sample_block() { return make_block({{{"c", -5}, {"7", 2}, {"a,b", 30}}, {{"7", 4}}}); }

std::string format_block(ByteSpan block, const CycleTextOptions& options) {
  std::string text = format_cycle_header(options);
  CycleFormatter formatter(options, [&](std::string_view lines) { text += lines; });
  formatter.add_block(block);
  formatter.finish();
  return text;
}

std::string get_first_cycle_id(ByteSpan block) {
  const std::string text = format_block(block, {.lists_transfers = true});
  return text.substr(text.find('\n') + 1, 32);
}

// Stored segments must stay readable, and users store cycle IDs.
TEST(WitnessBlockTest, KeepsItsStoredFormatAndItsCycleIds) {
  const Buffer block = make_sample_block();
  EXPECT_EQ(boost::algorithm::hex_lower(std::string(as_text(block))),
            "525443044200000097487bb28267f4f9030003630e07612c6202030000099203742d35b23b0345555201000e"
            "92027432b23b034555520200389203743330b23b034555520101003392027434b23b03455552");
  EXPECT_EQ(format_block(block, {.lists_transfers = true, .has_currency = true}),
            "cycle_id,hop,transfer_id,source,target,time,amount,currency\n"
            "634ae5b6209ad0ca69e8b6b9615a173a,1,t-5,c,7,-5,9.50,EUR\n"
            "634ae5b6209ad0ca69e8b6b9615a173a,2,t2,7,\"a,b\",2,9.50,EUR\n"
            "634ae5b6209ad0ca69e8b6b9615a173a,3,t30,\"a,b\",c,30,9.50,EUR\n"
            "8ed28c7ade74dcd6d3c0d8e2cd52752c,1,t4,7,7,4,9.50,EUR\n");
}

TEST(WitnessBlockTest, ReadsAsThePlainCyclesDo) {
  SegmentBuilder plain;
  plain.add_block({{"7"}, {"a,b"}, {"c"}});
  plain.add_block({{"7"}});
  const Buffer block = make_sample_block();
  EXPECT_EQ(BlockReader(block).compute_totals().SerializeAsString(), plain.get_totals().SerializeAsString());
  EXPECT_EQ(format_block(block, {.max_length = 3}),
            "length,account_1,account_2,account_3\n1,7,,\n3,7,\"a,b\",c\n");
  EXPECT_EQ(format_block(block, {.format = CycleTextFormat::kJsonl}),
            "{\"length\":1,\"accounts\":[\"7\"]}\n{\"length\":3,\"accounts\":[\"7\",\"a,b\",\"c\"]}\n");
}

TEST(WitnessBlockTest, CycleIdDependsOnlyOnTheAccountsInOrder) {
  const std::string id = get_first_cycle_id(make_block({{{"1", 1}, {"2", 2}, {"34", 3}}}));
  EXPECT_EQ(get_first_cycle_id(make_block({{{"34", 7}, {"1", 8}, {"2", 9}}})), id);
  EXPECT_NE(get_first_cycle_id(make_block({{{"1", 1}, {"34", 2}, {"2", 3}}})), id);
  EXPECT_NE(get_first_cycle_id(make_block({{{"1", 1}, {"23", 2}, {"4", 3}}})), id);
}

TEST(WitnessBlockTest, LimitSelectsWholeCycles) {
  const Buffer block = make_sample_block();
  EXPECT_EQ(std::ranges::count(format_block(block, {.cycle_count_max = 1, .lists_transfers = true}), '\n'),
            1 + 3);
  EXPECT_THAT(
      format_block(block, {.format = CycleTextFormat::kJsonl, .lists_transfers = true}),
      HasSubstr(R"(","hop":1,"transfer_id":"t4","source":"7","target":"7","time":"4","amount":"9.50"})"));
}

TEST(WitnessBlockTest, FilterKeepsTheCyclesThatEndAtTheBoundOrLater) {
  const std::vector<std::pair<ExactTime, std::vector<uint64_t>>> cases{
      {{4}, {1, 0, 1}}, {{4, 1}, {0, 0, 1}}, {{30}, {0, 0, 1}}, {{31}, {}}};
  const Buffer block = make_sample_block();
  for (const auto& [closed_since, expected_counts] : cases) {
    WitnessFilter filter(ClosedSince{closed_since});
    CycleTotals totals;
    filter.filter_block(block, [&](ByteSpan kept_block) {
      totals = BlockReader(kept_block).compute_totals();
      return true;
    });
    EXPECT_THAT(totals.count_by_length(), testing::ElementsAreArray(expected_counts));
    add_totals(totals, filter.get_skipped_totals());
    EXPECT_EQ(totals.SerializeAsString(), BlockReader(block).compute_totals().SerializeAsString());
  }
}

TEST(WitnessBlockTest, TruncatedPayloadIsCorruptDespiteAValidChecksum) {
  Buffer block = make_sample_block();
  while (block.size() > sizeof(BlockHeader)) {
    block.pop_back();
    write_block_header(block, kWitnessBlockVersion);
    EXPECT_EQ(catch_error_code([&] { decode_witness_block(block); }), ErrorCode::kCorrupt) << block.size();
  }
}

}  // namespace
}  // namespace roundtrip
