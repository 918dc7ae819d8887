#include "results/text_output.h"

#include <gmock/gmock.h>

#include <set>
#include <sstream>

#include "graph/graph_piece.h"
#include "results/block_stream.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

std::string format_segment(ByteSpan segment, const CycleTextOptions& options, unsigned thread_count = 0) {
  std::string text;
  CycleFormatter formatter(
      options,
      [&](std::string_view lines) {
        EXPECT_TRUE(lines.ends_with('\n'));
        EXPECT_LT(lines.size(), 600'000);
        text += lines;
      },
      thread_count);
  BlockSplitter().append(segment, [&](ByteSpan block) { return formatter.add_block(block); });
  formatter.finish();
  return text;
}

std::multiset<std::string> split_lines(const std::string& text) {
  std::multiset<std::string> lines;
  std::istringstream stream(text);
  for (std::string line; std::getline(stream, line);) lines.insert(line);
  return lines;
}

TEST(CycleTextTest, PadsRotatesAndEscapes) {
  const std::string long_id(1024, 'x');
  SegmentBuilder segment;
  segment.add_block({{"007"}});
  segment.add_block({{"10"}, {"9"}});
  segment.add_block({{"=1"}, {"a,\"b\"\\"}, {"\xC3\xA4\n\x01"}, {long_id}});
  EXPECT_EQ(format_cycle_header({.max_length = 2}), "length,account_1,account_2\n");
  EXPECT_EQ(format_segment(segment.get_bytes(), {.max_length = 4}),
            "1,007,,,\n2,9,10,,\n4,=1,\"a,\"\"b\"\"\\\",\"\xC3\xA4\n\x01\"," + long_id + "\n");
  EXPECT_EQ(format_cycle_header({.format = CycleTextFormat::kJsonl}), "");
  EXPECT_EQ(format_segment(segment.get_bytes(), {.format = CycleTextFormat::kJsonl}),
            "{\"length\":1,\"accounts\":[\"007\"]}\n{\"length\":2,\"accounts\":[\"9\",\"10\"]}\n"
            "{\"length\":4,\"accounts\":[\"=1\",\"a,\\\"b\\\"\\\\\",\"\xC3\xA4\\u000a\\u0001\",\"" +
                long_id + "\"]}\n");
  EXPECT_THAT([&] { format_segment(segment.get_bytes(), {.max_length = 3}); },
              throws_error(ErrorCode::kCorrupt));
}

class CycleFormatterTest : public testing::TestWithParam<unsigned> {
 protected:
  CycleFormatterTest() {
    const AccountNames seconds = make_numbered_names(1000, 100);
    const AccountNames thirds = make_numbered_names(0, 100, "DE8937040044053201");
    for (const std::string& first : make_numbered_names(0, 8)) {
      segment.add_block({{first}, seconds, thirds});
      for (const std::string& second : seconds) {
        for (const std::string& third : thirds)
          expected.insert(fmt::format("3,{},{},{}", first, second, third));
      }
    }
  }

  SegmentBuilder segment;
  std::multiset<std::string> expected;
};
INSTANTIATE_TEST_SUITE_P(ThreadCounts, CycleFormatterTest, testing::Values(0, 3));

TEST_P(CycleFormatterTest, WritesEachCycleOnceUpToTheLimit) {
  EXPECT_TRUE(split_lines(format_segment(segment.get_bytes(), {.max_length = 3}, GetParam())) == expected);
  for (const uint64_t limit : {0, 1, 10'000, 25'001}) {
    const auto lines = split_lines(
        format_segment(segment.get_bytes(), {.max_length = 3, .cycle_count_max = limit}, GetParam()));
    EXPECT_EQ(lines.size(), limit);
    EXPECT_TRUE(std::ranges::includes(expected, lines));
  }
}

TEST_P(CycleFormatterTest, ReportsAFailedSinkAndACorruptBlock) {
  unsigned call_count = 0;
  CycleFormatter formatter(
      {}, [&](std::string_view) { throw Error(ErrorCode::kAborted, "call {}", ++call_count); }, GetParam());
  const auto format_all = [&] {
    BlockSplitter().append(segment.get_bytes(), [&](ByteSpan block) { return formatter.add_block(block); });
    formatter.finish();
  };
  EXPECT_THAT(format_all, throws_error(ErrorCode::kAborted));
  EXPECT_EQ(call_count, 1);

  Buffer corrupt(segment.get_bytes());
  corrupt.back() ^= 1;
  EXPECT_THAT([&] { format_segment(corrupt, {}, GetParam()); }, throws_error(ErrorCode::kCorrupt));
}

TEST(BlockSplitterTest, ReassemblesBlocksFromPartsOfAnySize) {
  SegmentBuilder segment;
  std::vector<std::string> expected;
  for (size_t count = 1; count < 5; ++count) {
    const size_t start = segment.get_bytes().size();
    segment.add_block({{"a"}, make_numbered_names(0, count)});
    expected.emplace_back(as_text(segment.get_bytes().subspan(start)));
  }
  const std::string_view bytes = as_text(segment.get_bytes());
  for (size_t part_size = 1; part_size <= bytes.size(); ++part_size) {
    std::vector<std::string> blocks;
    BlockSplitter splitter;
    for (size_t offset = 0; offset < bytes.size(); offset += part_size) {
      splitter.append(as_bytes(bytes.substr(offset, part_size)), [&](ByteSpan block) {
        blocks.emplace_back(as_text(block));
        return true;
      });
    }
    splitter.finish();
    EXPECT_EQ(blocks, expected);
  }
}

TEST(AccountCsvTest, FormatsComponentsAndRanks) {
  MemoryBlobs blobs;
  std::string text;
  const TextSink sink = [&](std::string_view lines) { text += lines; };
  EXPECT_EQ(format_component_csv(blobs, write_components(blobs, {{"a,b", "0007"}, {"7"}}, 1)[0], sink), 3);
  EXPECT_THAT(split_lines(text), testing::ElementsAre("\"a,b\",\"a,b\",2", "0007,\"a,b\",2", "7,7,1"));

  AccountList accounts;
  for (const char* name : {"a,b", "12"}) accounts.push_back(AccountView::parse_text(name));
  const auto writer = blobs.create_blob("piece");
  write_piece(GraphLayout(), 0, accounts, [](Direction, uint32_t, Array<Vertex>&) {}, *writer);
  text.clear();
  EXPECT_EQ(format_rank_csv(blobs, writer->finish(), 3, 8, sink), 2);
  EXPECT_EQ(text, "\"a,b\",3\n12,11\n");
}

TEST(AccountCsvTest, FormatsRanksWithoutHoldingAPiece) {
  constexpr int kAccountCount = 100'000;
  MemoryBlobs blobs;
  AccountList accounts;
  std::string expected_text;
  for (int index = 0; index < kAccountCount; ++index) {
    const std::string account = fmt::format("{:x>100}", index);
    accounts.push_back(AccountView::parse_text(account));
    expected_text += fmt::format("{},{}\n", account, 8 * index + 3);
  }
  const auto writer = blobs.create_blob("piece");
  write_piece(GraphLayout(), 0, accounts, [](Direction, uint32_t, Array<Vertex>&) {}, *writer);
  std::string text;
  uint64_t first_read_count = 0;  // before the first text
  const TextSink sink = [&](std::string_view lines) {
    if (text.empty()) first_read_count = blobs.get_read_count();
    text += lines;
  };
  EXPECT_EQ(format_rank_csv(blobs, writer->finish(), 3, 8, sink), kAccountCount);
  EXPECT_TRUE(text == expected_text);
  EXPECT_LT(2 * first_read_count, blobs.get_read_count());
}

}  // namespace
}  // namespace roundtrip
