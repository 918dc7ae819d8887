#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <set>

#include "results/block_codec.h"
#include "results/block_format.h"
#include "results/block_stream.h"
#include "results/segment_reader.h"
#include "results/segment_writer.h"
#include "unit/results/result_fixtures.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

// Start 9, with a self-loop, and meeting vertex 5, with the heads 9-1, 9-2 and the tails 2-9, 3-9.
Buffer write_sample_block() {
  CycleGraph graph;
  const uint32_t root = graph.add_start(9);
  std::array<std::vector<uint32_t>, 2> sides;
  for (const Direction direction : {kForward, kBackward}) {
    for (const Vertex vertex : {1U + direction, 2U + direction}) {
      sides[direction].push_back(graph.add_entry(vertex, direction, 1, {&root, 1}));
    }
  }
  graph.add_self_loop(9);
  graph.add_pairing(root, 5, {1, 1}, sides[kForward], sides[kBackward]);
  graph.add_pairing(root, 6, {1, 1}, std::span(sides[kForward]).last(1),
                    std::span(sides[kBackward]).first(1));  // no cycle
  Buffer block;
  SegmentWriter writer(
      [](std::span<const Vertex> vertices, AccountList& accounts) {
        accounts.clear();
        for (const Vertex vertex : vertices) accounts.push_back(AccountView::from_integer(vertex));
      },
      [&](ByteSpan bytes) { block.append(bytes); });
  EXPECT_EQ(writer.write_block(graph), 4);
  return block;
}

std::multiset<std::string> list_cycles(ByteSpan block, std::string_view required_account = {}) {
  BlockReader reader = required_account.empty() ? BlockReader(block)
                                                : BlockReader(block, select_account_cycles(required_account));
  std::multiset<std::string> cycles;
  reader.visit_cycles([&](unsigned length, std::span<const uint32_t> indexes) {
    for (; !indexes.empty(); indexes = indexes.subspan(length)) {
      std::string cycle;
      for (const uint32_t index : indexes.first(length)) cycle += reader.get_accounts()[index].to_string();
      cycles.insert(cycle);
    }
  });
  return cycles;
}

TEST(SegmentTest, DecodesCyclesInCanonicalRotation) {
  const Buffer block = write_sample_block();
  EXPECT_EQ(list_cycles(block), (std::multiset<std::string>{"9", "1529", "1539", "2539"}));
  EXPECT_EQ(list_cycles(block, "2"), (std::multiset<std::string>{"1529", "2539"}));
  EXPECT_EQ(list_cycles(block, "5").size(), 3);
  EXPECT_EQ(read_block_accounts(block).size(), 5);
}

Buffer parse_hex(const std::string& hex) { return Buffer(as_bytes(boost::algorithm::unhex(hex))); }

// Stored segments must stay readable: these are the bytes of format version 5.
TEST(SegmentTest, KeepsTheStoredFormat) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(write_sample_block(), "")),
            "525443051d000000263d74a58f59f18c0501010800010204060800010100020202000202020011010002020202");
}

TEST(SegmentTest, ReadsFormatVersion3) {
  EXPECT_EQ(
      list_cycles(parse_hex(
          "525443031d000000e1be5e91011bb4260501010800010204060800010100020202000202020011010002020202")),
      (std::multiset<std::string>{"9", "1529", "1539", "2539"}));
}

TEST(SegmentTest, ReadsFormatVersion2) {
  EXPECT_EQ(list_cycles(parse_hex("525443020d00000076ab2807e69045c20501010804000102025184e60d")),
            (std::multiset<std::string>{"9", "1529", "1539", "2539"}));
}

TEST(SegmentTest, ReadsFormatVersion1) {
  const Buffer sample = parse_hex("525443011400000005994b6c661682830501010804000102000001220002050502070105");
  EXPECT_EQ(list_cycles(sample), (std::multiset<std::string>{"9", "1529", "1539", "2539"}));
  // The layers {1}, {2, 3}, {4, 5} and {6, 7}: two pairings that share their entries, which share
  // predecessors.
  const Buffer layers =
      parse_hex("525443011a0000000e7518246f06f4060701010005030102040600003100020905050904023100020200");
  EXPECT_EQ(list_cycles(layers),
            (std::multiset<std::string>{"1246", "1247", "1256", "1257", "1346", "1347", "1356", "1357"}));
}

// With a valid checksum, the decoder itself must find the damage or decode some other cycles.
TEST(SegmentTest, DecodesMalformedRecordsWithinBounds) {
  const Buffer sample = write_sample_block();
  const auto decode_with_checksum = [](Buffer block) {
    write_block_header(block);
    return catch_error_code([&] { list_cycles(block); });
  };
  for (size_t bit = 8 * sizeof(BlockHeader); bit < 8 * sample.size(); ++bit) {
    Buffer flipped{ByteSpan(sample)};
    flipped[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(decode_with_checksum(std::move(flipped)).value_or(ErrorCode::kCorrupt), ErrorCode::kCorrupt)
        << bit;
    EXPECT_EQ(decode_with_checksum(Buffer(ByteSpan(sample).first(bit / 8))), ErrorCode::kCorrupt) << bit;
  }
  Buffer extended{ByteSpan(sample)};
  extended.push_back(0);
  EXPECT_EQ(decode_with_checksum(std::move(extended)), ErrorCode::kCorrupt);
}

TEST(SegmentTest, RejectsPathsThatRepeatOrMixStartVertices) {
  const auto decode_pairing = [](const std::vector<uint32_t>& head_starts, Vertex head, Vertex meeting) {
    AccountList accounts;
    for (uint64_t id = 0; id < 4; ++id) accounts.push_back(AccountView::from_integer(id));
    CycleGraph graph;
    for (const Vertex start : {0, 1}) graph.add_start(start);
    graph.add_pairing(0, meeting, {1, 0}, std::array{graph.add_entry(head, kForward, 1, head_starts)},
                      std::array{0U});
    Buffer block;
    encode_block(graph, accounts, block);
    return catch_error_code([&] { list_cycles(block); });
  };
  EXPECT_EQ(decode_pairing({0}, 2, 3), std::nullopt);
  EXPECT_EQ(decode_pairing({0}, 0, 3), ErrorCode::kCorrupt);
  EXPECT_EQ(decode_pairing({0}, 2, 0), ErrorCode::kCorrupt);
  EXPECT_EQ(decode_pairing({1}, 2, 3), ErrorCode::kCorrupt);
  EXPECT_EQ(decode_pairing({1, 0}, 2, 3), ErrorCode::kCorrupt);
}

TEST(SegmentTest, RejectsEveryFlippedBitAndEveryTruncation) {
  Buffer block = write_sample_block();
  for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
    block[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(catch_error_code([&] { list_cycles(block); }), ErrorCode::kCorrupt) << bit;
    block[bit / 8] ^= 1 << bit % 8;
    EXPECT_EQ(catch_error_code([&] { list_cycles(std::span(block).first(bit / 8)); }), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace roundtrip
